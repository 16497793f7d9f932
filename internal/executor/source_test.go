package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/manifest"
)

func TestLockFileThatTheReleaseImportedIsNoDifference(t *testing.T) {
	withLock := manifest.Tree{}.Apply([]manifest.Entry{{Path: "LOCK", Kind: manifest.File, Mode: 0o644}})
	require.Empty(t, findDifferentPath(withLock, manifest.Tree{}, withLock))
	require.Equal(t, "LOCK", findDifferentPath(withLock, manifest.Tree{}, manifest.Tree{}))
	require.Equal(t, "LOCK", findDifferentPath(manifest.Tree{}, withLock, withLock))
}
