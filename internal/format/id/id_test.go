package id

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParse(f *testing.F) {
	f.Add(strings.Repeat("0f", Size))
	f.Add("0f")
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := Parse[Mount](text); err == nil {
			require.Equal(t, strings.ToLower(text), parsed.String())
		}
	})
}
