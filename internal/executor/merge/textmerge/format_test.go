package textmerge

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeKeepsTheFormat(t *testing.T) {
	const largeNumbers = "a=[18446744073709551615, -9_223_372_036_854_775_809, 0xFFFFFFFFFFFFFFFF, 0.12345678901234567890, 1.5e400, 1e100]\n"
	for _, test := range []struct{ path, base, ours, theirs, expectedError string }{
		{"key.json", "{\n\"a\":1,\n\"b\":1\n}", "{\n\"k\":1,\n\"a\":1,\n\"b\":1\n}", "{\n\"a\":1,\n\"\\u006b\":2,\n\"b\":1\n}", "duplicated key"},
		{"comma.JSON", "\ufeff[\n]\n", "\ufeff[\n1\n]\n", "\ufeff[\n2\n]\n", "not be valid JSON"},
		{"key.yml", "x: 1\n---\na:\n  b: 1\n", "x: 1\n---\na:\n  k: 1\n  b: 1\n", "x: 1\n---\na:\n  b: 1\n  k: 2\n", "duplicated key"},
		{"anchors.yaml", "b: 1\nc: 1\n", "a: &x 1\na2: *x\nb: 1\nc: 1\n", "b: 1\nc: 1\nz: &x 2\nz2: *x\n", "a duplicated key or anchor"},
		{"other-anchors.yaml", "b: 1\nc: 1\n", "a: &x 1\nb: 1\nc: 1\n", "b: 1\nc: 1\nz: &y 2\n", ""},
		{"version.yaml", "%YAML 1.2\n---\nb: 1\nc: 1\n", "%YAML 1.2\n---\nx: 1\nb: 1\nc: 1\n", "%YAML 1.2\n---\nb: 1\nc: 1\nx: 2\n", "a duplicated key"},
		{"anchor.yaml", "a: &x 1\nb: 1\n", "a: 1\nb: 1\n", "a: &x 1\nb: 1\nc: *x\n", "not be valid YAML"},
		{"key.toml", "a=1\n", "k=1\na=1\n", "a=1\nk=2\n", "not be valid TOML"},
		{"removed.yaml", "o: 1\no: 2\na: 0\nb: 0\n", "o: 2\na: 0\nk: 1\nb: 0\n", "o: 1\no: 2\na: 0\nb: 0\nk: 2\n", "a duplicated key"},
		{"same-key.yaml", "k: 1\nk: 2\na:\n b: 0\n", "k: 2\na:\n k: 1\n b: 0\n", "k: 1\nk: 2\na:\n b: 0\n k: 2\n", "a duplicated key"},
		{"removed.json", "{\n\"o\":1,\n\"o\":2,\n\"a\":0,\n\"b\":0}", "{\n\"o\":2,\n\"k\":1,\n\"a\":0,\n\"b\":0}",
			"{\n\"o\":1,\n\"o\":2,\n\"a\":0,\n\"k\":2,\n\"b\":0}", "a duplicated key"},
		{"inherited.yaml", "a:\n b: 0\n o: 1\n o: 2\n", "z:\n b: 0\n o: 1\n o: 2\n", "a:\n b: 0\n o: 1\n o: 2\n o: 3\n", ""},
		{"slash.yaml", `a: "\/\\/"` + "\n", "k: 1\n" + `a: "\/\\/"` + "\n", `a: "\/\\/"` + "\nk: 2\n", "a duplicated key"},
		{"plain-slash.yaml", "a: 1\n", "k\\/: 1\na: 1\n", "a: 1\nk/: 2\n", ""},
		{"surrogates.yaml", `a: "\ud83d\uDE00"` + "\n", "k: 1\n" + `a: "\ud83d\uDE00"` + "\n", `a: "\ud83d\uDE00"` + "\nk: 2\n", "a duplicated key"},
		{"numbers.toml", largeNumbers, "k=1\n" + largeNumbers, largeNumbers + "k=2\n", "not be valid TOML"},
		{"number-keys.toml", largeNumbers, "18446744073709551616=1\n" + largeNumbers, largeNumbers + "18446744073709551617=2\n", ""},
		{"exponent.toml", "a=1.5e1_000\n", "k=1\na=1.5e1_000\n", "a=1.5e1_000\nk=2\n", "not be valid TOML"},
		{"header.csv", "", "id\n1\n", "name\nx\n", "header"},
		{"header.tsv", "1\n", "id\n1\n", "id\n1\n", "header"},
		{"column.csv", "a\n\n", "a,b\n\n", "a\n\n1\n", "numbers of fields"},
		{"semicolon.csv", "a;b\n", "a;b\n1,5;2\n", "a;b\n2,5;3\n", ""},
		{"title.csv", "T,\na,b\n1,2\n,\n", "T,\nb,a\n2,1\n,\n", "T,\na,b\n1,2\n,\n3,4\n", "other columns"},
		{"removed-column.csv", "a;b\n1;2\n\n", "a;b\n1;2\n\n3;4\n", "a\n1\n\n", "other columns"},
		{"edited-rows.csv", "T,\na,b\n1,2\n3,4\n,\n", "T,\na,b\n1,5\n3,6\n,\n", "T,\na,b\n1,2\n3,4\n,\n7,8\n", ""},
		{"comments.json", "// a\n[\n]\n", "// a\n[\n1,\n]\n", "// a\n[\n2,\n]\n", ""},
		{"deep.toml", "a=1\n", "k=" + strings.Repeat("[", maxParsedBytes-10) + "\na=1\n", "a=1\nz=2\n", "not be valid TOML"},
		{"deep.yaml", "a: 1\n", "k: " + strings.Repeat("[", maxParsedBytes-10) + "\na: 1\n", "a: 1\nz: 2\n", "not be valid YAML"},
		{"new-template.yaml", "a: 1\n", "k: {{ x }}y\na: 1\n", "a: 1\nk: 2\n", "not be valid YAML"},
		{"template.yaml", "a: {{ x }}y\n", "k: 1\na: {{ x }}y\n", "a: {{ x }}y\nz: 2\n", ""},
		{"quote.tsv", "a\tb\n", "a\tb\n1\t2\"\n", "a\tb\n3\t4\n", ""},
		{"latin1.json", "{\n\"a\":1}", "{\n\"\xe8\":1,\n\"a\":1}", "{\n\"\xe9\":1,\n\"a\":1}", ""},
	} {
		_, err := Merge(test.path, []byte(test.base), []byte(test.ours), []byte(test.theirs), true)
		if test.expectedError == "" {
			require.NoError(t, err, test.path)
		} else {
			require.ErrorContains(t, err, test.expectedError, test.path)
		}
	}
}

func TestMergeRejectsADuplicatedKeyOfATemplate(t *testing.T) {
	const (
		yaml = "{{- if .on }}\nname: a\n%sport: 1\n{{- end }}\nhost: b\n%s"
		json = "// comment {\n{\n%s\"a\": {{ .a }},\n\"b\": \"}\\\"\",\n%s}\n"
		toml = "[[items]]\n[items.x]\n%sa = {{ a }}\nb = 1\n%s"
	)
	for _, test := range []struct {
		path, template, ours, theirs string
		isDuplicated                 bool
	}{
		{"a.yaml", yaml, "k: 1", `"k": {{ .k }}`, true},
		{"a.yaml", yaml, "{{ .k }}:", "{{ .k }}: 2", true},
		{"a.yaml", yaml, "a/b:c: 1", "a/b:c: 2", true},
		{"a.yaml", "{{ x }}y\nenv:\n- name: a\n%s  b: 1\n{{- end }}\n%s", "  k: 1", "  k: 2", true},
		{"a.yaml", "{{ x }}y\nenv:\n- name: a\n%s- name: b\n%s", "  k: 1", "  k: 2", false},
		{"a.yaml", "{{ x }}y\nenv:\n  -\n%s    a: 1\n  -\n    b: 1\n%s", "    k: 1", "    k: 2", false},
		{"a.yaml", "{{ x }}y\nenv:\n%s- name: a\n%s", "- name: b", "- name: c", false},
		{"a.yaml", "{{ x }}y\na:\n%sb:\n%s", "  k: 1", "  k: 2", false},
		{"a.yaml", "{{ if x }}\nk: 1\n%s{{ else }}\nk: 2\n%s{{ end }}\n", "a: 1", "b: 2", false},
		{"a.yaml", yaml, "k: 1", "---\nk: 2", false},
		{"a.yaml", yaml, "# note: 1\n{{/* note: 1 */}}", "# note: 2\n{{/* note: 2 */}}", false},
		{"a.json", json, `"k": 1,`, `"k" : 2,`, true},
		{"a.json", json, `"k": 1,`, `"c": {"k": "k"},`, false},
		{"a.json", json, `"k": 1,`, `/* "k": 2, */ // "k": 3`, false},
		{"a.toml", toml, "k = 1", "k=2", true},
		{"a.toml", toml, "[t]", "[t] # comment", true},
		{"a.toml", toml, "k = 1", "[t]\nk = 2", false},
		{"a.toml", toml, "k = 1", "[[items]]\n[items.x]\nk = 2", false},
	} {
		render := func(first, second string) []byte { return fmt.Appendf(nil, test.template, first, second) }
		_, err := Merge(test.path, render("", ""), render(test.ours+"\n", ""), render("", test.theirs+"\n"), false)
		if test.isDuplicated {
			require.ErrorContains(t, err, "a duplicated key", test)
		} else {
			require.NoError(t, err, test)
		}
	}
}

func TestMergeComparesYAMLKeysByValue(t *testing.T) {
	mergeKeys := func(keys [2]string) error {
		const base = "a: &anchor k\n"
		_, err := Merge("a.yaml", []byte(base+"b: 1\n"), []byte(base+keys[0]+" : 1\nb: 1\n"), []byte(base+"b: 1\n"+keys[1]+" : 2\n"), false)
		return err
	}
	for _, keys := range [][2]string{
		{"true", "True"}, {"null", "~"}, {"1", "0x1"}, {"1000", "1_000"}, {"3.1", "3.10"}, {"on", "Yes"}, {"off", "false"},
		{"1", `"1"`}, {"1", `!!int "0x1"`}, {"2001-01-02T03:00:00Z", "2001-01-02T04:00:00+01:00"}, {"k", "*anchor"},
		{"1000000", "1000000.0"},
		{"1", "true"}, {"0", "no"}, {"0.0", "-0.0"}, {"1:30", "90"}, {"-1:00:30", "-3630"}, {"18446744073709551616", "0x1_0000_0000_0000_0000"},
		{"[0, 1]", "[0, 1]"}, {"[1, k]", "[0x1, *anchor]"}, {"{x: 1, z: [2]}", "{z: [2], x: 1}"}, {"!!python/tuple [0, 1]", "!!python/tuple [0, 1]"},
	} {
		require.ErrorContains(t, mergeKeys(keys), "a duplicated key", keys)
	}
	for _, keys := range [][2]string{
		{"true", "false"}, {"on", "off"}, {"k", "K"}, {"y", "yes"}, {"true", `"True"`}, {"on", `"yes"`}, {`"3.1"`, "3.10"}, {"008", "010"},
		{"100000000000000000001", "100000000000000000002"}, {"!!int x", "!!int z"}, {"2", "true"}, {`"1:30"`, "90"}, {"1:60", "120"}, {"-1:30", "90"},
		{"[0, 1]", "[1, 0]"}, {"[1]", `["1"]`}, {"[]", "{}"}, {"[x, 1]", "{x: 1}"}, {"{x: 1, z: 2}", "{x: 2, z: 1}"}, {"&cycle [*cycle]", "[[]]"},
	} {
		require.NoError(t, mergeKeys(keys), keys)
	}
}

func TestRowIsNotMergedIntoReorderedColumns(t *testing.T) {
	base, appended := []byte("a,b\n1,2\n3,3\n"), []byte("a,b\n1,2\n3,3\n4,5\n")
	require.ErrorContains(t, checkFormat("t.csv", base, []byte("b,a\n2,1\n3,3\n"), appended, []byte("b,a\n2,1\n3,3\n4,5\n")), "moved a column")
	require.NoError(t, checkFormat("t.csv", base, []byte("a,c\n1,2\n3,3\n"), appended, []byte("a,c\n1,2\n3,3\n4,5\n")), "a renamed column keeps its index")
}
