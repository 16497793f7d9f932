package packstore_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestNodeWithAHungDiskIsUnavailable(t *testing.T) {
	var isHung atomic.Bool
	blocked, unblocked := make(chan struct{}), make(chan struct{})
	cluster := packtest.Start(t, 1, packstore.Config{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isHung.CompareAndSwap(true, false) {
			close(blocked)
			<-unblocked
		}
		return nil
	}))})
	node := cluster.Nodes[0]
	node.Store.SetExecutorReadLimit(1)
	cluster.CreateWorkspace(packtest.GenerateContent(1, 1000))
	record, service := cluster.ListPacks()[0], node.Client.GetService(node.GetMember())
	isHung.Store(true)
	var reader sync.WaitGroup
	reader.Go(func() { _, _ = cluster.Client.ReadIndex(t.Context(), record) })
	<-blocked
	node.Store.SetDiskTimeout(0)
	_, err := service.GetStoreStatus(t.Context(), &pb.GetStoreStatusRequest{})
	assert.ErrorContains(t, err, "the disk has not completed an operation")
	_, err = cluster.Client.ReadIndex(t.Context(), record)
	assert.True(t, apierror.HasCode(err, apierror.Unavailable), "a reader must not wait for this node: %v", err)

	close(unblocked)
	reader.Wait()
	waitUntil(t, func() bool { return node.Store.CheckDisk() == nil })
}

func TestMemberThatOthersReachIsNotDown(t *testing.T) {
	cluster := packtest.Start(t, 4, packstore.Config{DownTimeout: time.Minute})
	observer, neighbor, witness, target := cluster.Nodes[0], cluster.Nodes[3], cluster.Nodes[1], cluster.Nodes[2]
	target.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.TLS.PeerCertificates[0].Subject.CommonName != witness.GetMember().GetName() {
			next = http.NotFoundHandler()
		}
		next.ServeHTTP(writer, request)
	})
	isCountedAfterAnHour := func() bool {
		for _, node := range []*packtest.Node{observer, neighbor, witness} {
			node.Store.RunPeriodicProbe(t.Context(), target.ID)
		}
		observer.Store.BackdateProbes(time.Hour)
		return observer.Store.RunPeriodicProbe(t.Context(), target.ID)
	}
	waitUntil(t, isCountedAfterAnHour) // A probe can time out under load.
	target.Intercept(packtest.Drop)
	require.False(t, isCountedAfterAnHour())
}

func TestUploadRenewsTheReceiptsOfARestartedHolder(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	node, content := cluster.Nodes[0], packtest.GenerateContent(1, 26<<20)
	var mutex sync.Mutex
	uploadCount := 0
	node.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		mutex.Lock()
		defer mutex.Unlock()
		if request.Method == http.MethodPut {
			if uploadCount++; uploadCount == 2 {
				cluster.EditMembership(func(membership *pb.Membership) { membership.Members[0].BootId++ })
			}
		}
		next.ServeHTTP(writer, request)
		_ = http.NewResponseController(writer).Flush()
	})
	records, err := cluster.Client.UploadPipelined(t.Context(), content.Refs, func(index int, _ []byte) ([]byte, error) { return content.Data[index], nil })
	require.NoError(t, err)
	require.Greater(t, len(records), 1)
	workspace, err := cluster.Publish(content, 0, records)
	require.NoError(t, err)
	node.Intercept(nil)
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
}

func TestBlockedNodeDeletesOnlyFilesThatCanNeverBeListed(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	node := cluster.Nodes[0]
	cluster.CreateWorkspace(packtest.GenerateContent(1, 1<<20))
	cluster.Maintain()
	uploadPack := func() string {
		layout, data := buildPack("content")
		_, err := cluster.Client.PutShard(t.Context(), node.GetMember(), layout.GetShardHeader(0), data)
		require.NoError(t, err)
		return layout.GetShardHeader(0).ID.String()
	}
	garbage := uploadPack()
	node.Boot(node.Disk.CloneSynced())
	uploadPack() // Its receipt is valid.
	expected := node.Disk.ListFiles()
	waitUntil(t, func() bool { return node.Store.ReclaimSpace(t.Context(), node.GetBootID()+1) != nil })
	require.Equal(t, expected, node.Disk.ListFiles(), "the earlier boot's receipts are valid until this boot is recorded")
	delete(expected, garbage)
	waitUntil(t, func() bool {
		return node.Store.ReclaimSpace(t.Context(), node.GetBootID()) == nil && node.Disk.ListFiles()[garbage] == 0
	})
	require.Equal(t, expected, node.Disk.ListFiles())
}

func TestNodeIsNotWritableWhileItsQuotaIsExhausted(t *testing.T) {
	toggle := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate {
			return syscall.EDQUOT
		}
		return nil
	})}
	cluster := packtest.Start(t, 1, packstore.Config{FS: errorfs.Wrap(packtest.NewDisk(), toggle)})
	node := cluster.Nodes[0]
	getStatus := func() *pb.GetStoreStatusResponse {
		status, err := node.Client.GetService(node.GetMember()).GetStoreStatus(t.Context(), &pb.GetStoreStatusRequest{})
		assert.NoError(t, err)
		return status
	}
	toggle.On()
	_, err := packtest.GenerateContent(1, 1000).Upload(t.Context(), cluster.Client)
	require.True(t, apierror.HasCode(err, apierror.NoSpace), err)
	require.False(t, getStatus().GetWritable())
	require.NotNil(t, getStatus().ReserveBytes, "the node only lacks space")
	toggle.Off()
	waitUntil(t, func() bool { return getStatus().GetWritable() })
}
