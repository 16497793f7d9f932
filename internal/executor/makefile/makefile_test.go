package makefile

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const example = `# A comment: with a colon
.PHONY: all
SOURCES = main.c \
	extra.c
OBJECTS := $(SOURCES:.c=.o)
PROGRAM ?= app
all: $(PROGRAM)
	@echo done
${PROGRAM}: $(OBJECTS) | directory
	cc -o $@ $^
main.o: config.h
notes.txt: config.h
report: $(wildcard data/*.csv) ; ./analyze > $@
%.c: %.y
	yacc -o $@ $<
$(shell echo generated): input
	touch $@
download:
	curl -O example.invalid
app: CFLAGS = -O2
define TEMPLATE
config.h: input
	touch $@
endef
`

func TestFindInputs(t *testing.T) {
	isFile := func(name string) bool { return slices.Contains([]string{"main.c", "extra.c", "parser.y"}, name) }
	m := Parse([]byte(example))
	for target, expected := range map[string][]string{
		"app": {"main.o", "extra.o"}, "main.o": {"config.h", "main.c"}, "extra.o": {"extra.c"}, "report": {AnyInput}, "parser.c": {"parser.y"},
		"all": nil, "main.c": nil, "notes.txt": nil, "generated": nil, "download": nil, "config.h": nil, "other.o": nil,
	} {
		require.Equal(t, expected, m.FindInputs(target, isFile), target)
	}
	require.Equal(t, []string{"main.c", AnyInput}, Parse([]byte("-include *.d\n")).FindInputs("main.o", isFile))
}

func TestExpansionIsBounded(t *testing.T) {
	m := Parse([]byte("A = x\n" + strings.Repeat("A := $(A) $(A)\n", 200) + "B = $(B) $(B) $(B) $(B)\nout: $(A) $(B)\n\ttouch out\n"))
	require.Contains(t, m.FindInputs("out", func(string) bool { return false }), AnyInput)
}

func FuzzParse(f *testing.F) {
	f.Add(example, "app")
	f.Fuzz(func(t *testing.T, content, target string) {
		for _, input := range Parse([]byte(content)).FindInputs(target, func(string) bool { return true }) {
			require.NotEmpty(t, input)
		}
	})
}
