package backends

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/test/testcluster"
)

// TestWithoutPrivilege repeats the suite as an ordinary user, for whom only the copy backend works.
func TestWithoutPrivilege(t *testing.T) {
	testcluster.RequireIntegration(t)
	requireRoot(t)
	command := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^Test/^copy$", "-test.v")
	command.Dir, command.Env = "/", append(os.Environ(), "SNAPWS_REQUIRE_OVERLAY=0", "TMPDIR=/tmp")
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: otherUser, Gid: otherUser}}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: TestFilesThatDenyAccess/copy")
}

func TestRoundTripOfUnusualTree(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		source := f.createSource(`
			mkdir -p empty sticky setgid a/b/c flat; chmod 1777 sticky; chmod 2750 setgid
			: >zero; seq 200000 >chunks; head -c 262144 chunks >one-chunk; head -c 4097 chunks >a/b/c/odd
			echo x >setuid; chmod 4755 setuid; echo old >old; touch -d '1960-01-01 00:00:00.5' old; touch -d 2200-01-01 future
			for name in ' ' '!' '-' '...' '.wh.x' '.wh..wh..opq' 'a.txt' 'a0' ',:\' "$(printf '\377\376')" "$(printf 'new\nline')"; do echo "$name" >"./$name"; done
			ln -s /etc/passwd absolute; ln -s missing dangling; ln chunks hard-link`)
		require.NoError(f, writeFile(filepath.Join(source, strings.Repeat("n", 255)), "long name"))
		for _, length := range []int{1, 2047, 2048, 2049, 4032, 4033, 4095} {
			require.NoError(f, os.Symlink(strings.Repeat("t", length), filepath.Join(source, fmt.Sprint("link", length))))
		}
		for index := range 1500 { // Names of every length make directory blocks end at many offsets.
			require.NoError(f, writeFile(filepath.Join(source, "flat", fmt.Sprint(index, strings.Repeat("-", index%250))), fmt.Sprint(index)))
		}
		if f.variant == variantOverlay {
			f.segmentCount = 300 // The device table then spans several blocks.
		}
		mount := f.mount(f.importBase(source))
		require.NoError(f, tree.Compare(source, mount.Target))
		f.requireChanges(mount, "")

		require.NoError(f, mount.Unmount(f.Context(), nil))
		entries, err := os.ReadDir(filepath.Dir(mount.Target))
		require.NoError(f, err)
		require.Empty(f, entries)
		_, err = mount.Capture(f.Context(), snapshot.CaptureOptions{})
		f.requireCode(err, apierror.NotFound)
	})
}

// The kernel reads a directory block's last name up to a NUL, also past the directory's size.
func TestLastNameIsFoundAtEveryDirectorySize(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		source := f.createSource("")
		for _, fillerCount := range []int{0, 7, 14, 16} { // Inline, around half a block, around a block, and in a second block.
			for length := 1; length <= 64; length++ {
				directory := filepath.Join(source, fmt.Sprint(fillerCount, "-", length))
				require.NoError(f, os.Mkdir(directory, 0o755))
				for index := range fillerCount {
					require.NoError(f, writeFile(filepath.Join(directory, fmt.Sprintf("%0255d", index)), ""))
				}
				for _, name := range []string{strings.Repeat("y", 110+fillerCount*10), strings.Repeat("z", length)} {
					require.NoError(f, writeFile(filepath.Join(directory, name[:min(len(name), 255)]), ""))
				}
			}
		}
		require.NoError(f, tree.Compare(source, f.mount(f.importBase(source)).Target))
	})
}

func TestLongestPath(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		mount := f.mount(f.createBase(""))
		root, err := os.OpenRoot(mount.Target)
		require.NoError(f, err)
		defer root.Close()
		directory := strings.Repeat("d/", 2046)
		require.NoError(f, errors.Join(root.MkdirAll(directory, 0o755), root.WriteFile(directory+"abc", []byte("deep"), 0o644)))
		next := f.mount(f.deriveBase(nil, f.capture(mount)))
		require.Equal(f, 2047, next.Base.Tree().Len())
		nextRoot, err := os.OpenRoot(next.Target)
		require.NoError(f, err)
		defer nextRoot.Close()
		content, err := nextRoot.ReadFile(directory + "abc")
		require.NoError(f, err)
		require.Equal(f, "deep", string(content))

		require.NoError(f, nextRoot.Rename("d", "dd"))
		_, err = next.Capture(f.Context(), snapshot.CaptureOptions{})
		f.requireCode(err, apierror.LimitExceeded)
	})
}

func TestWritesArePrivate(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		source := f.createSource("echo same >twin1; echo same >twin2")
		base := f.importBase(source)
		first, second := f.mount(base), f.mount(base)
		require.Equal(f, "same\n", f.runScript(first.Target, "echo diff 1<>twin1; cat twin2"))
		f.requireChanges(first, "~twin1")
		require.NoError(f, tree.Compare(source, second.Target))
		require.NoError(f, tree.Compare(source, f.mount(base).Target))
	})
}

func TestReadOnlyMount(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		source := f.createSource("mkdir d; echo 1 >d/file")
		spec := f.newSpec(f.importBase(source))
		spec.ReadOnly = true
		mount := f.mountSpec(spec)
		require.NoError(f, tree.Compare(source, mount.Target))
		if f.variant != variantCopy || testcluster.HasPrivilege() {
			require.ErrorIs(f, writeFile(mount.Target+"/d/file", "2"), unix.EROFS)
		}
		f.stop()
		f.open()
		mount = f.recover(spec)
		f.requireChanges(mount, "")
		require.NoError(f, mount.Unmount(f.Context(), acceptCapture))
		require.NoDirExists(f, mount.Target)
	})
}

func TestFilesThatDenyAccess(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		first := f.mount(f.createBase(""))
		f.runScript(first.Target, `mkdir -p closed/inner read-only; echo 1 >closed/inner/file; echo 2 >read-only/file; echo 3 >secret
			chmod 0 closed/inner/file closed/inner closed; chmod 555 read-only; chmod 200 secret`)
		capture := f.capture(first)
		expected := f.readCapture(capture)
		require.Len(f, expected, 6)
		second := f.mount(f.deriveBase(nil, capture))
		f.stop()
		f.open()
		second = f.recover(second.Spec) // The stat cache is now empty.
		require.NoError(f, tree.CompareListings(expected, f.readCapture(f.capture(second))))
		require.Equal(f, "0 555 200 ", f.runScript(second.Target, `echo 4 >secret; stat --printf '%a ' closed read-only secret`))
		f.requireChanges(second, "~secret")
		require.NoError(f, second.Unmount(f.Context(), nil))
		f.stop()
		require.Empty(f, f.runScript(f.directory, "find state -path '*/trash/*'"))
	})
}

func TestTargetValidation(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		base := f.createBase("echo 1 >file")
		parent := f.createSource("mkdir full empty outside; chmod 751 empty; touch full/keep file; ln -s outside link")
		before := f.scan(parent)
		for _, name := range []string{"full", "file", "file/below", "link", "link/below", "empty/../empty"} {
			spec := f.newSpec(base)
			spec.Target = parent + "/" + name
			_, err := f.backend.Mount(f.Context(), spec)
			f.requireCode(err, apierror.InvalidArgument)
		}
		spec := f.newSpec(base)
		spec.Target = parent + "/empty"
		require.NoError(f, f.mountSpec(spec).Unmount(f.Context(), nil))

		spec = f.newSpec(base)
		spec.Target, spec.Changes = parent+"/absent", []manifest.Entry{{Path: "../escaped", Kind: manifest.Directory}}
		_, err := f.backend.Mount(f.Context(), spec)
		f.requireCode(err, apierror.InvalidArgument)
		require.NoError(f, tree.CompareListings(before, f.scan(parent)))
		f.stop() // It waits for the deletion of ended mounts.
		require.Empty(f, f.runScript(f.directory, "find state/*/mounts -mindepth 1"))
	})
}

func TestCallerMustBePermitted(t *testing.T) {
	requireRoot(t)
	forEachVariant(t, allVariants, func(f *fixture) {
		base := f.createBase("")
		parent := f.createSource("chmod 755 .; mkdir -p foreign sticky private/own group; chmod 1777 sticky; chmod 700 private; " +
			"chown 65534 private/own; chown :7 group; chmod 770 group")
		spec := f.newSpec(base)
		spec.Caller, spec.UID = snapshot.Credentials{UID: otherUser, GID: otherUser, Groups: []uint32{7}}, otherUser
		for _, name := range []string{"absent", "absent/below", "foreign", "sticky", "private/own"} {
			spec.Target = parent + "/" + name
			_, err := f.backend.Mount(f.Context(), spec)
			f.requireCode(err, apierror.PermissionDenied)
		}
		spec.Target = parent + "/group/mount"
		require.NoError(f, f.mountSpec(spec).Unmount(f.Context(), nil))
	})
}

func TestImportUsesTheCallersPermissions(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, variantCopy)
	caller := snapshot.Credentials{UID: otherUser, GID: otherUser}
	source := f.createSource("chmod 755 .; for i in $(seq 40); do mkdir $i; echo $i >$i/file; done")
	capture, err := snapshot.CaptureDirectory(t.Context(), source, caller, findNoMount)
	require.NoError(t, err)
	defer capture.Close()
	f.runScript(source, "chmod 600 33/file")
	_, err = capture.ReadChunk(t.Context(), capture.Tree.Get("33/file"), 0, nil)
	f.requireCode(err, apierror.PermissionDenied)
	_, err = snapshot.CaptureDirectory(t.Context(), source, caller, findNoMount)
	f.requireCode(err, apierror.PermissionDenied)
	require.ErrorContains(t, err, `"33/file"`)
}

func TestOwnerAndOtherUsers(t *testing.T) {
	requireRoot(t)
	forEachVariant(t, allVariants, func(f *fixture) {
		base := f.createBase("mkdir -m 700 d; echo 1 >d/file; chmod 600 d/file; ln -s d link")
		for _, uid := range []uint32{otherUser, 4321} {
			spec := f.newSpec(base)
			spec.UID, spec.GID = uid, uid
			mount := f.mountSpec(spec)
			output, err := runScriptAs(uid, mount.Target, `find . -printf '%U:%G\n' | uniq; echo 2 >>d/file; mv d e; find . -printf '%U:%G\n' | uniq`)
			require.NoError(f, err, output)
			require.Equal(f, fmt.Sprintf("%d:%[1]d\n%[1]d:%[1]d\n", uid), output)
			f.requireChanges(mount, "-d -d/file +e +e/file")
			for user, path := range map[uint32]string{1234: mount.Target, uid: f.getPath("state", f.backend.Name())} {
				output, err = runScriptAs(user, "/", "LC_ALL=C ls "+path)
				require.Error(f, err)
				require.Contains(f, output, "Permission denied")
			}
		}
	})
}

func TestGitAndSQLite(t *testing.T) {
	for _, program := range []string{"git", "sqlite3"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	forEachVariant(t, allVariants, func(f *fixture) {
		const commit = "git add -A; git -c user.name=test -c user.email=test@example.com commit -qm change"
		base := f.createBase(`git init -q; mkdir src; echo 1 >src/a; echo '*.db*' >.gitignore; ` + commit + `
			sqlite3 m.db 'pragma journal_mode=wal; create table t(x); insert into t values (0)'`)
		for round, uid := range []uint32{uint32(os.Geteuid()), otherUser} {
			spec := f.newSpec(base)
			command := newScriptCommand(spec.Target, fmt.Sprintf(`test -z "$(git status --porcelain)"; git mv src* src%d; date +%%N >note; %s
				git gc -q; git fsck --strict
				sqlite3 m.db 'insert into t values (1); pragma integrity_check; select count(*) from t'; git rev-list --count HEAD`, round, commit))
			if os.Geteuid() == 0 {
				spec.UID, spec.GID = uid, uid
				command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
			}
			mount := f.mountSpec(spec)
			output, err := command.CombinedOutput()
			require.NoError(f, err, "%s", output)
			require.Equal(f, fmt.Sprintf("ok\n%d\n%[1]d\n", round+2), string(output))
			capture := f.capture(mount)
			require.Empty(f, tree.FindDifferences(f.scan(mount.Target), f.readCapture(capture), tree.Entry.HasSameContent))
			base = f.deriveBase(base, capture)
		}
	})
}

func TestOverlayIsSafeForUntrustedRuns(t *testing.T) {
	forEachVariant(t, overlayVariants, func(f *fixture) {
		mount := f.mount(f.createBase("mkdir a b; echo 1 >a/file; echo 2 >b/other"))
		var stat unix.Statfs_t
		require.NoError(f, unix.Statfs(mount.Target, &stat))
		require.EqualValues(f, unix.ST_NOSUID|unix.ST_NODEV, stat.Flags&(unix.ST_NOSUID|unix.ST_NODEV))
		require.ErrorIs(f, unix.Mknod(mount.Target+"/whiteout", unix.S_IFCHR, 0), unix.EPERM)
		// Kernels either refuse these names or store them escaped.
		for _, prefix := range []string{"trusted.overlay.", "user.overlay."} {
			_ = unix.Setxattr(mount.Target+"/a", prefix+"opaque", []byte("y"), 0)
			_ = unix.Setxattr(mount.Target+"/b", prefix+"redirect", []byte("/a"), 0)
		}
		f.requireChanges(mount, "")
	})
}

func TestRedirectLimit(t *testing.T) {
	forEachVariant(t, overlayVariants, func(f *fixture) {
		if limit, _ := os.ReadFile("/sys/module/overlay/parameters/redirect_max"); string(limit) != "256\n" {
			f.Skipf("redirect_max is %q, not the default", limit)
		}
		// With the leading slash, 255 bytes are the longest path that fits.
		parent := strings.Repeat("p", 253)
		mount := f.mount(f.createBase(fmt.Sprintf("mkdir -p %s; cd %[1]s; mkdir d dd; echo 1 >f; echo 2 >ff; echo 3 >dd/inner", parent)))
		rename := func(from, to string) error { return os.Rename(mount.Target+"/"+from, mount.Target+"/"+to) }
		require.NoError(f, errors.Join(rename(parent+"/d", "d"), rename(parent+"/f", "f")))
		require.ErrorIs(f, rename(parent+"/dd", "dd"), unix.EXDEV)
		require.ErrorIs(f, rename(parent+"/ff", "ff"), unix.EXDEV)
		require.NoError(f, rename(parent+"/dd", parent+"/renamed"), "a rename within a directory has no limit")
		f.runScript(mount.Target, "mv p*/* .; rmdir p*")
		require.NoError(f, tree.CompareListings(f.scan(mount.Target), f.readCapture(f.capture(mount))))
	})
}

func TestLayersAreSharedAndMerged(t *testing.T) {
	const counter = "snapws_overlay_image_entries_total"
	forEachVariant(t, []string{variantOverlay}, func(f *fixture) {
		f.segmentCount = 1
		base := f.createBase("mkdir d; cd d; echo 0 >1")
		for index := range 1999 {
			base.tree = base.tree.Apply([]manifest.Entry{{Path: fmt.Sprint("d/", index+2), Kind: manifest.File, Mode: 0o644}})
		}
		var mount testMount
		require.Equal(f, 2001, f.measureCounter(counter, func() { mount = f.mount(base) }))
		require.Zero(f, f.measureCounter(counter, func() { f.mount(base) }))
		f.runScript(mount.Target, "echo 1 >d/2; rm d/3")
		next := f.deriveBase(base, f.capture(mount))
		require.Equal(f, 3, f.measureCounter(counter, func() { f.mount(next) }))
		require.Zero(f, f.measureCounter(counter, func() { f.mount(next) }))

		// A layer serves only the views that hold all of its segments, and none after a segment's retirement.
		moved := f.deriveBase(nil, f.capture(mount))
		moved.workspaceID = base.workspaceID
		require.Equal(f, 2000, f.measureCounter(counter, func() { f.mount(moved) }))
		for segment := range moved.segments {
			f.backend.RetireSegment(segment)
		}
		require.Equal(f, 2000, f.measureCounter(counter, func() { f.mount(moved) }))

		// A mount's own work does not grow with the distance from the base, and merges keep the stack shallow.
		require.Less(f, f.measureCounter(counter, func() {
			for round := range 40 {
				var changes []manifest.Entry
				for index := range 100 {
					changes = append(changes, manifest.Entry{Path: fmt.Sprint("new", round, "-", index), Kind: manifest.File, Mode: 0o644})
				}
				moved = moved.applyChanges(changes)
				require.NoError(f, mount.Unmount(f.Context(), nil))
				mount = f.mount(moved)
			}
		}), 40*41/2*100, "that is the cost of one delta on a fixed base")
		require.Len(f, f.scan(mount.Target), 6000)
	})
}

func TestSmallDeltasNeedNoMerge(t *testing.T) {
	forEachVariant(t, []string{variantOverlay}, func(f *fixture) {
		base := f.createBase("for i in $(seq 200); do : >old$i; done")
		f.mount(base)
		for round := range 10 {
			base = base.applyChanges([]manifest.Entry{{Path: fmt.Sprint("old", round+1)}})
			mount := f.mount(base)
			require.Len(f, f.scan(mount.Target), 199-round)
			table, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(mount.Target))
			require.NoError(f, err)
			require.Regexp(f, `lowerdir=[^:,]+:[^:,]+,`, table[0].VFSOptions)
		}
	})
}

// The cache keeps only some of a workspace's manifests, and layers hold none.
func TestLayersOutliveTheirManifests(t *testing.T) {
	const counter = "snapws_overlay_image_entries_total"
	forEachVariant(t, []string{variantOverlay}, func(f *fixture) {
		base := f.createBase("for i in $(seq 200); do : >old$i; done")
		mount := f.mount(base)
		base.cachedTrees.Clear()
		require.Zero(f, f.measureCounter(counter, func() { f.mount(base) }), "an equal digest needs no manifest")
		for round := range 30 {
			previous := base
			base = base.applyChanges([]manifest.Entry{{Path: fmt.Sprint("new", round), Kind: manifest.File, Mode: 0o644}, {Path: fmt.Sprint("old", round+1)}})
			if base.cachedTrees.Clear(); round%7 != 6 {
				base.cachedTrees.Store(previous.tree.Digest(), previous.tree)
			}
			require.NoError(f, mount.Unmount(f.Context(), nil))
			mount = f.mount(base)
			listing := f.scan(mount.Target)
			require.Len(f, listing, 200)
			for entry := range base.tree.All() {
				require.Contains(f, listing, entry.Path)
			}
		}
	})
}

func TestDivergedForksKeepTheirOwnLayers(t *testing.T) {
	const counter = "snapws_overlay_image_entries_total"
	f := newFixture(t, variantOverlay)
	root := f.createBase("seq 1000 | xargs touch")
	f.mount(root)
	var forks [2]*testBase
	for index := range forks {
		changes := make([]manifest.Entry, 10)
		for number := range changes {
			changes[number] = manifest.Entry{Path: fmt.Sprint("fork", index, "-", number), Kind: manifest.File, Mode: 0o644}
		}
		forks[index] = root.applyChanges(changes)
		forks[index].forkID = id.New[id.Workspace]()
		require.Equal(t, 10, f.measureCounter(counter, func() { f.mount(forks[index]) }), "a fork shares its root's base")
	}
	for _, fork := range forks {
		require.Zero(t, f.measureCounter(counter, func() { require.Len(t, f.scan(f.mount(fork).Target), 1010) }))
	}
	f.backend.DropLayers(root.workspaceID)
	require.Equal(t, 1010, f.measureCounter(counter, func() { f.mount(forks[0]) }))
}
