package executor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParentComponentIsNotRemovedAsText(t *testing.T) {
	for path, expected := range map[string]string{"/app/current/../mount": "/app/current/../mount", "/app//..mount": "/app/..mount"} {
		actual, err := cleanDirectory([]byte(path))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
