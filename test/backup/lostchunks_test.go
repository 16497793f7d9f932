package backup_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// lostFileBytes is too much for a put to send inline, and for a lazy mount to fetch before it returns.
const lostFileBytes = 4 << 20

// restoreSalvagedBackup starts a cluster in which the file "1" of the workspace "ws" is lost.
func restoreSalvagedBackup(t *testing.T, storageFlags ...string) (_ *testcluster.Cluster, lostContent []byte) {
	source, contents := startWithDamagedPack(t, lostFileBytes, storageFlags...)
	location := t.TempDir()
	output, exitCode := source.RunCLI(source.Executors[0], "backup", "create", location, "--identity-dir", source.Storage[0].IdentityDirectory)
	require.Equal(t, 1, exitCode, output)
	return testcluster.Start(t, testcluster.Config{
		StorageCount: 1, ExecutorCount: 2, StorageFlags: storageFlags, BackupLocation: location, BackupName: listBackups(t, source, location)[0],
	}), contents[1]
}

// startWithLostPack starts a cluster in which declare-lost has lost the file "1" of the workspace "ws". Only the first executor's cache has it.
func startWithLostPack(t *testing.T, backend string) (_ *testcluster.Cluster, lostContent []byte) {
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 2, Backend: backend})
	source, content := cluster.NewDirectory(), make([]byte, lostFileBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(filepath.Join(source, "1"), content, 0o644))
	cluster.Create("ws", source)
	cluster.Mount(cluster.Executors[0], "ws", client.MountOptions{})
	_, err := cluster.Executors[0].Client.Collect(t.Context(), "") // The pack is then coded, so one node cannot rebuild it.
	require.NoError(t, err)
	cluster.Storage[0].Restart() // It has caught up.
	cluster.DeclareLost()
	return cluster, content
}

// lostFileFixture has a workspace "ws" whose file "1" is lost.
type lostFileFixture struct {
	*testcluster.Cluster
	t       *testing.T
	content []byte
}

func (f lostFileFixture) putContent(workspace, path string) {
	_, err := f.Executors[0].Client.Put(f.t.Context(), workspace, path, bytes.NewReader(f.content),
		testcluster.GetPutOptions(f.t, f.Executors[0].Client, workspace, 1))
	require.NoError(f.t, err)
}

// mountAndWrite writes the content to path in a new mount, with the modification time of the lost file.
func (f lostFileFixture) mountAndWrite(path string, generation uint64) (directory string) {
	directory = f.Mount(f.Executors[0], "ws", client.MountOptions{Lazy: true, Generation: generation}).Path
	lost, statErr := os.Stat(filepath.Join(directory, "1"))
	temporaryPath := filepath.Join(directory, "temporary")
	require.NoError(f.t, os.WriteFile(temporaryPath, f.content, 0o644))
	if statErr == nil {
		require.NoError(f.t, os.Chtimes(temporaryPath, lost.ModTime(), lost.ModTime()))
	}
	require.NoError(f.t, os.Rename(temporaryPath, filepath.Join(directory, path)))
	return directory
}

// mountBehindLostFile returns a mount that has created "1", which its base lacks and the head has.
func (f lostFileFixture) mountBehindLostFile() (directory string) {
	f.runCommand("put", "ws", "1", "--delete", "--base-generation=1",
		"--generation-id", testcluster.GetGenerationID(f.t, f.Executors[0].Client, "ws", 1))
	directory = f.mountAndWrite("1", 2)
	_, err := f.Executors[0].Client.Restore(f.t.Context(), "ws", 1, client.RestoreOptions{})
	require.NoError(f.t, err)
	return directory
}

func (f lostFileFixture) commitRename() {
	directory := f.Mount(f.Executors[0], "ws", client.MountOptions{Lazy: true}).Path
	require.NoError(f.t, os.Rename(filepath.Join(directory, "1"), filepath.Join(directory, "renamed")))
	f.runCommand("commit", directory)
}

func (f lostFileFixture) runCommand(arguments ...string) {
	output, exitCode := f.RunCLI(f.Executors[0], arguments...)
	require.Zero(f.t, exitCode, output)
}

func (f lostFileFixture) listProblems(workspace string) []string {
	problems, err := f.Executors[1].Client.Verify(f.t.Context(), workspace)
	require.NoError(f.t, err)
	return problems
}

func (f lostFileFixture) requireContent(path string) {
	actual, err := os.ReadFile(path)
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(f.content, actual), "the content of %s differs", path)
}

// requireReadable reads path through the second executor, after a collection and without the writer's cache.
func (f lostFileFixture) requireReadable(workspace, path string) {
	f.runCommand("gc")
	f.Executors[0].Stop()
	outputPath := f.NewPath()
	output, exitCode := f.RunCLI(f.Executors[1], "cat", workspace, path, "--output", outputPath)
	require.Zero(f.t, exitCode, output)
	f.requireContent(outputPath)
}

func TestWriteOfLostContentIsReadable(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, loss, backend string
		run                 func(lostFileFixture)
	}{
		{"put to a new path", "restore", "", func(f lostFileFixture) {
			f.putContent("ws", "copy")
			testcluster.WaitUntil(f.t, "collection has dropped the lost part", func() bool {
				f.runCommand("gc")
				return len(createBackup(f.t, f.Cluster, f.t.TempDir()).LostPacks) == 0
			})
			f.requireReadable("ws", "copy")
			require.Empty(f.t, f.listProblems("ws"))
		}},
		{"put to a new path", "declare-lost", "", func(f lostFileFixture) {
			f.putContent("ws", "copy")
			f.requireReadable("ws", "copy")
		}},
		{"put to the same path", "declare-lost", "", func(f lostFileFixture) {
			f.putContent("ws", "1")
			testcluster.WaitUntil(f.t, "collection has dropped the lost pack", func() bool {
				f.runCommand("gc")
				return len(f.listProblems("ws")) == 0
			})
			f.requireReadable("ws", "1")
		}},
		{"put to the same path in a fork", "restore", "", func(f lostFileFixture) {
			_, err := f.Executors[0].Client.Fork(f.t.Context(), "ws", "fork", client.ForkOptions{})
			require.NoError(f.t, err)
			_, err = f.Executors[0].Client.Put(f.t.Context(), "fork", "1", bytes.NewReader(f.content),
				testcluster.GetPutOptions(f.t, f.Executors[0].Client, "fork", 1))
			require.NoError(f.t, err)
			f.requireReadable("fork", "1")
		}},
		{"fork of a repaired fork", "restore", "", func(f lostFileFixture) {
			f.runCommand("fork", "ws", "parent")
			f.putContent("parent", "1")
			f.runCommand("fork", "parent", "child")
			f.requireReadable("child", "1")
		}},
		{"import of an identical source", "declare-lost", "", func(f lostFileFixture) {
			parent := f.NewDirectory()
			require.NoError(f.t, os.Mkdir(filepath.Join(parent, "ws"), 0o755))
			require.NoError(f.t, os.WriteFile(filepath.Join(parent, "ws", "1"), f.content, 0o644))
			f.runCommand("import", parent)
			f.requireReadable("ws", "1")
		}},
		{"put with an appended byte", "restore", "", func(f lostFileFixture) {
			f.content = append(f.content, 1)
			f.putContent("ws", "1")
			f.requireReadable("ws", "1")
		}},
		{"commit of a new path", "declare-lost", testcluster.Overlay, func(f lostFileFixture) {
			f.runCommand("commit", f.mountAndWrite("copy", 1))
			f.requireReadable("ws", "copy")
		}},
		{"commit of a new path in a copy", "declare-lost", testcluster.Copy, func(f lostFileFixture) {
			f.runCommand("commit", f.mountAndWrite("copy", 1))
			f.requireReadable("ws", "copy")
		}},
		{"rename of a cached file", "declare-lost", testcluster.Overlay, func(f lostFileFixture) {
			f.commitRename()
			f.requireReadable("ws", "renamed")
		}},
		{"commit of an identical file", "restore", testcluster.Overlay, func(f lostFileFixture) {
			f.runCommand("commit", f.mountAndWrite("1", 1))
			f.requireReadable("ws", "1")
		}},
		{"merge with a lost file of the head", "restore", "", func(f lostFileFixture) {
			output, exitCode := f.RunCLI(f.Executors[0], "commit", f.mountBehindLostFile(), "--merge=text", "--json")
			require.Equal(f.t, 3, exitCode, output)
			require.Contains(f.t, output, "the file is binary") // The merge has read the head's side.
			f.requireReadable("ws", "1")
		}},
		{"rebase onto a lost file", "restore", testcluster.Overlay, func(f lostFileFixture) {
			directory := f.mountBehindLostFile()
			f.runCommand("rebase", directory, "--ours", "1")
			f.runCommand("commit", directory)
			f.requireReadable("ws", "1")
		}},
		{"commit to a fork", "restore", testcluster.Overlay, func(f lostFileFixture) {
			f.runCommand("commit", f.mountAndWrite("1", 1), "--to-fork", "fork")
			f.requireReadable("fork", "1")
		}},
		{"checkpoint", "restore", testcluster.Overlay, func(f lostFileFixture) {
			result, err := f.Executors[0].Client.Checkpoint(f.t.Context(), f.mountAndWrite("copy", 1), client.CheckpointOptions{})
			require.NoError(f.t, err)
			f.Executors[0].Stop()
			resumed := f.Mount(f.Executors[1], "ws", client.MountOptions{Lazy: true, Checkpoint: result.ID})
			f.requireContent(filepath.Join(resumed.Path, "copy"))
		}},
		{"put after a rename of the lost file", "restore", testcluster.Overlay, func(f lostFileFixture) {
			f.commitRename()
			f.putContent("ws", "copy")
			f.requireReadable("ws", "renamed")
		}},
	} {
		t.Run(test.loss+"/"+test.name, func(t *testing.T) {
			t.Parallel()
			if test.backend == testcluster.Overlay {
				testcluster.RequirePrivilege(t)
			}
			fixture := lostFileFixture{t: t}
			if test.loss == "restore" {
				fixture.Cluster, fixture.content = restoreSalvagedBackup(t)
			} else {
				fixture.Cluster, fixture.content = startWithLostPack(t, test.backend)
			}
			require.NotEmpty(t, fixture.listProblems("ws"))
			test.run(fixture)
		})
	}
}
