package gc_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// A churner rewrites random files of workspace "w".
type churner struct {
	*statetest.Cluster
	workspaceID id.Workspace
	source      *rand.ChaCha8
	texts       []string
	fileBytes   int
}

func newChurner(t *testing.T, retention time.Duration, fileCount, fileBytes int) *churner {
	c := &churner{Cluster: statetest.New(t), source: rand.NewChaCha8([32]byte{}), texts: make([]string, fileCount), fileBytes: fileBytes}
	c.Configure(retention, 24*time.Hour)
	for i := range c.texts {
		c.rewriteText(i)
	}
	c.workspaceID = id.Workspace(c.Create("w", c.texts...))
	return c
}

func (c *churner) rewriteText(index int) string {
	content := make([]byte, c.fileBytes*3/4)
	_, _ = c.source.Read(content)
	c.texts[index] = fmt.Sprintf("%05d=%s", index, base64.RawStdEncoding.EncodeToString(content))
	return c.texts[index]
}

func (c *churner) commitEdits(commitCount int) {
	random := rand.New(c.source)
	for range commitCount {
		c.Commit("w", statetest.NewDelta(c.rewriteText(random.IntN(len(c.texts)))))
	}
}

// measurePacks returns the number and size of the workspace's packs, and the size of the frames that hold its head.
func (c *churner) measurePacks() (packCount int, packBytes, headFrameBytes float64) {
	isInHead := map[chunk.Hash]bool{}
	require.NoError(c.T, c.GetView().MarkHead(c.T.Context(), c.workspaceID, func(hash chunk.Hash, _ bool) { isInHead[hash] = true }))
	packs, err := c.GetView().ListWorkspacePacks(c.workspaceID)
	require.NoError(c.T, err)
	for _, record := range packs {
		packBytes += float64(record.Size)
		index, err := c.LoadIndex(c.T.Context(), record)
		require.NoError(c.T, err)
		isRead := map[uint32]bool{}
		for position := range index.Len() {
			if location := index.GetLocation(position); isInHead[index.GetRef(position).Hash] && !isRead[location.FrameOffset] {
				isRead[location.FrameOffset] = true
				headFrameBytes += float64(location.FrameLength)
			}
		}
	}
	return len(packs), packBytes, headFrameBytes
}

func TestStorageLevelsOffUnderChurn(t *testing.T) {
	t.Parallel()
	c := newChurner(t, time.Second, 500, 2048)
	_, freshBytes, _ := c.measurePacks()
	var recordCounts []int
	var freedBytes int64
	for range 30 {
		c.commitEdits(50)
		c.Accept(statetest.NewCommand(&pb.RenewSession{ObservedIndex: c.GetIndex()}))
		c.Advance(state.RequestWindow)
		freedBytes += collectAll(c.Cluster)
		_, packBytes, _ := c.measurePacks()
		require.Less(t, packBytes, 1.25*freshBytes)
		recordCounts = append(recordCounts, len(c.ReadRecords()))
	}
	require.Less(t, slices.Max(recordCounts[15:]), slices.Max(recordCounts[:15])+20)
	require.InEpsilon(t, 3*freshBytes, freedBytes, 0.1)
	requireContent(c.Cluster, c.workspaceID.Bytes(), 0, c.texts...)
}

func TestRetainedHistoryDoesNotSlowAColdMount(t *testing.T) {
	t.Parallel()
	c := newChurner(t, 24*time.Hour, 2000, 8192)
	firstTexts := slices.Clone(c.texts)
	_, freshBytes, _ := c.measurePacks()
	for range 24 {
		c.commitEdits(100)
		collectAll(c.Cluster)
		packCount, _, headFrameBytes := c.measurePacks()
		require.LessOrEqual(t, packCount, 12)
		require.Less(t, headFrameBytes, 1.1*freshBytes+1<<20)
	}
	require.Zero(t, c.CountRecords()["i"])
	requireContent(c.Cluster, c.workspaceID.Bytes(), 0, c.texts...)
	requireContent(c.Cluster, c.workspaceID.Bytes(), 1, firstTexts...)
}

func TestSmallPacksMergeGeometrically(t *testing.T) {
	t.Parallel()
	c := statetest.New(t)
	workspaceID := id.Workspace(c.Create("w"))
	counter := &uploadCounter{Cluster: c}
	const fileCount = 256
	source := rand.NewChaCha8([32]byte{})
	for i := range fileCount {
		content := make([]byte, 1024)
		_, _ = source.Read(content)
		c.Commit("w", statetest.NewDelta(fmt.Sprintf("%03d=%s", i, content)))
		_, err := gc.New(1, c, counter, c).CollectWorkspace(t.Context(), workspaceID)
		require.NoError(t, err)
		require.LessOrEqual(t, c.CountRecords()["P"], 6)
	}
	require.Less(t, counter.chunkCount, 8*fileCount, "each chunk is copied O(log) times")
}

func TestCompressiblePacksAreNotCopiedAgain(t *testing.T) {
	t.Parallel()
	c := statetest.New(t)
	workspaceID := id.Workspace(c.Create("w"))
	for pack := range 2 {
		texts := make([]string, 140)
		for i := range texts {
			texts[i] = fmt.Sprintf("%d-%03d=%0*d", pack, i, chunk.MaxSize, pack*len(texts)+i)
		}
		c.Commit("w", c.MoveToPack(statetest.NewDelta(texts...)))
	}
	counter := &uploadCounter{Cluster: c}
	_, err := gc.New(1, c, counter, c).CollectWorkspace(t.Context(), workspaceID)
	require.NoError(t, err)
	require.Zero(t, counter.chunkCount)
}

type uploadCounter struct {
	*statetest.Cluster
	chunkCount int
}

func (u *uploadCounter) Upload(ctx context.Context, refs []chunk.Ref, read packclient.ReadFunc) ([]*pb.Pack, error) {
	u.chunkCount += len(refs)
	return u.Cluster.Upload(ctx, refs, read)
}

func TestSharedPacksAreCopiedOnlyToSaveSpace(t *testing.T) {
	c := newChurner(t, time.Second, 100, 2048)
	forkID, forkTexts, delta := statetest.NewID(), slices.Clone(c.texts), statetest.NewDelta(c.texts...)
	packs, err := c.GetView().ListWorkspacePacks(c.workspaceID)
	require.NoError(t, err)
	delta.InlineChunks, delta.Packs = nil, packs
	c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: "f", WorkspaceId: forkID, Payload: &pb.Payload{Delta: delta}}))
	deleteFiles := func(first, end int) {
		var deletions []string
		for i := first; i < end; i++ {
			deletions = append(deletions, fmt.Sprintf("-%05d", i))
		}
		c.Commit("w", statetest.NewDelta(deletions...))
		c.Advance(time.Minute)
		require.Zero(t, collectAll(c.Cluster))
	}
	deleteFiles(0, 40)
	require.Equal(t, 1, c.CountRecords()["P"])
	deleteFiles(40, 90)
	require.Equal(t, 2, c.CountRecords()["P"])
	requireContent(c.Cluster, c.workspaceID.Bytes(), 0, c.texts[90:]...)
	requireContent(c.Cluster, forkID, 0, forkTexts...)
}

// startCollector runs the collector of the node with this rank for the workspace. It returns a function
// that moves both the log clock and the test's fake time.
func startCollector(t *testing.T, c *churner, rank int) (advance func(time.Duration)) {
	nodeID := packclient.RankMembers(c.Membership.Members, c.workspaceID.Bytes())[rank].Id
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- gc.New(nodeID, c, c, c).Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-done)
	})
	return func(duration time.Duration) {
		c.Advance(duration)
		time.Sleep(5 * time.Second)
		synctest.Wait()
	}
}

func TestRunCollectsOnceAndThenIdles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChurner(t, time.Hour, 10, 100)
		advance := startCollector(t, c, 0)
		c.commitEdits(5)
		advance(time.Hour - time.Second)
		require.Equal(t, 6, c.CountRecords()["g"])
		advance(time.Hour/8 + time.Second)
		counts := c.CountRecords()
		require.Equal(t, []int{1, 10, 0, 0}, []int{counts["g"], counts["r"], counts["i"], counts["C"]})
		index := c.GetIndex()
		advance(100 * time.Hour)
		require.Equal(t, index+1, c.GetIndex(), "only the Tick was proposed")
	})
}

func TestRunCompactsWithoutWaitingForTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChurner(t, time.Hour, 10, 100)
		advance := startCollector(t, c, 0)
		firstTexts := slices.Clone(c.texts)
		c.commitEdits(1100)
		advance(0)
		counts := c.CountRecords()
		require.Equal(t, []int{1101, 0}, []int{counts["g"], counts["i"]})
		requireContent(c.Cluster, c.workspaceID.Bytes(), 1, firstTexts...)
		for generation := uint64(2); generation <= 1101; generation++ {
			_, err := c.ReadTexts(c.workspaceID.Bytes(), generation-1, generation)
			require.NoError(t, err)
		}
	})
}

func TestRunPacksInlineChunksByAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChurner(t, state.DefaultRetention, 2, state.MinAgedInlineBytes/4)
		collectAll(c.Cluster)
		advance := startCollector(t, c, 0)
		for range 2 {
			c.commitEdits(1)
			advance(2 * state.MaxInlineAge)
			require.Equal(t, 1, c.CountRecords()["i"], "a pack was written for less than MinAgedInlineBytes")
			c.commitEdits(7)
			advance(state.MaxInlineAge - time.Second)
			require.Equal(t, 8, c.CountRecords()["i"])
			advance(time.Second)
			require.Zero(t, c.CountRecords()["i"])
		}
		index := c.GetIndex()
		advance(2 * state.MaxInlineAge)
		require.Equal(t, index+1, c.GetIndex(), "only the Tick was proposed")
		require.Equal(t, 17, c.CountRecords()["g"])
		requireContent(c.Cluster, c.workspaceID.Bytes(), 0, c.texts...)
	})
}

func TestCollectVisitsOnlyWorkspacesWithWork(t *testing.T) {
	t.Parallel()
	c := statetest.New(t)
	c.Configure(time.Hour, 24*time.Hour)
	c.Create("w", "a=1")
	for index := range 20 {
		c.Fork("w", 1, fmt.Sprint("fork-", index))
	}
	requireVisited := func(expected ...string) {
		t.Helper()
		workspaces, err := c.GetView().ListCollectableWorkspaces(t.Context())
		require.NoError(t, err)
		var names []string
		for _, workspace := range workspaces {
			names = append(names, workspace.Name)
		}
		require.ElementsMatch(t, expected, names)
		index := c.GetIndex()
		if collectAll(c); len(expected) == 0 {
			require.Equal(t, index+1, c.GetIndex(), "only the Tick was proposed")
		}
	}
	requireVisited("w")
	require.Zero(t, c.CountRecords()["C"], "an unchanged fork is in the collection queue")
	c.Commit("fork-1", statetest.NewDelta("a=2"))
	c.Commit("fork-2", statetest.NewDelta("-a"))
	mount := c.Open("fork-2", 1)
	requireVisited("fork-1", "fork-2")
	requireVisited()
	c.Advance(time.Hour)
	requireVisited("fork-1")
	requireVisited()
	c.Close(mount)
	requireVisited("fork-2")
	requireVisited()
	require.Equal(t, 21, c.CountRecords()["g"])
}

func TestNextNodeTakesOverFromASilentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChurner(t, time.Second, 10, 100)
		advance := startCollector(t, c, 1)
		c.commitEdits(5)
		advance(time.Minute)
		require.Equal(t, 6, c.CountRecords()["g"])
		advance(time.Minute)
		require.Equal(t, 1, c.CountRecords()["g"])
	})
}
