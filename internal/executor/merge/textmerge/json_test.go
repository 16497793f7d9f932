package textmerge

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMergeJSON(t *testing.T) {
	for _, test := range []struct{ name, base, ours, theirs, expected, expectedError string }{
		{name: "number literals and key order", base: `{"z": 1.0, "a": 1e400}`, ours: `{"z": 1.00, "a": 1e400}`,
			theirs: `{"z": 1.0, "a": 1e400, "n": 12345678901234567890123}`, expected: `{"z": 1.00, "a": 1e400, "n": 12345678901234567890123}`},
		{name: "nested additions", base: "{\n\t\"r\": {}\n}\n", ours: "{\n\t\"r\": {\n\t\t\"o\": [1, 2]\n\t}\n}\n", theirs: "{\n\t\"r\": {\n\t\t\"t\": 2\n\t}\n}\n",
			expected: "{\n\t\"r\": {\n\t\t\"t\": 2,\n\t\t\"o\": [1, 2]\n\t}\n}\n"},
		{name: "new first key", base: `{"b": 1}`, ours: `{"a": 1, "b": 1}`, theirs: `{"b": 2}`, expected: `{"a": 1, "b": 2}`},
		{name: "deletions", base: `{"a":1,"b":2}`, ours: `{"b":2}`, theirs: `{"a":1}`, expected: `{}`},
		{name: "our order", base: `{"b":1,"a":1}`, ours: `{"a":1,"b":1}`, theirs: `{"b":2,"a":1}`, expected: `{"a":1,"b":2}`},
		{name: "both orders", base: `{"a":1,"b":1,"c":1,"d":1}`, ours: `{"b":1,"a":1,"c":1,"d":1}`, theirs: `{"t":1,"a":1,"b":1,"d":1,"c":1}`,
			expected: `{"t":1,"b":1,"a":1,"d":1,"c":1}`},
		{name: "equal orders", base: `{"c":1,"a":1}`, ours: `{"a":1,"b":1,"c":1}`, theirs: `{"a":1,"c":1,"d":1}`, expected: `{"a":1,"b":1,"c":1,"d":1}`},
		{name: "our indentation", base: `{"a":[1]}`, ours: "{\n  \"a\": [\n    1\n  ]\n}", theirs: `{"a":[2]}`, expected: "{\n  \"a\": [\n    2\n  ]\n}"},
		{name: "escapes", base: `{"a":"é"}`, ours: `{"a":"\u00e9","o":1}`, theirs: `{"a":"e"}`, expected: `{"a":"e","o":1}`},
		{name: "both create", ours: `{"o": 1}`, theirs: "\ufeff{\"t\": 1}\r\n", expected: "\ufeff{\"t\": 1, \"o\": 1}\r\n"},
		{name: "keys that are not UTF-8", base: `{}`, ours: "{\"\xef\":{\"o\":1}}", theirs: "{\"\xe8\":{\"t\":1}}",
			expected: "{\"\xe8\":{\"t\":1},\"\xef\":{\"o\":1}}"},
		{name: "keys with unpaired surrogates", base: `{}`, ours: `{"\udce9":1}`, theirs: `{"\udce8":2}`, expected: `{"\udce8":2,"\udce9":1}`},
		{name: "a renamed Latin-1 key", base: "{\"\xe8\":1,\"a\":1}", ours: "{\"\xe9\":1,\"a\":1}", theirs: "{\"\xe8\":1,\"a\":2}", expected: "{\"\xe9\":1,\"a\":2}"},
		{name: "spellings of one key", base: `{}`, ours: `{"\udce9\ud83d\ude00\/":1}`, theirs: `{"\uDCE9😀/":2}`, expectedError: "both sides changed"},
		{name: "our text around the value", base: "\ufeff{\"a\":1}", ours: "{\"a\":1}\n", theirs: "\ufeff{\"a\":2}", expected: "{\"a\":2}\n"},
		{name: "our conversion to LF", base: "{\r\n \"a\":1\r\n}\r\n", ours: "{\n \"a\":1\n}\n", theirs: "{\r\n \"a\":2\r\n}\r\n", expected: "{\n \"a\":2\n}\n"},
		{name: "contradictory orders", base: `{"a":1,"b":2,"c":3}`, ours: `{"b":2,"a":1,"c":3}`, theirs: `{"a":1,"c":3,"b":2}`, expectedError: "json-unordered"},
		{name: "our order in their array", base: `[{"a":1,"b":1}]`, ours: `[{"b":1,"a":1}]`, theirs: `[{"a":2,"b":1}]`, expectedError: "both sides changed"},
		{name: "equal changes", base: `{"a":{"n":1}}`, ours: `{"a":{"n":2}}`, theirs: `{"a":{"n":2}}`, expectedError: `"/a/n"`},
		{name: "equal additions", base: `{}`, ours: `{"a":null}`, theirs: `{"a":null}`, expectedError: `"/a"`},
		{name: "equal deletions", base: `{"a":1}`, ours: `{}`, theirs: `{}`, expectedError: `"/a"`},
		{name: "array", base: `{"a":[1,1]}`, ours: `{"a":[2,1]}`, theirs: `{"a":[1,2]}`, expectedError: `"/a"`},
		{name: "edit of a deleted object", base: `{"a":{"n":1}}`, ours: `{}`, theirs: `{"a":{"n":1,"m":1}}`, expectedError: `"/a"`},
		{name: "unpaired surrogates", base: `{"a":"\ud800"}`, ours: `{"a":"\ud801"}`, theirs: `{"a":"x"}`, expectedError: `"/a"`},
		{name: "duplicated key", base: `{}`, ours: `{"a":1,"a":2}`, theirs: `{"b":1}`, expectedError: "twice"},
		{name: "emptied file", base: `{"a":1}`, theirs: `{"a":2}`, expectedError: "this version is not valid JSON"},
	} {
		merged, err := MergeJSON([]byte(test.base), []byte(test.ours), []byte(test.theirs))
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, test.name)
		} else {
			require.NoError(t, err, test.name)
			require.Equal(t, test.expected, string(merged), test.name)
		}
	}
}

func TestMergeJSONKeepsThePositionOfAnAddedKey(t *testing.T) {
	encodeObject := func(keys string) []byte {
		return []byte(`{"` + strings.Join(strings.Split(keys, ""), `":1,"`) + `":1}`)
	}
	for _, test := range []struct{ first, second, expected string }{
		{"eabcd", "acbxde", "eacbxd"}, {"bcdea", "abxyced", "bxyceda"}, {"abced", "bacxde", "bacxed"},
		{"eabcd", "xacbdey", "xeacbdy"}, {"eabcd", "abcxde", "eabcxd"}, {"abced", "abcxde", "abcxed"}, {"eacd", "bacxde", "eacxd"},
	} {
		for _, sides := range [][2]string{{test.first, test.second}, {test.second, test.first}} {
			merged, err := MergeJSON(encodeObject("abcde"), encodeObject(sides[0]), encodeObject(sides[1]))
			require.NoError(t, err, sides)
			assert.Equal(t, string(encodeObject(test.expected)), string(merged), sides)
		}
	}
}

// drawJSONObjects returns a base, two sides that change different values, and their merge.
func drawJSONObjects(random *rand.Rand, depth int) (objects [4]map[string]any) {
	for index := range objects {
		objects[index] = map[string]any{}
	}
	for keyIndex := range random.IntN(5) {
		key, side := fmt.Sprint(`k",`, keyIndex), 1+random.IntN(2)
		if depth > 0 && random.IntN(3) == 0 {
			for index, child := range drawJSONObjects(random, depth-1) {
				objects[index][key] = child
			}
			continue
		}
		values := []any{nil, 1, []int{1, 2}, "}"} // nil stands for an absent key.
		before, after := values[random.IntN(len(values))], values[random.IntN(len(values))]
		for index, object := range objects {
			if object[key] = before; index == side || index == 3 {
				object[key] = after
			}
			if object[key] == nil {
				delete(object, key)
			}
		}
	}
	return objects
}

func TestMergeJSONOfDisjointChanges(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var texts [4][]byte
		for index, object := range drawJSONObjects(random, 3) {
			if texts[index], _ = json.Marshal(object); random.IntN(2) == 0 {
				texts[index], _ = json.MarshalIndent(object, "", []string{"  ", "\t"}[random.IntN(2)])
			}
		}
		merged, err := MergeJSON(texts[0], texts[1], texts[2])
		require.NoError(t, err, "seed %d", seed)
		require.JSONEq(t, string(texts[3]), string(merged), "seed %d", seed)
	}
}

func TestReorderingsConflictExactlyIfNoOrderHasBoth(t *testing.T) {
	const keyCount = 5
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var texts [3]string
		for index := range texts {
			var members []string
			for _, key := range random.Perm(keyCount) {
				members = append(members, fmt.Sprintf(`"%d":null`, key))
			}
			texts[index] = "{" + strings.Join(members, ",") + "}"
		}
		isBefore := func(text string, first, second int) bool {
			return strings.Index(text, fmt.Sprint(first)) < strings.Index(text, fmt.Sprint(second))
		}
		// The merged pairs form an order exactly if each key has another number of predecessors.
		expected, hasCycle := make([]string, keyCount), false
		for key := range keyCount {
			rank := 0
			for other := range keyCount {
				base, ours, theirs := isBefore(texts[0], other, key), isBefore(texts[1], other, key), isBefore(texts[2], other, key)
				if ours && theirs || !base && (ours || theirs) {
					rank++
				}
			}
			hasCycle, expected[rank] = hasCycle || expected[rank] != "", fmt.Sprintf(`"%d":null`, key)
		}
		merged, err := MergeJSON([]byte(texts[0]), []byte(texts[1]), []byte(texts[2]))
		if require.Equal(t, hasCycle, err != nil, texts); !hasCycle {
			require.Equal(t, "{"+strings.Join(expected, ",")+"}", string(merged), texts)
		}
		merged, err = MergeUnorderedJSON([]byte(texts[0]), []byte(texts[1]), []byte(texts[2]))
		require.NoError(t, err)
		require.JSONEq(t, texts[0], string(merged))
	}
}

func FuzzDecodeJSONString(f *testing.F) {
	f.Add(`"a\"\\\/\b\f\n\r\t\u00e9é\ud83d\ude00"`)
	f.Add(`"\ud83d\\ude00"`)
	f.Fuzz(func(t *testing.T, literal string) {
		var expected string
		if !strings.HasPrefix(literal, `"`) || json.Unmarshal([]byte(literal), &expected) != nil {
			return
		}
		if value, _ := decodeJSONString([]byte(literal)); utf8.ValidString(value) {
			require.Equal(t, expected, value)
		} else {
			require.Contains(t, expected, string(utf8.RuneError))
		}
	})
}
