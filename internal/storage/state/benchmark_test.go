package state_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/consensus/store"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

var benchmarkWorkspaces = flag.Int("workspaces", 10, "number of workspaces of 80,000 files in BenchmarkApply")

const (
	benchmarkFileCount = 80_000
	// entriesPerBatch is how many log entries share a Pebble batch, as they do under load.
	entriesPerBatch = 32
)

func getBenchmarkPath(file int) string {
	return fmt.Sprintf("src/module-%03d/package-%02d/file-%05d.go", file/800, file/20%40, file)
}

// newBenchmarkCluster returns a cluster on disk, with the database options of a storage node.
func newBenchmarkCluster(b *testing.B) *statetest.Cluster {
	databases, err := store.Open(store.Options{FS: vfs.Default, Directory: b.TempDir(), CacheBytes: 224 << 20, OnFailure: func(err error) { b.Error(err) }})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, databases.Close()) })
	c := statetest.New(b)
	c.DB = databases.State()
	var texts []string
	for file := range benchmarkFileCount {
		path := getBenchmarkPath(file)
		texts = append(texts, fmt.Sprintf("%s=%d", path, file))
		for directory := range manifest.Ancestors(path) {
			if directory != "" && file%20 == 0 {
				texts = append(texts, directory+"/")
			}
		}
	}
	slices.Sort(texts)
	c.Create("w0", slices.Compact(texts)...)
	for i := 1; i < *benchmarkWorkspaces; i++ {
		c.Accept(statetest.NewCommand(&pb.ForkWorkspace{Source: "w0", Name: fmt.Sprint("w", i), WorkspaceId: statetest.NewID()}))
	}
	return c
}

// BenchmarkApply commits one file of 1 KiB at a time: a uniformly chosen one, in a workspace of Zipf popularity.
func BenchmarkApply(b *testing.B) {
	c := newBenchmarkCluster(b)
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	zipf := rand.NewZipf(random, 1.01, 1, uint64(*benchmarkWorkspaces-1))
	var mounts []statetest.Mount
	for i := range *benchmarkWorkspaces {
		mounts = append(mounts, c.Open(fmt.Sprint("w", i), 0))
	}
	index, content := c.GetIndex(), make([]byte, 1024)
	b.Run("commit", func(b *testing.B) {
		entries := make([][]byte, b.N)
		for i := range entries {
			_, _ = source.Read(content)
			hash, mount := chunk.ComputeHash(content), &mounts[zipf.Uint64()]
			entry := manifest.Entry{Path: getBenchmarkPath(random.IntN(benchmarkFileCount)), Kind: manifest.File, Size: int64(len(content)), Chunks: []chunk.Hash{hash}}
			command := mount.NewCommit(&pb.Delta{
				Changes:      []*pb.Change{{Entry: entry.ToProto(), BaseGeneration: mount.Generation}},
				InlineChunks: []*pb.InlineChunk{{Hash: hash[:], Data: chunk.Encode(nil, content)}},
			})
			command.RequestId, command.Session = statetest.NewID(), statetest.Session
			mount.Generation++
			entries[i], _ = proto.Marshal(command)
		}
		b.ReportAllocs()
		b.ResetTimer()
		for group := range slices.Chunk(entries, entriesPerBatch) {
			batch := c.DB.NewIndexedBatch()
			for _, entry := range group {
				index++
				if result, err := c.Machine.Apply(batch, index, c.Membership, entry); err != nil || result.(*pb.Result).Error != nil {
					b.Fatal(result, err)
				}
			}
			require.NoError(b, batch.Commit(pebble.NoSync))
			require.NoError(b, batch.Close())
		}
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
		b.ReportMetric(float64(c.DB.Metrics().DiskSpaceUsage())/1e6, "MB-on-disk")
	})
	for name, from := range map[string]uint64{"full read": 0, "catch-up": max(mounts[0].Generation, 21) - 20, "old base": 1} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				request := &pb.ReadManifestRequest{WorkspaceId: mounts[0].WorkspaceID, FromGeneration: from}
				require.NoError(b, state.NewView(c.DB).ReadManifest(request, func(*pb.ManifestPage) error { return nil }))
			}
		})
	}
}

// BenchmarkLargeApply reports the time per row of renaming a directory of 80,000 files, and of forking it.
func BenchmarkLargeApply(b *testing.B) {
	c := newBenchmarkCluster(b)
	b.Run("rename", func(b *testing.B) {
		rowCount := 0
		for b.Loop() {
			b.StopTimer()
			mount := c.Open("w0", 0)
			entries, _, err := c.ReadChanges(mount.WorkspaceID, 0, mount.Generation)
			require.NoError(b, err)
			var deletions, additions []*pb.Change
			for _, entry := range entries {
				source := &pb.Source{Generation: mount.Generation, Path: []byte(entry.Path)}
				deletions = append(deletions, &pb.Change{Entry: &pb.Entry{Path: source.Path}})
				entry.Path = "z" + entry.Path
				additions = append(additions, &pb.Change{Entry: entry.ToProto(), Sources: []*pb.Source{source}})
			}
			commit, stageID := mount.NewCommit(nil), statetest.NewID()
			payload := commit.GetCommit().Payload
			b.StartTimer()
			for changes := range slices.Chunk(slices.Concat(deletions, additions), manifest.MaxBatchChanges) {
				c.Accept(statetest.NewCommand(&pb.StageDelta{
					StageId: stageID, BatchIndex: payload.BatchCount, MountId: mount.ID, WorkspaceId: mount.WorkspaceID, Delta: &pb.Delta{Changes: changes},
				}))
				payload.StageId, payload.BatchCount, rowCount = stageID, payload.BatchCount+1, rowCount+len(changes)
			}
			c.Accept(commit)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(rowCount), "ns/row")
	})
	b.Run("fork", func(b *testing.B) {
		var rowCount int64
		for b.Loop() {
			fork := &pb.ForkWorkspace{Source: "w1", Name: fmt.Sprintf("%x", statetest.NewID()), WorkspaceId: statetest.NewID()}
			rowCount += c.Accept(statetest.NewCommand(fork)).GetGeneration().GetEntryCount()
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(rowCount), "ns/row")
	})
}

// BenchmarkListWorkspaces reports the time for each of 100,000 workspaces.
func BenchmarkListWorkspaces(b *testing.B) {
	const workspaceCount = 100_000
	c := statetest.New(b)
	for index := range workspaceCount {
		c.Create(fmt.Sprint("tenant/", index))
	}
	require.NoError(b, c.DB.Flush())
	for b.Loop() {
		listedCount := 0
		for page := (&pb.ListWorkspacesResponse{More: true}); page.More; listedCount += len(page.Workspaces) {
			var err error
			page, err = c.GetView().ListWorkspaces(&pb.ListWorkspacesRequest{After: page.NextAfter})
			require.NoError(b, err)
		}
		require.Equal(b, workspaceCount, listedCount)
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*workspaceCount), "µs/workspace")
}
