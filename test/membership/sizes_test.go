//go:build integration

package membership

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/admin/backup"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/test/testcluster"
)

const maxClusterSize = 9

// createContent creates a workspace with one pack that is large enough to be erasure coded.
func (f *fixture) createContent(workspace string, seed uint64) {
	source := f.NewDirectory()
	require.NoError(f.t, os.WriteFile(filepath.Join(source, "file"), generateBytes(seed), 0o644))
	f.Create(workspace, source)
}

func generateBytes(seed uint64) []byte {
	data := make([]byte, 300_000)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data) // It never fails.
	return data
}

// checkContent compares a mount of workspace with what createContent stored.
func (f *fixture) checkContent(workspace string, seed uint64) {
	f.t.Helper()
	actual, err := os.ReadFile(filepath.Join(f.Mount(f.Executors[0], workspace, client.MountOptions{}).Path, "file"))
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(generateBytes(seed), actual), workspace)
}

// checkReadable has storage read and hash every chunk of every workspace, and reread every shard.
func (f *fixture) checkReadable() {
	f.t.Helper()
	problems, err := f.Executors[0].Client.Verify(f.t.Context(), "")
	require.NoError(f.t, err)
	require.Empty(f.t, problems)
}

// countShardsByLayout counts all replicas of a pack as one shard.
func countShardsByLayout(members []*node) map[string]int {
	counts, isCounted := map[string]int{}, map[string]bool{}
	for _, member := range members {
		matches, _ := filepath.Glob(filepath.Join(member.DataDirectory, packstore.DirectoryName, "*.[0-9]")) // The pattern is valid.
		for _, path := range matches {
			if name := filepath.Base(path); !isCounted[name] {
				isCounted[name] = true
				counts[strings.TrimSuffix(name, filepath.Ext(name))]++
			}
		}
	}
	return counts
}

// sealPacks waits until each of packCount packs has a shard on each member or, without parity, one replica.
func (f *fixture) sealPacks(members []*node, packCount int) {
	f.t.Helper()
	shardCount := len(members)
	if shardCount < 3 {
		shardCount = 1
	}
	testcluster.WaitUntil(f.t, fmt.Sprintf("%d packs are sealed on %d nodes", packCount, len(members)), func() bool {
		_, err := f.Executors[0].Client.Collect(f.t.Context(), "")
		shardCounts := slices.Collect(maps.Values(countShardsByLayout(members)))
		return err == nil && len(slices.DeleteFunc(shardCounts, func(count int) bool { return count != shardCount })) >= packCount
	})
}

func (f *fixture) checkBackupRestores(administrator *node, location string, storageCount, workspaceCount int) {
	var summary backup.Summary
	output := testcluster.RunTool(f.t, f.Binary, "backup", "create", location, "--json", "--keep=1", "--identity-dir", administrator.IdentityDirectory)
	require.NoError(f.t, json.Unmarshal([]byte(output), &summary))
	require.Empty(f.t, summary.LostPacks)
	f.t.Run(fmt.Sprint("restore into ", storageCount), func(t *testing.T) {
		restored := &fixture{testcluster.Start(t, testcluster.Config{
			StorageCount: storageCount, ExecutorCount: 1, Backend: testcluster.Copy, BackupLocation: location, BackupName: summary.Name,
		}), t}
		restored.checkReadable()
		for seed := range workspaceCount {
			restored.checkContent(fmt.Sprint("ws", seed), uint64(seed))
		}
	})
}

// Every step between neighboring sizes is taken in both directions. The zone rule lets only a cluster in one zone shrink to one node.
func TestEveryClusterSizeSealsRepairsAndRestores(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string][]int{"growing": {1, 2, 3, 4, 5, 6, 7, 8, 9}, "shrinking": {9, 8, 7, 6, 5, 4, 3, 2}, "one zone": {1, 2, 1}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, testcluster.Config{StorageCount: sizes[0], ExecutorCount: 1})
			members, location := slices.Clone(f.Storage), t.TempDir()
			if name == "one zone" { // The next free name is then that of a node in the first zone.
				require.NoError(t, errors.Join(os.Mkdir(filepath.Join(f.Directory, "storage-1"), 0o755), os.Mkdir(filepath.Join(f.Directory, "storage-2"), 0o755)))
			}
			for step, size := range sizes {
				if size > len(members) {
					joiner, _ := f.addNode()
					members = append(members, joiner)
				} else if size < len(members) {
					f.changeMembership(members[0], "remove", members[size].Name)
					members[size].Wipe()
					members = members[:size]
				}
				f.createContent(fmt.Sprint("ws", step), uint64(step))
				f.sealPacks(members, step+1)
				if last := members[len(members)-1]; len(members) >= 3 {
					last.Wipe()
					last.Restart()
				}
				f.checkReadable()
				f.checkBackupRestores(members[0], location, maxClusterSize+1-len(members), step+1)
			}
		})
	}
}
