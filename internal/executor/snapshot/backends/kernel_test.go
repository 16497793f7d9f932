package backends

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// The device table takes two blocks, the chunk indexes take 33, and the file's offsets exceed 32 bits.
func TestLargeFileOverManySegments(t *testing.T) {
	const distinctCount, chunkCount = 37, 4<<30/chunk.MaxSize + 2
	forEachVariant(t, overlayVariants, func(f *fixture) {
		source := f.createSource("ln -s $(printf %03000d 0) link") // Its target has a block address, which depends on the table's size.
		var content []byte
		for index := range distinctCount {
			content = append(content, bytes.Repeat([]byte{byte(index + 1)}, chunk.MaxSize)...)
		}
		require.NoError(f, os.WriteFile(source+"/small", content, 0o644))
		f.segmentCount = distinctCount
		base := f.importBase(source)
		large, hashes := manifest.Entry{Path: "large", Kind: manifest.File, Mode: 0o644, Size: chunkCount * chunk.MaxSize}, base.tree.Get("small").Chunks
		for index := range chunkCount {
			large.Chunks = append(large.Chunks, hashes[index%distinctCount])
		}
		base.tree = base.tree.Apply([]manifest.Entry{large})
		mount := f.mount(base)

		target, err := os.Readlink(mount.Target + "/link")
		require.NoError(f, err)
		require.Equal(f, strings.Repeat("0", 3000), target)
		file, err := os.Open(mount.Target + "/large")
		require.NoError(f, err)
		defer file.Close()
		require.NoError(f, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM))
		for index := 1; index < chunkCount; index++ {
			if index > 520 && index%512 > 1 {
				continue // A block holds 512 indexes.
			}
			actual := make([]byte, 2)
			_, err := file.ReadAt(actual, int64(index)*chunk.MaxSize-1)
			require.NoError(f, err)
			require.Equal(f, []byte{byte((index-1)%distinctCount + 1), byte(index%distinctCount + 1)}, actual, "start of chunk %d", index)
		}
		// cp, tar and the kernel's copy-up skip whatever is reported as a hole.
		holeOffset, err := file.Seek(0, unix.SEEK_HOLE)
		require.NoError(f, err)
		require.Equal(f, large.Size, holeOffset)
	})
}

// Each chunk of the file starts in one segment at the offset where its predecessor ends in the other.
// The kernel merges such reads from block devices without comparing the devices.
func TestAdjacentOffsetsInDifferentSegments(t *testing.T) {
	const chunkCount = 16
	forEachVariant(t, overlayVariants, func(f *fixture) {
		source := f.createSource("")
		var content []byte
		for index := range 2 * chunkCount {
			content = append(content, bytes.Repeat([]byte{byte(index + 1)}, chunk.MaxSize)...)
		}
		require.NoError(f, os.WriteFile(source+"/all", content, 0o644))
		f.segmentCount = 2
		base := f.importBase(source)
		mixed, hashes := manifest.Entry{Path: "mixed", Kind: manifest.File, Mode: 0o644, Size: chunkCount * chunk.MaxSize}, base.tree.Get("all").Chunks
		for index := range chunkCount {
			mixed.Chunks = append(mixed.Chunks, hashes[2*index+index%2])
		}
		base.tree = base.tree.Apply([]manifest.Entry{mixed})
		actual, err := os.ReadFile(f.mount(base).Target + "/mixed")
		require.NoError(f, err)
		require.Equal(f, mixed.Chunks, chunk.Split(actual))
	})
}

func TestLinkTargetsAndTimesAtTheLayoutLimits(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		source := f.createSource("touch -d @-1.25 negative; touch -d @0 zero; touch -d @4294967296.999999999 late")
		for _, length := range []int{1, 31, 32, 2047, 2048, 2049, 4031, 4032, 4033, 4095} {
			require.NoError(f, os.Symlink(strings.Repeat("t", length), filepath.Join(source, fmt.Sprint(length))))
		}
		mount := f.mount(f.importBase(source))
		require.NoError(f, tree.Compare(source, mount.Target))
		for _, name := range []string{"negative", "zero", "late"} {
			info, err := os.Stat(filepath.Join(mount.Target, name))
			require.NoError(f, err)
			require.Equal(f, mount.Base.Tree().Get(name).ModifiedNanos, info.ModTime().UnixNano(), name)
		}
	})
}

// A database that uses direct I/O opens its files for writing.
func TestDirectIOOnAWritableBaseFile(t *testing.T) {
	forEachVariant(t, []string{variantOverlay, variantLoop}, func(f *fixture) {
		mount := f.mount(f.createBase("seq 10000 >file"))
		f.runScript(mount.Target,
			"seq 10000 | dd of=file bs=4096 count=1 iflag=fullblock oflag=direct conv=notrunc; dd if=file bs=4096 iflag=direct >copy; seq 10000 | cmp - copy")
	})
}

// A link in /proc leads to its target without a permission check on the target's ancestors, and
// the executor's privileges would let a caller follow the links of every process.
func TestImportRefusesProcLinks(t *testing.T) {
	f := newFixture(t, variantCopy)
	inner, err := os.Open(f.createSource("chmod 700 .; mkdir inner; echo private >inner/file") + "/inner")
	require.NoError(t, err)
	defer inner.Close()
	caller := snapshot.Credentials{}
	if os.Geteuid() == 0 {
		caller = snapshot.Credentials{UID: otherUser, GID: otherUser}
	}
	_, err = snapshot.CaptureDirectory(t.Context(), snapshot.GetDescriptorPath(int(inner.Fd())), caller, findNoMount)
	f.requireCode(err, apierror.InvalidArgument)

	link := f.createSource("mkdir real; echo 1 >real/file; ln -s real link") + "/link"
	require.True(t, f.importBase(link).tree.Get("file").Exists(), "an ordinary link to the source is followed")
}

func TestLinkSwappedInAtTheTargetPath(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		base, parent := f.createBase("echo inside >file"), f.createSource("mkdir runs")
		outside := f.createSource("mkdir mount second; echo outside >mount/file")
		before := f.scan(outside)
		spec := f.newSpec(base)
		spec.Target = parent + "/runs/mount"
		mount := f.mountSpec(spec)
		f.runScript(parent, "mv runs moved; ln -s "+outside+" runs")

		_, err := mount.Capture(f.Context(), snapshot.CaptureOptions{})
		f.requireCode(err, apierror.NotFound)
		spec = f.newSpec(base)
		spec.Target = parent + "/runs/second"
		_, err = f.backend.Mount(f.Context(), spec)
		f.requireCode(err, apierror.InvalidArgument)
		require.NoError(f, mount.Unmount(f.Context(), nil))
		require.NoError(f, f.backend.Discard(mount.ID, mount.Target))
		require.NoError(f, tree.CompareListings(before, f.scan(outside)))
	})
}

// The kernel stacks at most two file systems, and a sandbox may need the second.
