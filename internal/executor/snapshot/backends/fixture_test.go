package backends

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/overlay"
	"github.com/quillfern/snapws/internal/executor/snapshot/pool"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/test/testcluster"
)

const (
	variantCopy    = "copy"
	variantOverlay = "overlay"
	variantLoop    = "loop"
	// variantUnlimited is an overlay without a size limit.
	variantUnlimited = "unlimited"

	defaultSizeLimit = 60 << 30

	otherUser = 65534
)

var (
	allVariants     = []string{variantOverlay, variantLoop, variantUnlimited, variantCopy}
	overlayVariants = allVariants[:3]
)

// testBase is a generation whose chunks are spread over several segment files.
type testBase struct {
	workspaceID, forkID id.Workspace
	tree                manifest.Tree
	locations           map[chunk.Hash]testLocation
	segments            map[string]bool
	// cachedTrees maps the digest of each generation that was used to its tree. A workspace's bases share it.
	cachedTrees *sync.Map
	isRemounted bool
}

type testLocation struct {
	path   string
	offset int64
}

func (b *testBase) WorkspaceID() id.Workspace       { return b.workspaceID }
func (b *testBase) ForkID() id.Workspace            { return b.forkID }
func (b *testBase) HasSegmentFile(path string) bool { return b.segments[path] }
func (b *testBase) MarkRemounted()                  { b.isRemounted = true }

func (b *testBase) ForbidsReadahead() bool { return false }

func (b *testBase) GetDeviceServer() id.Segment { return id.Segment{} }
func (b *testBase) HandOverMount(int)           {}

func (b *testBase) OpenSegment(path string) (*os.File, bool, error) {
	file, err := os.Open(path)
	return file, false, err
}

func (b *testBase) Tree() manifest.Tree {
	b.cachedTrees.Store(b.tree.Digest(), b.tree)
	return b.tree
}

func (b *testBase) FindTree(digest manifest.Digest) (manifest.Tree, bool) {
	value, _ := b.cachedTrees.Load(digest)
	tree, ok := value.(manifest.Tree)
	return tree, ok
}

// applyChanges returns the next generation. changes has no new chunks.
func (b *testBase) applyChanges(changes []manifest.Entry) *testBase {
	return &testBase{
		workspaceID: b.workspaceID, forkID: b.forkID, tree: b.tree.Apply(changes), locations: b.locations, segments: b.segments, cachedTrees: b.cachedTrees,
	}
}

func (b *testBase) LocateChunkFile(hash chunk.Hash) (string, int64, bool) {
	location, ok := b.locations[hash]
	return location.path, location.offset, ok
}

func (b *testBase) ReadChunk(_ context.Context, ref chunk.Ref, _ []byte) ([]byte, error) {
	location := b.locations[ref.Hash]
	file, err := os.Open(location.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, ref.Size)
	if _, err := file.ReadAt(data, location.offset); err != nil {
		return nil, err
	}
	return data, chunk.Verify(ref.Hash, data)
}

// poolOptions is sparse because a mount that a test leaves open keeps its pool until the process ends.
var poolOptions = pool.Options{IsSparse: true}

// fixture is one backend in a temporary directory.
type fixture struct {
	testing.TB
	variant      string
	directory    string
	backend      snapshot.Backend
	segmentCount int
}

// forEachVariant runs one test at a time: a fork would briefly hold the other tests' open files, and make their mounts busy.
func forEachVariant(t *testing.T, variants []string, test func(*fixture)) {
	for _, variant := range variants {
		t.Run(variant, func(t *testing.T) { test(newFixture(t, variant)) })
	}
}

func newFixture(t testing.TB, variant string) *fixture {
	if variant != variantCopy {
		testcluster.RequireIntegration(t)
	}
	directory, err := os.MkdirTemp("", "snapshot")
	require.NoError(t, err)
	directory, err = filepath.EvalSymlinks(directory)
	require.NoError(t, errors.Join(err, os.Chmod(directory, 0o755)))
	f := &fixture{TB: t, variant: variant, directory: directory, segmentCount: 3}
	t.Cleanup(func() {
		f.detachAll()
		if f.backend != nil {
			require.NoError(t, f.backend.Close())
		}
		parent, err := os.Open(filepath.Dir(directory))
		require.NoError(t, err)
		require.NoError(t, errors.Join(snapshot.RemoveTree(int(parent.Fd()), filepath.Base(directory)), parent.Close()))
	})
	f.open()
	return f
}

func (f *fixture) getPath(names ...string) string {
	return filepath.Join(append([]string{f.directory}, names...)...)
}

func (f *fixture) open() {
	var backend snapshot.Backend
	var err error
	switch f.variant {
	case variantCopy:
		backend, err = Open("copy", f.getPath("state"), overlay.Options{Pool: poolOptions})
	case variantLoop:
		backend, err = overlay.Open(f.getPath("state", "overlay"), overlay.Options{Pool: poolOptions, ForceLoopDevices: true})
	default:
		backend, err = Open("overlay", f.getPath("state"), overlay.Options{Pool: poolOptions})
	}
	if errors.Is(err, overlay.ErrUnsupported) && os.Getenv("SNAPWS_REQUIRE_OVERLAY") != "1" {
		f.Skip(err)
	}
	require.NoError(f, err)
	f.backend = backend
}

func (f *fixture) getSizeLimit() int64 {
	if f.variant == variantCopy || f.variant == variantUnlimited {
		return 0
	}
	return defaultSizeLimit
}

func (f *fixture) stop() {
	require.NoError(f, f.backend.Close())
	f.backend = nil
}

// detachAll removes the kernel mounts, as a reboot does.
func (f *fixture) detachAll() {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(f.directory))
	require.NoError(f, err)
	for _, mount := range mounts {
		_ = unix.Unmount(mount.Mountpoint, unix.MNT_DETACH) // A nested mount goes with its parent.
	}
}

func requireRoot(t testing.TB) {
	if os.Geteuid() != 0 {
		t.Skip("the test acts as other users or creates mounts, which needs root")
	}
}

// deriveBase returns the next generation of previous, which may be nil, with the content of capture.
func (f *fixture) deriveBase(previous *testBase, capture *snapshot.Capture) *testBase {
	base := &testBase{
		workspaceID: id.New[id.Workspace](), tree: capture.Tree, locations: map[chunk.Hash]testLocation{}, segments: map[string]bool{}, cachedTrees: &sync.Map{},
	}
	if previous != nil {
		base.workspaceID, base.locations, base.segments = previous.workspaceID, maps.Clone(previous.locations), maps.Clone(previous.segments)
		base.cachedTrees = previous.cachedTrees
	}
	var files []*os.File
	sizes := make([]int64, f.segmentCount)
	buffer := make([]byte, chunk.MaxSize)
	for entry := range capture.Tree.All() {
		for index, ref := range entry.AllChunks() {
			if _, ok := base.locations[ref.Hash]; ok {
				continue
			}
			data, err := capture.ReadChunk(f.Context(), entry, index, buffer)
			require.NoError(f, err)
			number := len(files)
			if number == f.segmentCount {
				number = len(base.locations) % f.segmentCount
			} else {
				file, err := os.CreateTemp(f.directory, "segment")
				require.NoError(f, err)
				files, base.segments[file.Name()] = append(files, file), true
			}
			base.locations[ref.Hash] = testLocation{files[number].Name(), sizes[number]}
			length, err := files[number].Write(append(data, make([]byte, -len(data)&4095)...))
			require.NoError(f, err)
			sizes[number] += int64(length)
		}
	}
	for _, file := range files {
		require.NoError(f, file.Close())
	}
	return base
}

func (f *fixture) importBase(directory string) *testBase {
	capture, err := snapshot.CaptureDirectory(f.Context(), directory, snapshot.Credentials{}, findNoMount)
	require.NoError(f, err)
	defer capture.Close()
	return f.deriveBase(nil, capture)
}

// createSource returns a new directory that script has filled.
func (f *fixture) createSource(script string) string {
	directory, err := os.MkdirTemp(f.directory, "source")
	require.NoError(f, err)
	f.runScript(directory, script)
	return directory
}

func (f *fixture) createBase(script string) *testBase { return f.importBase(f.createSource(script)) }

func newScriptCommand(directory, script string) *exec.Cmd {
	command := exec.Command("sh", "-euc", `umask 022; cd "$0"; `+script, directory)
	command.Env = append(os.Environ(), "HOME=/nonexistent", "GIT_CONFIG_NOSYSTEM=1")
	return command
}

func (f *fixture) runScript(directory, script string) string {
	f.Helper()
	output, err := newScriptCommand(directory, script).CombinedOutput()
	require.NoError(f, err, "%s", output)
	return string(output)
}

func runScriptAs(uid uint32, directory, script string) (string, error) {
	command := newScriptCommand(directory, script)
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
	output, err := command.CombinedOutput()
	return string(output), err
}

// startProcess starts a command that prints a byte when it is ready, and runs until the returned function closes its input.
func (f *fixture) startProcess(command *exec.Cmd) (stop func() error) {
	input, err := command.StdinPipe()
	require.NoError(f, err)
	output, err := command.StdoutPipe()
	require.NoError(f, err)
	command.Stderr = os.Stderr
	require.NoError(f, command.Start())
	stop = func() error {
		input.Close()
		return command.Wait()
	}
	f.Cleanup(func() { _ = stop() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(f, err)
	return stop
}

func (f *fixture) newSpec(base *testBase) snapshot.Spec {
	mountID := id.New[id.Mount]()
	return snapshot.Spec{
		ID: mountID, Target: f.getPath("runs", mountID.String()[:8]), Base: base,
		UID: uint32(os.Geteuid()), GID: uint32(os.Getegid()), SizeLimit: f.getSizeLimit(),
	}
}

type testMount struct {
	snapshot.Mount
	snapshot.Spec
}

func (f *fixture) mountSpec(spec snapshot.Spec) testMount {
	f.Helper()
	mount, err := f.backend.Mount(f.Context(), spec)
	require.NoError(f, err)
	spec.Changes, spec.Replaces, spec.CheckReplaced = nil, nil, nil
	return testMount{mount, spec}
}

func (f *fixture) mount(base *testBase) testMount { return f.mountSpec(f.newSpec(base)) }

func (f *fixture) recover(spec snapshot.Spec) testMount {
	f.Helper()
	mount, err := f.backend.Recover(f.Context(), spec)
	require.NoError(f, err)
	return testMount{mount, spec}
}

func (f *fixture) capture(mount testMount) *snapshot.Capture {
	f.Helper()
	capture, err := mount.Capture(f.Context(), snapshot.CaptureOptions{})
	require.NoError(f, err)
	f.Cleanup(capture.Close)
	return capture
}

// listChanges describes a capture as "+added ~modified -deleted".
func listChanges(base snapshot.Base, capture *snapshot.Capture) string {
	var changes []string
	for before, after := range manifest.Diff(base.Tree(), capture.Tree) {
		if after.Kind == manifest.Directory && before.HasSameContent(after) {
			continue // A directory's time is never a change by itself.
		}
		sign := "~"
		if !before.Exists() {
			sign = "+"
		} else if !after.Exists() {
			sign = "-"
		}
		changes = append(changes, sign+after.Path)
	}
	return strings.Join(changes, " ")
}

func (f *fixture) requireChanges(mount testMount, expected string) {
	f.Helper()
	require.Equal(f, expected, listChanges(mount.Base, f.capture(mount)))
}

func (f *fixture) requireCode(err error, expected apierror.Code) {
	f.Helper()
	require.Error(f, err)
	require.Equal(f, expected, apierror.From(err).Code, "%v", err)
}

func (f *fixture) scan(directory string) tree.Listing {
	f.Helper()
	listing, err := tree.Scan(directory)
	require.NoError(f, err)
	return listing
}

// readCapture reads every byte of a capture.
func (f *fixture) readCapture(capture *snapshot.Capture) tree.Listing {
	listing := tree.Listing{}
	for entry := range capture.Tree.All() {
		require.NoError(f, entry.Validate())
		result := tree.Entry{Path: entry.Path, Mode: fs.FileMode(entry.Mode & 0o777), Size: entry.Size, ModifiedNanos: entry.ModifiedNanos, Target: entry.Target}
		for bit, flag := range map[uint32]fs.FileMode{unix.S_ISUID: fs.ModeSetuid, unix.S_ISGID: fs.ModeSetgid, unix.S_ISVTX: fs.ModeSticky} {
			if entry.Mode&bit != 0 {
				result.Mode |= flag
			}
		}
		switch entry.Kind {
		case manifest.Directory:
			result.Mode, result.ModifiedNanos = result.Mode|fs.ModeDir, 0
		case manifest.Symlink:
			result.Mode = fs.ModeSymlink
		default:
			hash := sha256.New()
			for index := range entry.Chunks {
				data, err := capture.ReadChunk(f.Context(), entry, index, nil)
				require.NoError(f, err)
				hash.Write(data)
			}
			hash.Sum(result.Hash[:0])
		}
		listing[entry.Path] = result
	}
	return listing
}

// readCounter returns the sum of a counter's series.
func (f *fixture) readCounter(name string) (sum int) {
	metrics.Handler() // This registers the counters.
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(f, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name {
				sum += int(metric.GetCounter().GetValue())
			}
		}
	}
	return sum
}

// measureCounter returns by how much function raises the sum of a counter's series.
func (f *fixture) measureCounter(name string, function func()) int {
	before := f.readCounter(name)
	function()
	return f.readCounter(name) - before
}

func writeFile(path, content string) error {
	if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
		return fmt.Errorf("write %q: %w", path, err)
	}
	return os.Chtimes(path, time.Time{}, time.Unix(1_700_000_000, 1))
}

func findNoMount([]snapshot.PathDirectory) string { return "" }
