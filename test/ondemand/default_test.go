package ondemand

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

func TestDefaultMountNeedsNoOtherProcess(t *testing.T) {
	forEachAttachment(t, []replacement{withoutBackgroundDownloads}, nil, func(f *fixture) {
		f.mountIncomplete() // The default mount must not share the device server's files with this one.
		mount := f.Mount(f.executor, workspace, client.MountOptions{})
		require.True(f, mount.Complete)
		for _, node := range f.Storage {
			node.Kill()
		}
		f.executor.Kill()
		f.executor.KillDeviceServer()
		require.NoError(f, tree.Compare(f.source, mount.Path))
	})
}
