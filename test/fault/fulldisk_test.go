package fault

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestFullDiskLosesNoAcceptedWrite(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs", "btrfs", "tmpfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			f := newDiskFixture(t, testcluster.Overlay, strings.Replace(fileSystem, "tmpfs", "ext4", 1))
			if fileSystem == "tmpfs" {
				f.executor.Wipe()
				require.NoError(t, unix.Mount("tmpfs", f.executor.DataDirectory, "tmpfs", 0, "size=256m,mode=0700"))
				f.executor.Restart()
			}
			mount := f.Mount(f.executor, "ws", client.MountOptions{SizeLimit: 32 << 20})
			f.executor.Stop()
			content := bytes.Repeat(fillBlock, 8<<20/len(fillBlock))
			require.NoError(t, os.WriteFile(mount.Path+"/before", content, 0o644))
			f.runScript(f.executor.DataDirectory, `fallocate --length $(( ($(stat -f -c %a .) - 4096) * 4096 )) filler; ! cat /dev/zero >>filler`)
			require.NoError(t, os.WriteFile(mount.Path+"/after", content, 0o644))
			f.runScript(mount.Path, "sync before after; sync --file-system .; rm "+f.executor.DataDirectory+"/filler; sync --file-system "+f.executor.DataDirectory)
			f.executor.Restart()
			requireCommit(t, f.executor, mount)
			for _, name := range []string{"/before", "/after"} {
				requireFilled(t, mount.Path+name, int64(len(content)))
				requireFilled(t, f.mountHead()+name, int64(len(content)))
			}
		})
	}
}
