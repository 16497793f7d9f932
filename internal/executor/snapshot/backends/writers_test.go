package backends

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/test/testcluster"
)

// A container's root is an overlay, where a mapping holds only the file of the layer below.
func TestMappedWritesToACopyOnOverlayfs(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := newFixture(t, variantCopy)
	f.runScript(f.directory, "mkdir lower upper work runs; mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay runs")
	mount := f.mount(f.createBase("printf .... >file"))
	file, err := os.OpenFile(mount.Target+"/file", os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	copy(mapping, "AA")
	_, err = mount.Capture(t.Context(), snapshot.CaptureOptions{})
	f.requireCode(err, apierror.Busy)
	copy(mapping[2:], "BB")
	require.NoError(t, unix.Munmap(mapping))
	require.Equal(t, f.scan(mount.Target), f.readCapture(f.capture(mount)))
}

func TestSinglePassNeverLosesAFileThatIsRewritten(t *testing.T) {
	forEachVariant(t, []string{variantOverlay, variantCopy}, func(f *fixture) {
		mount := f.mount(f.createBase("touch truncated"))
		var isDone atomic.Bool
		var writer sync.WaitGroup
		defer writer.Wait()
		defer isDone.Store(true)
		writer.Go(func() {
			for content := make([]byte, 1<<20); !isDone.Load(); {
				_ = os.WriteFile(mount.Target+"/truncated", content, 0o644) // The captures are the subject.
			}
		})
		for range 200 {
			capture, err := mount.Capture(f.Context(), snapshot.CaptureOptions{SinglePass: true})
			require.NoError(f, err)
			capture.Close()
			require.True(f, capture.Tree.Get("truncated").Exists())
		}
	})
}
