package knownbugs

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestManifestTakesTheCacheBeyondItsSize(t *testing.T) {
	const cacheSize, linkCount, targetSize = 4_000_000, 1500, 1000
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay, ExecutorFlags: []string{fmt.Sprint("--cache-size=", cacheSize)}})
	source := f.NewDirectory()
	targets := hex.EncodeToString([]byte(generateContent(1, linkCount*targetSize/2)))
	for index := range linkCount {
		require.NoError(t, os.Symlink(targets[index*targetSize:][:targetSize], filepath.Join(source, fmt.Sprint(index))))
	}
	f.Create("links", source)
	f.createWorkspace("content", map[string]string{"file": generateContent(2, cacheSize*5/6)})
	f.mountWorkspace("content")
	expectedfailure.Run(t, "manifest-exceeds-the-cache-size", `^the cache has \d+ bytes`, func() error {
		if _, err := f.client.Mount(t.Context(), "links", f.NewPath(), client.MountOptions{}); errors.Is(err, client.ErrNoSpace) {
			return nil
		} else if err != nil {
			return err
		}
		f.executor.Stop() // It writes what it has not yet.
		var byteCount int64
		err := filepath.Walk(filepath.Join(f.executor.DataDirectory, "cache"), func(_ string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() {
				byteCount += info.Size()
			}
			return err
		})
		if err == nil && byteCount > cacheSize {
			return fmt.Errorf("the cache has %d bytes, and --cache-size is %d", byteCount, cacheSize)
		}
		return err
	})
}
