package textmerge

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
)

func TestTOMLKeysFollowTheRulesOfTheDecoder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	choose := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	newKey := func() string { return choose("a", "b", `"a"`, "c") + choose("", "", ".a", ".b", ".a.b") }
	validCount := 0
	for range 20_000 {
		var document strings.Builder
		for range 1 + random.IntN(6) {
			value := choose("1", "'x'", "[]", "[{%s=1,%s=2}]", "[[{%s=1}],{%s=2}]", "{%s={%s=1}}", "{%s=1,%s=2}", "0x1", choose("01", "1x", `"\q"`),
				choose("2000-01-01", "2024-13-45", "10:00:00", "25:00:00", "2000-01-01 10:00:00Z", "[2000-02-30T10:00:00]"))
			for line := range strings.SplitAfterSeq(choose("[%s]", "[[%s]]", "%s="+value, "%s="+value, "# comment")+"\n", "%s") {
				document.WriteString(strings.Replace(line, "%s", newKey(), 1))
			}
		}
		expectedErr := toml.Unmarshal([]byte(document.String()), new(map[string]any))
		require.Equal(t, expectedErr == nil, parseTOML([]byte(document.String()), nil) == nil, "%v in\n%s", expectedErr, &document)
		if expectedErr == nil {
			validCount++
		}
	}
	require.Greater(t, validCount, 5000)
}

// The decoder's linear search needs 8e10 comparisons for this file.
func TestTOMLFileOfTheLargestSizeIsChecked(t *testing.T) {
	var content []byte
	for index := 0; len(content) < maxParsedBytes; index++ {
		content = fmt.Appendf(content, "k%d=1\n", index)
	}
	require.ErrorContains(t, parseTOML(append(content, "k0=2\n"...), nil), `"k0" is already defined`)
}
