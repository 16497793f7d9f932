//go:build integration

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
	"github.com/quillfern/snapws/test/testcommand"
)

func TestLargeManifestKeepsTheCacheWithinItsSize(t *testing.T) {
	const cacheSize, linkCount = 4_000_000, 1500
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay, ExecutorFlags: []string{fmt.Sprint("--cache-size=", cacheSize)}})
	firstTarget := f.createLinkWorkspace(linkCount)
	f.createWorkspace("content", map[string]string{"file": generateContent(2, cacheSize*5/6)})
	content := f.mountWorkspace("content")
	requireWithinLimit := func() {
		t.Helper()
		f.executor.Stop() // It writes what it has not yet.
		require.LessOrEqual(t, f.measureCache(), int64(cacheSize))
		f.executor.Restart()
	}
	_, err := f.client.Mount(t.Context(), "links", f.NewPath(), client.MountOptions{})
	require.ErrorIs(t, err, client.ErrNoSpace)
	listing, err := testcommand.LogErrors(t, f.newCommand("ls", "links")).Output()
	require.NoError(t, err, "a read needs no room for the manifest")
	require.Contains(t, string(listing), fmt.Sprint(linkCount-1))
	requireWithinLimit()

	require.NoError(t, f.client.Unmount(t.Context(), content, client.UnmountOptions{}))
	target, err := os.Readlink(filepath.Join(f.mountWorkspace("links"), "0"))
	require.NoError(t, err)
	require.Equal(t, firstTarget, target)
	requireWithinLimit()
}

func TestRecoveredManifestKeepsTheCacheWithinItsSize(t *testing.T) {
	const cacheSize = 1_000_000
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createLinkWorkspace(3000)
	mount := f.mountWorkspace("links")
	f.executor.Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(f.executor.DataDirectory, "cache")))
	f.executor.Argv = append(f.executor.Argv, fmt.Sprint("--cache-size=", cacheSize))
	f.executor.Restart()
	require.NoError(t, os.WriteFile(filepath.Join(mount, "result"), []byte("work"), 0o644))
	_, err := f.client.Commit(t.Context(), mount, client.CommitOptions{})
	require.NoError(t, err)
	f.executor.Stop()
	require.LessOrEqual(t, f.measureCache(), int64(cacheSize))
	f.executor.Restart()
	status, err := f.client.GetStatus(t.Context(), mount)
	require.NoError(t, err)
	require.Empty(t, status.Changes)
}

// createLinkWorkspace creates the workspace "links", which has a large manifest and no content.
func (f *fixture) createLinkWorkspace(linkCount int) (firstTarget string) {
	const targetSize = 1000
	source := f.NewDirectory()
	targets := hex.EncodeToString([]byte(generateContent(1, linkCount*targetSize/2)))
	for index := range linkCount {
		require.NoError(f.t, os.Symlink(targets[index*targetSize:][:targetSize], filepath.Join(source, fmt.Sprint(index))))
	}
	f.Create("links", source)
	return targets[:targetSize]
}

// measureCache returns the total size of the files in the executor's cache.
func (f *fixture) measureCache() int64 {
	var byteCount int64
	require.NoError(f.t, filepath.Walk(filepath.Join(f.executor.DataDirectory, "cache"), func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			byteCount += info.Size()
		}
		return err
	}))
	return byteCount
}
