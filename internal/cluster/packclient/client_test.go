package packclient_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/integration"
)

func getFetchedBytes() float64 {
	return testutil.ToFloat64(packclient.FetchBytes.WithLabelValues("storage"))
}

// runOnEachEncoding runs test on five nodes that hold one workspace, replicated and then erasure coded.
func runOnEachEncoding(t *testing.T, test func(*testing.T, *packtest.Cluster, packtest.Workspace)) {
	for name, dataShards := range map[string]uint32{"replicated": 1, "coded": 3} {
		t.Run(name, func(t *testing.T) {
			cluster := packtest.Start(t, 5, packstore.Config{KeepReplicas: dataShards == 1})
			workspace := cluster.CreateWorkspace(packtest.GenerateContent(1, 3<<20))
			cluster.Maintain()
			require.Equal(t, dataShards, cluster.ListPacks()[0].GetDataShards())
			test(t, cluster, workspace)
		})
	}
}

// listFirstHolders returns the holders of a pack in the order of their shards, and then by zone.
func listFirstHolders(cluster *packtest.Cluster) []*packtest.Node {
	record := cluster.ListPacks()[0]
	slices.SortFunc(record.Shards, func(a, b *pb.Shard) int {
		return 3*(int(a.Index)-int(b.Index)) + int((a.NodeId-1)%3) - int((b.NodeId-1)%3)
	})
	return cluster.ListHolders(record)
}

func TestUploadCutsBoundedPacksAcrossZones(t *testing.T) {
	cluster := packtest.Start(t, 5, packstore.Config{})
	content := packtest.GenerateContent(1, 56<<20)
	content.Add(content.Data[0])
	workspace := cluster.CreateWorkspace(content)

	records, chunkCount, packBytes := cluster.ListPacks(), 0, 0.0
	require.Len(t, records, 2)
	for _, record := range records {
		layout, err := pack.ParseLayout(record)
		require.NoError(t, err)
		chunkCount, packBytes = chunkCount+layout.ChunkCount, packBytes+float64(layout.FrameBytes)
		require.GreaterOrEqual(t, len(record.GetShards()), 3)
		for _, holder := range cluster.ListHolders(record) {
			require.Contains(t, holder.Disk.CloneSynced().ListFiles(), layout.GetShardHeader(0).ID.String())
		}
	}
	require.Equal(t, len(content.Refs)-1, chunkCount)

	before := getFetchedBytes()
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
	require.GreaterOrEqual(t, getFetchedBytes()-before, packBytes)
}

func TestManyTinyChunksSplitPacksAndBatches(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	var content packtest.Content
	for number := range pack.MaxChunkCount + 100 {
		content.Add([]byte{byte(number), byte(number >> 8), byte(number >> 16)})
	}
	workspace := cluster.CreateWorkspace(content)
	require.Len(t, cluster.ListPacks(), 2)
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
}

func TestReadsAreCoalescedAndSparse(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(2, 8<<20))
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
	require.LessOrEqual(t, cluster.Nodes[0].ReadCount.Load(), cluster.ListPacks()[0].GetSize()/(768<<10)+2)

	workspace.Refs, workspace.Data = workspace.Refs[20:21], workspace.Data[20:21]
	before := getFetchedBytes()
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
	require.Less(t, getFetchedBytes()-before, float64(chunk.MaxEncodedSize+1024))
}

func TestInlineChunksSpanSeveralResponses(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	for _, size := range []int{5 << 20, 24 << 20} { // One request looks at inline rows first, and the other at packs.
		content := packtest.GenerateContent(3, size)
		inlineCount := len(content.Refs) * (4 << 20) / size
		records, err := packtest.Content{Refs: content.Refs[inlineCount:], Data: content.Data[inlineCount:]}.Upload(t.Context(), cluster.Client)
		require.NoError(t, err)
		workspace, err := cluster.Publish(content, inlineCount, records)
		require.NoError(t, err)
		require.NoError(t, workspace.Read(t.Context(), cluster.Client))

		workspace.Add([]byte("not in the workspace"))
		require.Equal(t, apierror.NotFound, apierror.From(workspace.Read(t.Context(), cluster.Client)).Code)
	}
}

func TestCallbackErrorsAreReturnedWithoutRetry(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(4, 1<<20))
	failure := errors.Join(errors.New("from the callback"), chunk.ErrCorrupt)
	callCount := 0
	err := cluster.Client.ReadChunks(t.Context(), workspace.ID, 0, workspace.Refs[:1], func(chunk.Hash, []byte) error {
		callCount++
		return failure
	})
	require.Equal(t, failure, err)
	require.Equal(t, 1, callCount)

	_, err = cluster.Client.Upload(t.Context(), workspace.Refs, func(int, []byte) ([]byte, error) { return nil, failure })
	require.Equal(t, failure, err)
	_, err = cluster.Client.Upload(t.Context(), workspace.Refs, func(_ int, buffer []byte) ([]byte, error) { return make([]byte, len(buffer)), nil })
	require.ErrorIs(t, err, chunk.ErrCorrupt)
}

// sendWrongBytes passes a holder's own checks.
func sendWrongBytes(writer http.ResponseWriter, request *http.Request, next http.Handler) {
	if !packtest.IsRangeRead(request) {
		next.ServeHTTP(writer, request)
		return
	}
	recorder := httptest.NewRecorder()
	next.ServeHTTP(deadlineWriter{recorder}, request)
	data := recorder.Body.Bytes()
	clear(data[len(data)/2:])
	_, _ = writer.Write(data)
}

type deadlineWriter struct{ http.ResponseWriter }

func (deadlineWriter) SetWriteDeadline(time.Time) error { return nil }

func TestReadsSurviveFaultyHolders(t *testing.T) {
	integration.RequireTag(t)
	for name, injectFault := range map[string]func(first, second *packtest.Node){
		"dead":        func(first, second *packtest.Node) { first.Intercept(packtest.Drop); second.Intercept(packtest.Drop) },
		"silent":      func(first, second *packtest.Node) { first.Intercept(packtest.Hang); second.Intercept(packtest.Hang) },
		"wiped":       func(first, second *packtest.Node) { first.Boot(packtest.NewDisk()); second.Boot(packtest.NewDisk()) },
		"flipped":     func(first, second *packtest.Node) { first.FlipBit(0.5); second.FlipBit(0) },
		"wrong bytes": func(first, _ *packtest.Node) { first.Intercept(sendWrongBytes) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnEachEncoding(t, func(t *testing.T, cluster *packtest.Cluster, workspace packtest.Workspace) {
				holders := listFirstHolders(cluster)
				injectFault(holders[0], holders[1])
				cluster.Client.RetryTimeout = time.Nanosecond
				require.NoError(t, workspace.Read(t.Context(), cluster.Client))
			})
		})
	}
}

func TestWholePackReadWithALostDataShardReadsEachShardOnce(t *testing.T) {
	cluster := packtest.Start(t, 5, packstore.Config{})
	cluster.CreateWorkspace(packtest.GenerateContent(1, 1<<20))
	cluster.Maintain()
	listFirstHolders(cluster)[0].Boot(packtest.NewDisk())
	for _, node := range cluster.Nodes {
		node.ReadCount.Store(0)
	}
	_, _, err := cluster.Client.ReadPack(t.Context(), cluster.ListPacks()[0])
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		require.LessOrEqual(t, node.ReadCount.Load(), int64(1))
	}
}

func TestReadsFailAsRetryableBeyondFFailures(t *testing.T) {
	runOnEachEncoding(t, func(t *testing.T, cluster *packtest.Cluster, workspace packtest.Workspace) {
		for _, holder := range listFirstHolders(cluster)[:3] {
			holder.Boot(packtest.NewDisk())
		}
		cluster.Client.RetryTimeout = 50 * time.Millisecond
		require.Equal(t, apierror.Unavailable, apierror.From(workspace.Read(t.Context(), cluster.Client)).Code)
	})
}

func TestReadFollowsAPackThatIsReencodedUnderIt(t *testing.T) {
	cluster := packtest.Start(t, 5, packstore.Config{})
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(5, 4<<20))
	var reencode sync.Once
	for _, node := range cluster.Nodes {
		node.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if packtest.IsRangeRead(request) && request.TLS.PeerCertificates[0].Subject.CommonName == "executor" {
				reencode.Do(cluster.Maintain)
			}
			next.ServeHTTP(writer, request)
		})
	}
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
	require.EqualValues(t, 3, cluster.ListPacks()[0].GetDataShards())
}

func TestUploadHedgesAroundSilentNodes(t *testing.T) {
	cluster := packtest.Start(t, 5, packstore.Config{})
	// Node 2 is alone in zone c, so every upload tries it. No attempt may end by its stall timeout.
	var hangCount atomic.Int64
	cluster.Nodes[2].Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		hangCount.Add(1)
		packtest.Hang(writer, request, next)
	})
	cluster.Nodes[3].Intercept(packtest.Drop)
	cluster.Client.RetryTimeout = time.Nanosecond
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(6, 1<<20))
	require.ElementsMatch(t, []*packtest.Node{cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[4]}, cluster.ListHolders(cluster.ListPacks()[0]))
	require.LessOrEqual(t, hangCount.Load(), int64(1))
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))

	cluster.Nodes[2].Intercept(packtest.Drop)
	cluster.Nodes[4].Intercept(packtest.Drop)
	_, err := workspace.Upload(t.Context(), cluster.Client)
	require.Equal(t, apierror.Unavailable, apierror.From(err).Code)
}

func TestFullDisksGiveNoSpace(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	content := packtest.GenerateContent(7, 8<<20)
	cluster.Nodes[0].Disk.UsedBytes.Store(99 << 30)
	workspace := cluster.CreateWorkspace(content)
	cluster.Nodes[1].Disk.UsedBytes.Store(99 << 30)
	_, err := content.Upload(t.Context(), cluster.Client)
	require.Equal(t, apierror.NoSpace, apierror.From(err).Code)
	require.Empty(t, cluster.Nodes[0].Disk.ListFiles())
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
}

type fixedMembership struct{ membership *pb.Membership }

func (m fixedMembership) GetMembership() *pb.Membership { return m.membership }

func TestOldMembershipStillWritesEnoughReplicasAndFindsNewHolders(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	cluster.Client = cluster.NewClient(fixedMembership{cluster.GetMembership()}, "a")
	for range 6 {
		cluster.AddNode(pb.MemberStatus_MEMBER_STATUS_VOTER)
	}
	cluster.Maintain()
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(8, 2<<20))
	require.GreaterOrEqual(t, len(cluster.ListPacks()[0].GetShards()), 5)
	cluster.Maintain()
	require.Len(t, cluster.ListPacks()[0].GetShards(), 9)
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
}

func TestUploadLearnsTheMembershipFromTheOnlyNodeThatItStillKnows(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	cluster.Client = cluster.NewClient(fixedMembership{cluster.GetMembership()}, "a")
	for _, node := range cluster.Nodes[:2] {
		node.Intercept(packtest.Drop)
		cluster.AddNode(pb.MemberStatus_MEMBER_STATUS_VOTER)
	}
	cluster.EditMembership(func(membership *pb.Membership) { membership.Members = membership.Members[2:] })
	cluster.Nodes[2].Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		time.Sleep(100 * time.Millisecond) // The other two fail first.
		next.ServeHTTP(writer, request)
	})
	cluster.CreateWorkspace(packtest.GenerateContent(1, 1000))
}

func TestUploadRetriesABusyNodeInsteadOfWaitingForASilentOne(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	cluster.Nodes[0].Intercept(packtest.Hang)
	var requestCount atomic.Int64
	cluster.Nodes[1].Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if requestCount.Add(1) > 2 {
			next.ServeHTTP(writer, request)
			return
		}
		refusal, _ := proto.Marshal(&pb.Error{Code: string(apierror.Busy)})
		writer.WriteHeader(http.StatusServiceUnavailable)
		_, _ = writer.Write(refusal)
	})
	cluster.Client.RetryTimeout = time.Nanosecond
	cluster.CreateWorkspace(packtest.GenerateContent(1, 1000))
	require.EqualValues(t, 3, requestCount.Load())
}

func TestConcurrentCallsShareTheLimits(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(9, 2<<20))
	var activeCount, deliveredCount atomic.Int64
	isFull := make(chan struct{})
	markFull := sync.OnceFunc(func() { close(isFull) })
	var group errgroup.Group
	for range 200 {
		group.Go(func() error {
			return cluster.Client.ReadChunks(t.Context(), workspace.ID, 1, workspace.Refs[:1], func(chunk.Hash, []byte) error {
				defer activeCount.Add(-1)
				if count := activeCount.Add(1); count > 32 {
					return errors.New("more than 32 spans are in memory")
				} else if count == 32 {
					time.AfterFunc(50*time.Millisecond, markFull)
				}
				<-isFull
				deliveredCount.Add(1)
				return nil
			})
		})
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, 200, deliveredCount.Load())

	// Each cancelled upload must return its memory, or the later ones would wait forever.
	refs := make([]chunk.Ref, 200)
	for index := range refs {
		refs[index] = chunk.Ref{Hash: chunk.Hash{byte(index)}, Size: chunk.MaxSize}
	}
	for range 20 {
		_, err := cluster.Client.Upload(t.Context(), refs, func(int, []byte) ([]byte, error) { return nil, context.Canceled })
		require.ErrorIs(t, err, context.Canceled)
	}
	cluster.CreateWorkspace(workspace.Content)
}

func TestPlacementSpreadsOverZones(t *testing.T) {
	var members []*pb.Member
	for index, zone := range []string{"a", "a", "a", "b", "b", "c"} {
		members = append(members, &pb.Member{Id: uint64(index), Zone: zone})
	}
	listIDs := func(members []*pb.Member) (ids []uint64) {
		for _, member := range members {
			ids = append(ids, member.GetId())
		}
		return ids
	}
	require.Equal(t, []uint64{0, 3, 5, 1, 4, 2}, listIDs(packclient.SpreadOverZones(members, nil)))
	require.Equal(t, []uint64{3, 5, 1, 4, 2}, listIDs(packclient.SpreadOverZones(members[1:], members[:1])))
}
