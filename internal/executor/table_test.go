package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestUnfinishedMountsCannotNest(t *testing.T) {
	for _, directories := range [][2]string{{"/run/outer", "/run/outer/a/inner"}, {"/run/outer/a/inner", "/run/outer"}} {
		table := newMountTable()
		_, err := table.reserve(t.Context(), directories[0])
		require.NoError(t, err)
		_, err = table.reserve(t.Context(), directories[1])
		require.True(t, apierror.HasCode(err, apierror.InvalidArgument), "%v after %s", err, directories[0])
		_, err = table.reserve(t.Context(), "/run/outer-sibling")
		require.NoError(t, err)
	}
}

func TestParentComponentIsNotRemovedAsText(t *testing.T) {
	for path, expected := range map[string]string{"/app/current/../mount": "/app/current/../mount", "/app//..mount": "/app/..mount"} {
		actual, err := cleanDirectory([]byte(path))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
