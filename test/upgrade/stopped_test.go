//go:build integration

package upgrade

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestStoppedDataOfEachReleaseOpens(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"c0bf5ff", version1Commit, version2Commit, releaseCommit, format.PreviousRelease} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			f := &fixture{Cluster: testcluster.Init(t, testcluster.Config{Binary: testcluster.BuildCommit(t, commit), ExecutorCount: 2}), t: t}
			for _, n := range f.ListNodes() {
				removeMembersVersion(t, n)
			}
			f.StartAll()
			writer, reader, source, directory := f.Executors[0], f.Executors[1], f.NewDirectory(), f.NewPath()
			require.NoError(t, tree.Generate(filepath.Join(source, "directory"), tree.NewSpec(1, 200, 6_000_000)))
			f.runRelease(writer, 0, "create", "ws", "--from", source)
			f.runRelease(writer, 0, "fork", "ws", "deleted")
			f.runRelease(writer, 0, "delete", "deleted")
			f.runRelease(writer, 0, "mount", "ws", directory)
			require.NoError(t, os.WriteFile(filepath.Join(directory, "committed"), []byte("1"), 0o644))
			f.runRelease(writer, 0, "commit", directory)
			committed := f.scanTree(directory)
			require.NoError(t, os.WriteFile(filepath.Join(directory, "uncommitted"), []byte("2"), 0o644))
			uncommitted := f.scanTree(directory)
			location := f.NewPath()
			backupName := f.createBackup(f.Binary, location)

			f.UpgradeStopped()
			f.waitForNewestFormatVersion()
			f.runRelease(writer, 0, "commit", directory)
			f.runRelease(writer, 0, "undelete", "deleted")
			for index, expected := range []tree.Listing{f.scanTree(source), committed, uncommitted} {
				mount := f.Mount(reader, "ws", client.MountOptions{Generation: uint64(index + 1)})
				require.NoError(t, tree.CompareListings(expected, f.scanTree(mount.Path)))
			}
			require.NoError(t, tree.Compare(source, f.Mount(reader, "deleted", client.MountOptions{}).Path))
			f.runRelease(reader, 0, "verify")
			f.waitForEqualStates()

			restored := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, BackupLocation: location, BackupName: backupName})
			require.NoError(t, tree.CompareListings(committed, f.scanTree(restored.Mount(restored.Executors[0], "ws", client.MountOptions{}).Path)))
		})
	}
}

// removeMembersVersion gives members.json the form of the first releases, since c0bf5ff refuses unknown fields.
func removeMembersVersion(t *testing.T, n *node) {
	path := filepath.Join(n.IdentityDirectory, "members.json")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(data, &fields))
	delete(fields, "format_version")
	data, err = json.Marshal(fields)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, data, 0o600))
}
