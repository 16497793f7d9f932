package packstore

import (
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/pack"
)

func TestEveryErrorOfAShardFileSchedulesItsRebuild(t *testing.T) {
	header, _ := generateShard(1)
	for _, kind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileReadAt} {
		for failure, isDamage := range map[syscall.Errno]bool{syscall.ENODATA: true, syscall.EACCES: true, syscall.EUCLEAN: true, syscall.EMFILE: false} {
			toggle := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == kind {
					return failure
				}
				return nil
			})}
			directory, err := openShardDirectory(largeDisk{errorfs.Wrap(vfs.NewMem(), toggle)}, "/packs", func() {})
			require.NoError(t, err)
			require.NoError(t, writeShard(directory, 1))
			require.Error(t, directory.readShard(header.ID, func(pack.ShardHeader, io.ReaderAt) error { return syscall.EPIPE }))
			require.True(t, directory.hasShard(header), "a failed connection is no damage")
			toggle.On()
			require.ErrorIs(t, directory.readShard(header.ID, func(_ pack.ShardHeader, file io.ReaderAt) error {
				return header.CopyRange(io.Discard, file, 0, header.DataSize)
			}), failure)
			require.Equal(t, isDamage, !directory.hasShard(header), failure)
		}
	}
}
