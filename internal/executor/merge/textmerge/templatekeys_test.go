package textmerge

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLinesOfATemplateStringAreNoKeys(t *testing.T) {
	for _, test := range []struct {
		path, template, line string
		isKey                bool
	}{
		{"a.yaml", "run: |\n  one\n%s  two\n  three\n%s  four\n", "  echo Step: %d\n", false},
		{"a.yaml", "- run: &a >- # c\n\n{{ x }}\n%s    two\n    three\n%s    four\n", "    echo Step: %d\n", false},
		{"a.yaml", "- |\n%s  two\n  three\n%s  four\n", "  echo Step: %d\n", false},
		{"a.yaml", "- run: |\n    one\n%s  two: 2\n  three: 3\n%s  four: 4\n", "  name: %d\n", true},
		{"a.yaml", "run: |\n  one\nnext:\n%s  two: 2\n  three: 3\n%s  four: 4\n", "  name: %d\n", true},
		{"a.toml", "command = '''\none\n%stwo\nthree\n%sfour\n'''\n", "A=%d\n", false},
		{"a.toml", "command = \"\"\"\n\\\"\"\"\n%stwo\nthree\n%sfour\n\"\"\"\n", "A=%d\n", false},
		{"a.toml", "a = '''\none'''\n%sb = 2\nc = 3\n%sd = '''\n'''\n", "A=%d\n", true},
		{"a.toml", "a = \"'''\" # \"\"\"\n%sb = 2\nc = 3\n%sd = \"'''\" # \"\"\"\n", "A=%d\n", true},
	} {
		render := func(first, second string) []byte {
			return fmt.Appendf(nil, "{{- if .y }}\n"+test.template+"{{- end }}\n", first, second)
		}
		_, err := Merge(test.path, render("", ""), render(fmt.Sprintf(test.line, 1), ""), render("", fmt.Sprintf(test.line, 2)), false)
		if test.isKey {
			require.ErrorContains(t, err, "a duplicated key", test.template)
		} else {
			require.NoError(t, err, test.template)
		}
	}
}
