package state_test

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/internal/storage/consensus/store"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

var (
	runWorkspaceCount = flag.Int("run-workspaces", 100_000, "number of workspaces in BenchmarkRuns")
	runPrefetches     = flag.Bool("run-prefetch", true, "prefetch in BenchmarkRuns")
	runStateDirectory = flag.String("run-state", "", "directory in which BenchmarkRuns creates its workspaces, or finds them")
)

const (
	runFileCount  = 2000
	runFamilySize = 100
	openRunCount  = 2000
	// runsPerBatch gives about 27 entries in a batch, as on a saturated leader.
	runsPerBatch = 10
	// These are the sizes on a storage node with 16 GB of memory.
	runCacheBytes, runRecordCacheBytes, runFlushBytes = 1 << 30, 64 << 20, 32 << 20
)

func getRunPath(file int) string {
	return fmt.Sprintf("source/package%02d/module_%06d.py", file%40, file)
}

func getRunWorkspaceID(index int) []byte {
	hash := chunk.ComputeHash(binary.AppendUvarint(nil, uint64(index)))
	return hash[:id.Size]
}

func createRunWorkspaces(c *statetest.Cluster) {
	texts := []string{"source/"}
	for file := range runFileCount {
		directory, _ := manifest.SplitPath(getRunPath(file))
		texts = append(texts, directory+"/", getRunPath(file)+"=x")
	}
	slices.Sort(texts)
	changes, random := statetest.NewDelta(slices.Compact(texts)...).Changes, rand.NewChaCha8([32]byte{})
	c.RaiseFormatVersion()
	for index := range *runWorkspaceCount {
		name, workspaceID := fmt.Sprint("scale/w", index), getRunWorkspaceID(index)
		if index%runFamilySize != 0 {
			c.Accept(statetest.NewCommand(&pb.ForkWorkspace{Source: fmt.Sprint("scale/w", index-index%runFamilySize), Name: name, WorkspaceId: workspaceID}))
			continue
		}
		payload := &pb.Payload{StageId: statetest.NewID()}
		for batch := range slices.Chunk(changes, manifest.MaxBatchChanges) {
			for _, change := range batch {
				_, _ = random.Read(change.Entry.Chunks) // Apply does not read packs.
			}
			delta := &pb.Delta{Changes: batch, Packs: []*pb.Pack{c.StorePack([][]byte{{1}})}}
			c.Accept(statetest.NewCommand(&pb.StageDelta{StageId: payload.StageId, BatchIndex: payload.BatchCount, WorkspaceId: workspaceID, Delta: delta}))
			payload.BatchCount++
		}
		c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: name, WorkspaceId: workspaceID, Payload: payload}))
	}
}

// A runGenerator encodes the log entries of the runs of bench scale.
type runGenerator struct {
	source            *rand.ChaCha8
	cumulativeWeights []float64
	writtenCounts     map[int]int
	openRuns          []generatedRun
}

type generatedRun struct {
	session        string
	workspaceIndex int
	mountID        []byte
}

// appendRun appends the mount of a new run, and the end of the oldest.
func (g *runGenerator) appendRun(entries [][]byte) [][]byte {
	random := rand.New(g.source)
	add := func(session string, command *pb.Command) {
		command.RequestId, command.Session = statetest.NewID(), session
		encoded, _ := proto.Marshal(command)
		entries = append(entries, encoded)
	}
	index, _ := slices.BinarySearch(g.cumulativeWeights, random.Float64()*g.cumulativeWeights[len(g.cumulativeWeights)-1])
	run := generatedRun{fmt.Sprint("executor-", random.IntN(1000)), index, statetest.NewID()}
	add(run.session, statetest.NewCommand(&pb.OpenMount{MountId: run.mountID, Workspace: fmt.Sprint("scale/w", index)}))
	if g.openRuns = append(g.openRuns, run); len(g.openRuns) <= openRunCount {
		return entries
	}
	run, g.openRuns = g.openRuns[0], g.openRuns[1:]
	if delta := (&pb.Delta{}); random.Float64() < 0.7 {
		for range 1 + random.IntN(5) {
			content := make([]byte, 1024)
			_, _ = g.source.Read(content)
			hash := chunk.ComputeHash(content)
			g.writtenCounts[run.workspaceIndex]++
			entry := manifest.Entry{Path: getRunPath(g.writtenCounts[run.workspaceIndex] % runFileCount), Kind: manifest.File, Size: 1024, Chunks: []chunk.Hash{hash}}
			delta.Changes = append(delta.Changes, &pb.Change{Entry: entry.ToProto()})
			delta.InlineChunks = append(delta.InlineChunks, &pb.InlineChunk{Hash: hash[:], Data: chunk.EncodeIfCompressible(nil, content)})
		}
		slices.SortFunc(delta.Changes, func(a, b *pb.Change) int { return slices.Compare(a.Entry.Path, b.Entry.Path) })
		add(run.session, statetest.NewCommand(&pb.Commit{
			MountId: run.mountID, WorkspaceId: getRunWorkspaceID(run.workspaceIndex), Payload: &pb.Payload{Delta: delta}, Author: run.session,
		}))
	}
	add(run.session, statetest.NewCommand(&pb.CloseMounts{MountIds: [][]byte{run.mountID}}))
	return entries
}

func getCPUTime(who int) time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(who, &usage) // It fails only for an invalid who.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRuns reports the CPU time of a run in the serial apply loop, and in the whole process with Pebble's flushes and compactions.
func BenchmarkRuns(b *testing.B) {
	openStore := func(directory string) *store.Store {
		databases, err := store.Open(store.Options{
			FS: vfs.Default, Directory: directory, CacheBytes: runCacheBytes, IsShortLived: state.IsShortLived, OnFailure: func(err error) { b.Error(err) },
		})
		require.NoError(b, err)
		return databases
	}
	template, directory, c := cmp.Or(*runStateDirectory, b.TempDir()), b.TempDir(), statetest.New(b)
	if files, _ := os.ReadDir(template); len(files) == 0 {
		databases := openStore(template)
		c.DB = databases.State()
		c.Restart()
		createRunWorkspaces(c)
		c.Log = nil
		require.NoError(b, c.DB.Compact(b.Context(), []byte("a"), []byte("z"), true))
		require.NoError(b, databases.Close())
	}
	require.NoError(b, os.CopyFS(directory, os.DirFS(template)))
	databases := openStore(directory)
	defer databases.Close()
	c.DB, c.Machine = databases.State(), state.NewMachineWithCache(runRecordCacheBytes)
	g, weightSum := &runGenerator{source: rand.NewChaCha8([32]byte{}), writtenCounts: map[int]int{}}, 0.0
	for index := range *runWorkspaceCount {
		weightSum += 1 / float64(index+1)
		g.cumulativeWeights = append(g.cumulativeWeights, weightSum)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var applyTime time.Duration
	var entries [][]byte
	global, err := c.GetView().GetGlobal()
	require.NoError(b, err)
	index, startTime, startBytes, unflushedBytes := global.Index, getCPUTime(unix.RUSAGE_SELF), c.DB.Metrics().DiskSpaceUsage(), 0
	b.ReportAllocs()
	for runIndex := 0; b.Loop(); runIndex++ {
		if entries = g.appendRun(entries); runIndex%runsPerBatch != 0 {
			continue
		}
		applyTime -= getCPUTime(unix.RUSAGE_THREAD)
		batch, stopPrefetch := c.DB.NewIndexedBatch(), func() {}
		if *runPrefetches {
			stopPrefetch = c.Machine.Prefetch(c.DB, index+1, entries)
		}
		for _, entry := range entries {
			index, unflushedBytes = index+1, unflushedBytes+max(len(entry), 1024)
			if result, err := c.Machine.Apply(batch, index, c.Membership, entry); err != nil || result.(*pb.Result).Error != nil {
				b.Fatal(result, err)
			}
		}
		stopPrefetch()
		require.NoError(b, databases.CommitState(batch, &pb.AppliedState{Version: replica.FormatVersion}))
		require.NoError(b, batch.Close())
		if applyTime, entries = applyTime+getCPUTime(unix.RUSAGE_THREAD), entries[:0]; unflushedBytes >= runFlushBytes {
			_, err := c.DB.AsyncFlush()
			require.NoError(b, err)
			unflushedBytes = 0
		}
	}
	metrics := c.DB.Metrics()
	b.ReportMetric(float64(applyTime.Microseconds())/float64(b.N), "apply-µs/op")
	b.ReportMetric(float64((getCPUTime(unix.RUSAGE_SELF)-startTime).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(metrics.Total().TableBytesFlushed+metrics.Total().TableBytesCompacted)/float64(b.N), "written-B/op")
	b.ReportMetric(float64(metrics.DiskSpaceUsage()-startBytes)/float64(b.N), "stored-B/op")
	b.ReportMetric(float64(metrics.BlockCache.Misses)/float64(b.N), "misses/op")
}
