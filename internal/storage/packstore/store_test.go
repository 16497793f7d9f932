package packstore_test

import (
	"context"
	"errors"
	"io"
	"math/bits"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

func countFiles(cluster *packtest.Cluster) (fileCount int, byteCount int64) {
	for _, node := range cluster.Nodes {
		for _, size := range node.Disk.ListFiles() {
			fileCount, byteCount = fileCount+1, byteCount+size
		}
	}
	return fileCount, byteCount
}

// checkShards has every holder reread its shards.
func checkShards(ctx context.Context, cluster *packtest.Cluster) (err error) {
	for _, record := range cluster.ListPacks() {
		for position, holder := range cluster.ListHolders(record) {
			_, checkErr := holder.Client.GetService(holder.GetMember()).CheckShard(ctx, &pb.CheckShardRequest{Pack: record, Index: record.Shards[position].GetIndex()})
			err = errors.Join(err, checkErr)
		}
	}
	return err
}

func waitUntil(t *testing.T, isDone func() bool) {
	t.Helper()
	require.Eventually(t, isDone, time.Minute, 10*time.Millisecond)
}

func TestSweepDeletesOnlyOrphansThatCannotBeCommitted(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	kept := cluster.CreateWorkspace(packtest.GenerateContent(1, 1000))
	slow, abandoned := packtest.GenerateContent(2, 1000), packtest.GenerateContent(3, 1000)
	slowRecords, err := slow.Upload(t.Context(), cluster.Client)
	require.NoError(t, err)
	abandonedRecords, err := abandoned.Upload(t.Context(), cluster.Client)
	require.NoError(t, err)

	cluster.AdvanceClock(state.UploadGrace)
	cluster.Maintain()
	require.Len(t, cluster.Nodes[0].Disk.ListFiles(), 3)
	committed, err := cluster.Publish(slow, 0, slowRecords)
	require.NoError(t, err, "the receipt is exactly at the horizon")

	cluster.AdvanceClock(time.Nanosecond)
	cluster.Maintain()
	require.Len(t, cluster.Nodes[0].Disk.ListFiles(), 2)
	hashes := []chunk.Hash{abandoned.Refs[0].Hash}
	require.NoError(t, cluster.Nodes[0].Store.CheckPacksContain(t.Context(), abandonedRecords, hashes), "apply must get to record the refusal")
	_, err = cluster.Publish(abandoned, 0, abandonedRecords)
	require.Equal(t, apierror.UploadExpired, apierror.From(err).Code)
	require.NoError(t, errors.Join(kept.Read(t.Context(), cluster.Client), committed.Read(t.Context(), cluster.Client)))
}

func TestRestartKeepsOrphansForAnotherGracePeriod(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	cluster.AdvanceClock(time.Hour)
	content, node := packtest.GenerateContent(1, 1000), cluster.Nodes[0]
	records, err := content.Upload(t.Context(), cluster.Client)
	require.NoError(t, err)
	node.Boot(node.Disk.CloneSynced())
	cluster.Maintain()
	require.Len(t, node.Disk.ListFiles(), 1)
	_, err = cluster.Publish(content, 0, records)
	require.Equal(t, apierror.UploadExpired, apierror.From(err).Code, "the receipt names an earlier boot")
	cluster.AdvanceClock(state.UploadGrace + 1)
	cluster.Maintain()
	require.Empty(t, node.Disk.ListFiles())
}

func TestCheckPacksContain(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	content := packtest.GenerateContent(1, 1<<20)
	records, err := content.Upload(t.Context(), cluster.Client)
	require.NoError(t, err)
	var hashes []chunk.Hash
	for _, ref := range content.Refs {
		hashes = append(hashes, ref.Hash)
	}
	store := cluster.Nodes[0].Store
	require.NoError(t, store.CheckPacksContain(t.Context(), records, hashes))
	require.Equal(t, apierror.InvalidArgument, apierror.From(store.CheckPacksContain(t.Context(), records, append(hashes, chunk.Hash{1}))).Code)

	records[0].Id, records[0].LayoutId = id.New[id.Pack]().Bytes(), id.New[id.Layout]().Bytes()
	require.Equal(t, apierror.Unavailable, apierror.From(store.CheckPacksContain(t.Context(), records, hashes)).Code)
}

func TestWipedOldAndDamagedDisksAreRepaired(t *testing.T) {
	for _, keepReplicas := range []bool{true, false} {
		cluster := packtest.Start(t, 5, packstore.Config{KeepReplicas: keepReplicas})
		cluster.CreateWorkspace(packtest.GenerateContent(1, 1<<20))
		oldDisk := cluster.Nodes[2].Disk.CloneSynced()
		for seed := range uint64(5) {
			cluster.CreateWorkspace(packtest.GenerateContent(2+seed, 1<<20))
		}
		cluster.Maintain()

		cluster.Nodes[1].Boot(packtest.NewDisk())
		cluster.Nodes[2].Boot(oldDisk)
		require.Error(t, checkShards(t.Context(), cluster))
		require.False(t, cluster.Nodes[2].Store.IsRepaired())
		cluster.Maintain()
		require.True(t, cluster.Nodes[2].Store.IsRepaired())
		require.NoError(t, checkShards(t.Context(), cluster))

		cluster.Nodes[0].FlipBit(0)
		cluster.Nodes[2].FlipBit(1)
		require.Error(t, checkShards(t.Context(), cluster))
		cluster.Maintain()
		require.NoError(t, checkShards(t.Context(), cluster))
	}
}

func TestNodeIsNotRepairedWhileAShardCannotBeRebuilt(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{KeepReplicas: true})
	cluster.CreateWorkspace(packtest.GenerateContent(1, 1000))
	cluster.Maintain()
	holders := cluster.ListHolders(cluster.ListPacks()[0])
	holders[0].Boot(packtest.NewDisk())
	holders[1].Intercept(packtest.Drop)
	require.Error(t, holders[0].Store.MaintainCluster(t.Context(), id.Workspace{}))
	require.False(t, holders[0].Store.IsRepaired())
	holders[1].Intercept(nil)
	cluster.RunUntilCleanup(holders[0].Store.Run)
	waitUntil(t, holders[0].Store.IsRepaired)
	require.NoError(t, checkShards(t.Context(), cluster))
}

func TestScrubberFindsAndRepairsDamageThatNoOneReads(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	cluster.CreateWorkspace(packtest.GenerateContent(1, 2<<20))
	cluster.Maintain()
	node := cluster.Nodes[0]
	readFile := func() string {
		for name := range node.Disk.ListFiles() {
			if file, err := node.Disk.Open("/packs/" + name); err == nil {
				defer file.Close()
				data, _ := io.ReadAll(file)
				return string(data)
			}
		}
		return ""
	}
	intact := readFile()
	node.FlipBit(0.9)
	require.True(t, intact != readFile())
	cluster.RunUntilCleanup(node.Store.Run)
	waitUntil(t, func() bool { return intact == readFile() })
}

func TestShardsOfAMemberThatStaysDownAreRebuiltElsewhere(t *testing.T) {
	for _, keepReplicas := range []bool{true, false} {
		cluster := packtest.Start(t, 5, packstore.Config{KeepReplicas: keepReplicas, DownTimeout: time.Nanosecond})
		workspace := cluster.CreateWorkspace(packtest.GenerateContent(1, 2<<20))
		cluster.Maintain()
		original := cluster.ListPacks()[0]
		down := cluster.ListHolders(original)[0]
		down.Intercept(packtest.Drop)
		cluster.Maintain()
		holders := cluster.ListHolders(cluster.ListPacks()[0])
		require.NotContains(t, holders, down)

		holders[0].Intercept(packtest.Drop)
		holders[1].Intercept(packtest.Drop)
		require.NoError(t, workspace.Read(t.Context(), cluster.Client), "f more failures lose nothing")

		for _, node := range cluster.Nodes {
			node.Intercept(nil)
		}
		cluster.AdvanceClock(state.UploadGrace + 1)
		cluster.Maintain()
		require.Equal(t, original.GetDataShards(), cluster.ListPacks()[0].GetDataShards())
		fileCount, _ := countFiles(cluster)
		require.Equal(t, len(original.GetShards()), fileCount)
	}
}

func TestAnyFourOfNineNodesMayFailAtUnderTwiceTheSize(t *testing.T) {
	cluster := packtest.Start(t, 9, packstore.Config{})
	cluster.CreateWorkspace(packtest.GenerateContent(1, 600<<10))
	cluster.Maintain()
	cluster.AdvanceClock(state.UploadGrace + 1)
	record := cluster.ListPacks()[0]
	fileCount, byteCount := countFiles(cluster)
	require.Equal(t, 9, fileCount)
	require.Less(t, byteCount, 2*record.GetSize())
	for failed := range uint(1 << 9) {
		if bits.OnesCount(failed) != 4 {
			continue
		}
		surviving := &pb.Pack{
			Id: record.Id, LayoutId: record.LayoutId, Size: record.Size, ChunkCount: record.ChunkCount, DataShards: record.DataShards, ParityShards: record.ParityShards,
			Shards: slices.DeleteFunc(slices.Clone(record.Shards), func(shard *pb.Shard) bool { return failed>>(shard.NodeId-1)&1 == 1 }),
		}
		_, _, err := cluster.Client.ReadPack(t.Context(), surviving)
		require.NoError(t, err, "failed nodes %09b", failed)
	}
}

func TestReplicasOutliveAReencodingThatDoesNotReachTheCatalog(t *testing.T) {
	cluster := packtest.Start(t, 5, packstore.Config{})
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(1, 1<<20))
	replicated := cluster.ListPacks()[0]
	isRefused := true
	cluster.BeforeApply = func(command *pb.Command) error {
		if command.GetUpdatePack() == nil {
			return nil
		}
		for _, record := range []*pb.Pack{replicated, command.GetUpdatePack().GetPack()} {
			for position, holder := range cluster.ListHolders(record) {
				name := (pack.ShardID{Layout: id.Layout(record.LayoutId), Index: record.Shards[position].Index}).String()
				if holder.Disk.CloneSynced().ListFiles()[name] == 0 {
					t.Errorf("shard %s is not durable at the swap", name)
				}
			}
		}
		if isRefused {
			return errors.New("no quorum")
		}
		return nil
	}
	require.ErrorContains(t, cluster.Nodes[0].Store.MaintainCluster(t.Context(), id.Workspace{}), "no quorum")
	for _, node := range cluster.Nodes {
		node.Boot(node.Disk.CloneSynced())
	}
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))

	isRefused = false
	cluster.Maintain()
	cluster.Maintain()
	cluster.AdvanceClock(state.UploadGrace + 1)
	cluster.Maintain()
	fileCount, _ := countFiles(cluster)
	require.Equal(t, 5, fileCount)
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
}

func TestBackgroundReencodingWaitsForSealAge(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	cluster.CreateWorkspace(packtest.GenerateContent(1, 1<<20))
	small := cluster.CreateWorkspace(packtest.GenerateContent(2, 1000))
	cluster.AdvanceClock(packstore.DefaultSealAge)
	fresh := cluster.CreateWorkspace(packtest.GenerateContent(3, 1<<20))
	for _, node := range cluster.Nodes {
		cluster.RunUntilCleanup(node.Store.Run)
	}
	countCoded := func() int {
		return len(slices.DeleteFunc(cluster.ListPacks(), func(record *pb.Pack) bool { return record.GetDataShards() == 1 }))
	}
	waitUntil(t, func() bool { return countCoded() > 0 })
	require.NoError(t, cluster.Nodes[0].Store.MaintainCluster(t.Context(), small.ID))
	require.Equal(t, 1, countCoded())
	require.NoError(t, cluster.Nodes[0].Store.MaintainCluster(t.Context(), fresh.ID))
	require.Equal(t, 2, countCoded())
}

func TestFullDiskDoesNotStopOrUndoErasureCoding(t *testing.T) {
	cluster := packtest.Start(t, 5, packstore.Config{})
	cluster.CreateWorkspace(packtest.GenerateContent(1, 1<<20))
	cluster.Maintain()
	cluster.Nodes[1].Disk.UsedBytes.Store(99 << 30)
	cluster.CreateWorkspace(packtest.GenerateContent(2, 1<<20))
	listDataShards := func() (counts []uint32) {
		cluster.Maintain()
		for _, record := range cluster.ListPacks() {
			counts = append(counts, record.GetDataShards())
		}
		return counts
	}
	require.ElementsMatch(t, []uint32{3, 2}, listDataShards())
	cluster.Nodes[1].Disk.UsedBytes.Store(0)
	require.Equal(t, []uint32{3, 3}, listDataShards())
}

// blockedWriter holds a response, and so its admission slot.
type blockedWriter struct {
	http.ResponseWriter
	wait func()
}

func (w blockedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w blockedWriter) Write(data []byte) (int, error) {
	if w.Header().Get("Content-Type") == "application/octet-stream" {
		w.wait()
	}
	return w.ResponseWriter.Write(data)
}

func TestOverloadedReadsAreBusyAndDoNotBlockCommits(t *testing.T) {
	const slotCount = 128
	cluster := packtest.Start(t, 1, packstore.Config{})
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(1, 1000))
	admitted, release := make(chan struct{}, slotCount), make(chan struct{})
	cluster.Nodes[0].Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.TLS.PeerCertificates[0].Subject.CommonName == "executor" {
			writer = blockedWriter{writer, func() { admitted <- struct{}{}; <-release }}
		}
		next.ServeHTTP(writer, request)
	})
	record := cluster.ListPacks()[0]
	var readers sync.WaitGroup
	for range slotCount {
		readers.Go(func() { _, _ = cluster.Client.ReadIndex(t.Context(), record) })
		<-admitted
	}
	_, err := cluster.Client.ReadIndex(t.Context(), record)
	require.Equal(t, apierror.Busy, apierror.From(err).Code)

	content := packtest.GenerateContent(2, 1<<20)
	records, err := content.Upload(t.Context(), cluster.Client)
	require.NoError(t, err)
	require.NoError(t, cluster.Nodes[0].Store.CheckPacksContain(t.Context(), records, []chunk.Hash{content.Refs[0].Hash}))

	cluster.Nodes[0].Intercept(nil)
	close(release)
	readers.Wait()
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
}

func TestExecutorsCannotCallMaintenance(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	_, err := cluster.Client.GetService(cluster.Nodes[0].GetMember()).MaintainStore(t.Context(), &pb.MaintainStoreRequest{})
	require.ErrorContains(t, err, "permission_denied")
}
