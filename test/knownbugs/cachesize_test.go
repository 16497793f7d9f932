package knownbugs

import (
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestLargeManifestKeepsTheCacheWithinItsSize(t *testing.T) {
	const cacheSize, linkCount, targetSize = 4_000_000, 1500, 1000
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay, ExecutorFlags: []string{fmt.Sprint("--cache-size=", cacheSize)}})
	source := f.NewDirectory()
	targets := hex.EncodeToString([]byte(generateContent(1, linkCount*targetSize/2)))
	for index := range linkCount {
		require.NoError(t, os.Symlink(targets[index*targetSize:][:targetSize], filepath.Join(source, fmt.Sprint(index))))
	}
	f.Create("links", source)
	f.createWorkspace("content", map[string]string{"file": generateContent(2, cacheSize*5/6)})
	content := f.mountWorkspace("content")
	requireWithinLimit := func() {
		t.Helper()
		f.executor.Stop() // It writes what it has not yet.
		var byteCount int64
		require.NoError(t, filepath.Walk(filepath.Join(f.executor.DataDirectory, "cache"), func(_ string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() {
				byteCount += info.Size()
			}
			return err
		}))
		require.LessOrEqual(t, byteCount, int64(cacheSize))
		f.executor.Restart()
	}
	_, err := f.client.Mount(t.Context(), "links", f.NewPath(), client.MountOptions{})
	require.ErrorIs(t, err, client.ErrNoSpace)
	listing, err := f.newCommand("ls", "links").Output()
	require.NoError(t, err, "a read needs no room for the manifest")
	require.Contains(t, string(listing), fmt.Sprint(linkCount-1))
	requireWithinLimit()

	require.NoError(t, f.client.Unmount(t.Context(), content, client.UnmountOptions{}))
	target, err := os.Readlink(filepath.Join(f.mountWorkspace("links"), "0"))
	require.NoError(t, err)
	require.Equal(t, targets[:targetSize], target)
	requireWithinLimit()
}
