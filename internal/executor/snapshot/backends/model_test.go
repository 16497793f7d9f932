package backends

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

var seedCount = flag.Int("seeds", 3, "number of seeds that TestRandomOperations runs on each backend")

// modelNames is short, so that operations often reuse a deleted name.
var modelNames = []string{"a", "b", "a.txt", ".wh.a", "\xff\n"}

// operation changes the tree under a root.
type operation struct {
	description string
	apply       func(root string) error
}

func newRandomOperation(random *rand.Rand, model string) operation {
	entries := map[string]fs.FileMode{}
	directories := []string{""}
	_ = tree.Walk(model, func(path string, entry fs.DirEntry) error {
		if entries[path] = entry.Type(); entry.IsDir() && strings.Count(path, "/") < 4 {
			directories = append(directories, path)
		}
		return nil
	})
	slices.Sort(directories)
	chooseAny := func() string {
		return filepath.Join(directories[random.IntN(len(directories))], modelNames[random.IntN(len(modelNames))])
	}
	path, other := chooseAny(), chooseAny()
	existing := path
	if len(entries) > 0 {
		existing = slices.Sorted(maps.Keys(entries))[random.IntN(len(entries))]
	}
	content := tree.Content{Seed: random.Uint64N(4), Size: []int64{0, 1, 5, 4096, chunk.MaxSize + 7}[random.IntN(5)]}
	modified := time.Unix(random.Int64N(2e9), random.Int64N(1e9))
	mode, value := []fs.FileMode{0o700, 0o755, 0o750 | fs.ModeSticky}[random.IntN(3)], byte(random.Uint32())
	// edit changes a file in place. A zero newTime restores the modification time.
	edit := func(newTime time.Time, change func(*os.File, int64) error) func(string) error {
		return func(root string) error {
			// Stat comes first: overlayfs sets the modification time when it copies up the data of a metacopy file.
			info, _ := os.Lstat(root + "/" + existing)
			file, err := os.OpenFile(root+"/"+existing, os.O_RDWR|unix.O_NOFOLLOW, 0)
			if err != nil {
				return err
			}
			defer file.Close()
			if newTime.IsZero() {
				return errors.Join(change(file, info.Size()), tree.SetModifiedTime(file.Name(), info.ModTime()))
			}
			return errors.Join(change(file, info.Size()), tree.SetModifiedTime(file.Name(), newTime))
		}
	}
	rename := func(flags uint) func(string) error {
		return func(root string) error {
			return unix.Renameat2(unix.AT_FDCWD, root+"/"+existing, unix.AT_FDCWD, root+"/"+other, flags)
		}
	}
	create := func(root string) error {
		if entries[path] != 0 {
			return fs.ErrExist
		}
		return tree.WriteFile(root, tree.File{Path: path, Mode: 0o644, Modified: modified, Content: content})
	}
	makeDirectory := func(root string) error { return os.Mkdir(root+"/"+path, 0o755) }
	operations := []operation{
		{"write", create}, {"write", create}, {"write", create}, {"mkdir", makeDirectory}, {"mkdir", makeDirectory}, {"mkdir", makeDirectory},
		{"rename", rename(0)}, {"rename", rename(0)}, {"rename", rename(0)}, {"exchange", rename(unix.RENAME_EXCHANGE)},
		{"remove", func(root string) error { return os.RemoveAll(root + "/" + existing) }},
		{"replace by directory", func(root string) error {
			return errors.Join(os.RemoveAll(root+"/"+existing), os.Mkdir(root+"/"+existing, 0o755))
		}},
		{"symlink", func(root string) error {
			if err := os.Symlink(fmt.Sprint("missing", value%2), root+"/"+path); err != nil {
				return err
			}
			return tree.SetModifiedTime(root+"/"+path, modified)
		}},
		{"link", func(root string) error { return os.Link(root+"/"+existing, root+"/"+other) }},
		{"chmod", func(root string) error { return os.Chmod(root+"/"+existing, mode) }},
		{"touch", func(root string) error { return tree.SetModifiedTime(root+"/"+existing, modified) }},
		{"append", edit(modified, func(file *os.File, size int64) error { _, err := file.WriteAt([]byte{value}, size); return err })},
		{"truncate", edit(modified, func(file *os.File, size int64) error { return file.Truncate(size / 2) })},
		{"overwrite", edit(time.Time{}, func(file *os.File, size int64) error {
			_, err := file.WriteAt([]byte{value}, max(size-1, 0))
			return err
		})},
		{"punch hole", edit(modified, func(file *os.File, size int64) error {
			return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, size/2, size+1)
		})},
		{"write through a mapping", edit(modified, func(file *os.File, size int64) error {
			mapping, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_WRITE, unix.MAP_SHARED)
			if err != nil {
				return err
			}
			mapping[0] = value
			return unix.Munmap(mapping)
		})},
		{"extend by path", func(root string) error {
			if err := os.Truncate(root+"/"+existing, 2*content.Size); err != nil {
				return err
			}
			return tree.SetModifiedTime(root+"/"+existing, modified)
		}},
	}
	result := operations[random.IntN(len(operations))]
	result.description += fmt.Sprintf(" path=%q existing=%q other=%q", path, existing, other)
	return result
}

// TestRandomOperations applies the same operations to a mount and to a plain directory. Each round
// mounts the previous round's capture, so later rounds run over delta layers.
func TestRandomOperations(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		for seed := range uint64(*seedCount) {
			f.TB.(*testing.T).Run(fmt.Sprint("seed", seed), func(t *testing.T) {
				f := newFixture(t, f.variant)
				random := rand.New(rand.NewPCG(seed, 0))
				base, expected := f.createBase(""), tree.Listing{}
				for range 8 {
					mount := f.mount(base)
					require.NoError(f, tree.CompareListings(expected, f.scan(mount.Target)))
					mount, expected = runModelRound(f, random, mount)
					base = f.deriveBase(base, f.capture(mount))
					require.NoError(f, mount.Unmount(f.Context(), nil))
				}
			})
		}
	})
}

func runModelRound(f *fixture, random *rand.Rand, mount testMount) (testMount, tree.Listing) {
	model := f.createSource("")
	require.NoError(f, tree.Copy(mount.Target, model))
	var expected tree.Listing
	var history []string
	defer func() {
		if f.Failed() {
			f.Log(strings.Join(history, "\n"))
		}
	}()
	for range 2 {
		for step := range 15 {
			next := newRandomOperation(random, model)
			expectedErr, actualErr := next.apply(model), next.apply(mount.Target)
			history = append(history, fmt.Sprintf("%s: %v", next.description, actualErr))
			require.Equal(f, expectedErr == nil, actualErr == nil, "%s: expected error %v, got %v", next.description, expectedErr, actualErr)
			if step%4 == 1 {
				history = append(history, "capture")
				f.capture(mount) // Each capture builds on the previous one.
			}
		}
		if random.IntN(8) == 0 {
			history = append(history, "restart")
			f.stop()
			if random.IntN(2) == 0 {
				history = append(history, "reboot")
				f.detachAll()
			}
			f.open()
			mount = f.recover(mount.Spec)
		}
		expected = f.scan(model)
		require.NoError(f, tree.CompareListings(expected, f.scan(mount.Target)))

		require.NoError(f, tree.CompareListings(expected, f.readCapture(f.capture(mount))))
	}
	if random.IntN(2) == 0 {
		capture := f.capture(mount)
		spec := f.newSpec(mount.Base.(*testBase))
		spec.Target, spec.Replaces = mount.Target, mount.Mount
		spec.Changes, spec.ReadChunk = manifest.ListChanges(spec.Base.Tree(), capture.Tree), capture.ReadChunk
		mount = f.mountSpec(spec)
		require.NoError(f, tree.CompareListings(expected, f.scan(mount.Target)))
		require.Equal(f, capture.Tree.Digest(), f.capture(mount).Tree.Digest())
	}
	return mount, expected
}
