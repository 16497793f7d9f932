//go:build integration

package upgrade

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/admin/backup"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/testcluster"
)

// listInvalidPack creates an empty workspace that lists a pack with a chunk count of 0.
func (f *fixture) listInvalidPack() {
	self, err := identity.Load(f.Executors[0].IdentityDirectory)
	require.NoError(f.t, err)
	httpClient := transport.NewClient(self, identity.Storage)
	defer httpClient.CloseIdleConnections()
	storage, err := storageclient.New(self, httpClient)
	require.NoError(f.t, err)
	content := []byte("unused")
	records, err := packclient.New(httpClient, storage, self.Zone).Upload(f.t.Context(),
		[]chunk.Ref{{Hash: chunk.ComputeHash(content), Size: len(content)}}, func(int, []byte) ([]byte, error) { return content, nil })
	require.NoError(f.t, err)
	records[0].ChunkCount = 0
	creation := &pb.CreateWorkspace{Name: "invalid", WorkspaceId: id.New[id.Workspace]().Bytes(), Payload: &pb.Payload{Delta: &pb.Delta{Packs: records}}}
	p := newProposer(f.t, f.Executors[0])
	p.proposeOnce(p.newCommand(creation))
}

// On two nodes the release codes a pack as 2+0, which it cannot read. It also accepts an executor's invalid record.
func TestPacksThatTheReleaseCannotReadBlockNothingAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{
		Binary: testcluster.BuildCommit(t, version1Commit), StorageCount: 2, ExecutorCount: 1, Backend: testcluster.Copy, StorageFlags: []string{"--seal-age=1s"},
	})
	f := &fixture{Cluster: cluster, t: t}
	source, executor := f.NewDirectory(), f.Executors[0]
	require.NoError(t, tree.Generate(filepath.Join(source, "directory"), tree.NewSpec(1, 20, 3_000_000)))
	f.runRelease(executor, 0, "create", "ws", "--from", source)
	testcluster.WaitUntil(t, "the release refuses its own record", func() bool {
		_, exitCode := f.RunCLI(executor, "verify", "ws")
		splitShards, _ := filepath.Glob(filepath.Join(f.Directory, "storage-*", "*", "packs", "*.1")) // The pattern is valid.
		return exitCode == 1 && len(splitShards) > 0
	})
	f.listInvalidPack()

	executor.Wipe()
	f.UpgradeStopped()
	checkContent := func(cluster *testcluster.Cluster) {
		require.NoError(t, tree.Compare(source, cluster.Mount(cluster.Executors[0], "ws", client.MountOptions{}).Path))
		problems, err := cluster.Executors[0].Client.Verify(t.Context(), "ws")
		require.NoError(t, err)
		require.Empty(t, problems)
	}
	checkContent(cluster)
	for _, n := range f.Storage {
		_, err := os.Stat(filepath.Join(n.DataDirectory, "owner"))
		require.NoError(t, err)
	}

	location := t.TempDir()
	var summary backup.Summary
	output, exitCode := f.RunCLI(executor, "backup", "create", location, "--json", "--identity-dir", f.Storage[0].IdentityDirectory)
	require.Zero(t, exitCode, output)
	require.NoError(t, json.Unmarshal([]byte(output), &summary))
	testcluster.RunTool(t, f.Binary, "backup", "verify", location)
	checkContent(testcluster.Start(t, testcluster.Config{StorageCount: 2, ExecutorCount: 1, BackupLocation: location, BackupName: summary.Name}))

	process, err := f.Dev.CreateJoiningNode()
	require.NoError(t, err)
	joiner := f.AddNode(process)
	f.startBinary(joiner, f.Binary)
	testcluster.RunTool(t, f.Binary, "cluster", "add", "--identity-dir", joiner.IdentityDirectory, "--timeout", testcluster.WaitTimeout.String())
	testcluster.WaitUntil(t, "collection drops the invalid pack", func() bool {
		_, err := executor.Client.Collect(t.Context(), "")
		problems, verifyErr := executor.Client.Verify(t.Context(), "")
		return err == nil && verifyErr == nil && len(problems) == 0
	})
	f.Storage[0].Wipe()
	executor.Wipe()
	f.StartAll()
	checkContent(cluster)
}
