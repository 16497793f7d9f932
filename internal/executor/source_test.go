package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/manifest"
)

func TestLockFileThatTheReleaseImportedIsNoDifference(t *testing.T) {
	withLock := manifest.Tree{}.Apply([]manifest.Entry{{Path: "LOCK", Kind: manifest.File, Mode: 0o644}})
	require.Empty(t, requireComparison(t, withLock, manifest.Tree{}, withLock))
	require.Equal(t, "LOCK", requireComparison(t, withLock, manifest.Tree{}, manifest.Tree{}))
	require.Equal(t, "LOCK", requireComparison(t, manifest.Tree{}, withLock, withLock))
}

func requireComparison(t *testing.T, saved, source, captured manifest.Tree) (differentPath string) {
	differentPath, err := findDifferentPath(saved, source, captured, func(manifest.Entry) (bool, error) { return false, nil })
	require.NoError(t, err)
	return differentPath
}
