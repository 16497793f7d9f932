package textmerge

import (
	"fmt"
	"testing"

	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestLinesOfATemplateStringCountAsKeys(t *testing.T) {
	for _, test := range []struct{ path, template, ours, theirs string }{
		{"a.yaml", "{{- if .y }}\nrun: |\n  one\n%s  two\n  three\n%s  four\n{{- end }}\n", "  echo Step: a\n", "  echo Step: b\n"},
		{"a.toml", "{{ x }}\ncommand = '''\none\n%stwo\nthree\n%sfour\n'''\n", "A=1\n", "A=2\n"},
	} {
		render := func(first, second string) []byte { return fmt.Appendf(nil, test.template, first, second) }
		expectedfailure.Run(t, "template-string-lines-count-as-keys", `a duplicated key`, func() error {
			_, err := Merge(test.path, render("", ""), render(test.ours, ""), render("", test.theirs), false)
			return err
		})
	}
}
