//go:build integration

package purge

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/admin/backup"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/testcluster"
)

// findNodeWithoutShard returns the index of a storage node that holds no shard of the pack at objectPath, according to the backup in location.
func (f *fixture) findNodeWithoutShard(location, objectPath string) int {
	paths, err := filepath.Glob(filepath.Join(location, "state", "*"))
	require.NoError(f.t, err)
	decoder, err := zstd.NewReader(nil)
	require.NoError(f.t, err)
	defer decoder.Close()
	isHolder := map[uint64]bool{}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(f.t, err)
		data, err = decoder.DecodeAll(data, nil)
		require.NoError(f.t, err)
		page := &pb.StatePage{}
		require.NoError(f.t, proto.Unmarshal(data, page))
		for _, row := range page.GetRows() {
			record, _, err := state.InspectRow(row.GetKey(), row.GetValue())
			require.NoError(f.t, err)
			if hex.EncodeToString(record.GetId()) != filepath.Base(objectPath) {
				continue
			}
			for _, shard := range record.GetShards() {
				isHolder[shard.GetNodeId()] = true
			}
		}
	}
	require.NotEmpty(f.t, isHolder, objectPath)
	membership, err := identity.ReadMembership(f.Storage[0].IdentityDirectory)
	require.NoError(f.t, err)
	for _, member := range membership.GetMembers() {
		if !isHolder[member.Id] {
			return slices.IndexFunc(f.Storage, func(n *node) bool { return n.Name == member.Name })
		}
	}
	require.FailNow(f.t, "every storage node holds a shard")
	return -1
}

func TestBackupOmitsThePurgedChunksOfALostPack(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageFlags: []string{"--keep-replicas"}})
	location := t.TempDir()
	replaceBackup := func() string {
		output, exitCode := f.RunCLI(f.Executors[0], "backup", "create", location, "--keep=1", "--json", "--identity-dir", f.Storage[0].IdentityDirectory)
		require.Zero(t, exitCode, output)
		var summary backup.Summary
		require.NoError(t, json.Unmarshal([]byte(output), &summary))
		require.Empty(t, summary.LostPacks)
		return summary.Name
	}
	marker, content := f.newSecret()
	retained := f.newRandomText(1 << 20)
	f.Create("ws", "")
	f.commitFiles(f.Executors[0], "ws", "", map[string]string{"secret": content, "retained": retained, "secret-neighbor": "1"})
	f.commitFiles(f.Executors[0], "ws", "", map[string]string{"secret": ""})
	replaceBackup()
	objectPaths := newSearcher(t, marker).searchDirectory(location)[marker]
	requireFound(t, objectPaths, "packs/")
	index := f.findNodeWithoutShard(location, objectPaths[0])
	f.Storage[0], f.Storage[index] = f.Storage[index], f.Storage[0]
	f.stopSurvivor()
	f.DeclareLost()
	f.runPurge("purge", "ws", "--before=3")
	f.waitForRemaining(afterLoss, "purge", "ws", "--before=3")
	var name string
	for range 2 { // The second backup no longer finds the whole pack.
		name = replaceBackup()
		require.Empty(t, newSearcher(t, marker).searchDirectory(location))
		output, exitCode := f.RunCLI(f.Executors[0], "backup", "verify", location)
		require.Zero(t, exitCode, output)
	}
	restored := &fixture{Cluster: testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, BackupLocation: location, BackupName: name}), t: t}
	restored.requireFiles(restored.Executors[0], "ws", map[string]string{"retained": retained, "secret-neighbor": "1"})
}
