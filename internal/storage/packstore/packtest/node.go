package packtest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/proto/pb"
)

const packDirectory = "/packs"

// Disk is an in-memory file system of 100 GiB.
type Disk struct {
	*vfs.MemFS
	// UsedBytes is what other files take.
	UsedBytes atomic.Uint64
}

// NewDisk returns an empty Disk.
func NewDisk() *Disk { return &Disk{MemFS: vfs.NewCrashableMem()} }

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, UsedBytes: d.UsedBytes.Load(), AvailBytes: 100<<30 - d.UsedBytes.Load()}, nil
}

// CloneSynced returns what a power loss would leave.
func (d *Disk) CloneSynced() *Disk { return &Disk{MemFS: d.CrashClone(vfs.CrashCloneCfg{})} }

// Interceptor serves a node's requests, and may pass them to next.
type Interceptor func(writer http.ResponseWriter, request *http.Request, next http.Handler)

// Drop fails every request, as a dead node does.
func Drop(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }

// Hang answers no request, as a paused node does.
func Hang(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, request.Body) // The server notices a closed connection only after the body.
	<-request.Context().Done()
	panic(http.ErrAbortHandler)
}

// Node is one storage node, and its packstore.Replica.
type Node struct {
	*Cluster
	ID     uint64
	Disk   *Disk
	Store  *packstore.Store
	Client *packclient.Client
	// ReadCount counts the range requests that reached the node.
	ReadCount atomic.Int64

	handler     atomic.Pointer[http.Handler]
	interceptor atomic.Pointer[Interceptor]
}

// AddNode starts a node and adds it to the membership.
func (c *Cluster) AddNode(status pb.MemberStatus) *Node {
	node, member := c.StartNode()
	member.Status, member.BootId = status, 1
	c.EditMembership(func(membership *pb.Membership) { membership.Members = append(membership.Members, member) })
	return node
}

// StartNode starts a node that is not a member yet.
func (c *Cluster) StartNode() (*Node, *pb.Member) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	number := len(c.Nodes)
	member := &pb.Member{Id: uint64(number + 1), Name: fmt.Sprint("storage-", number), Zone: string(rune('a' + number%3)), Address: listener.Addr().String()}
	self := c.issueIdentity(identity.Subject{Name: member.Name, Role: identity.Storage, Zone: member.Zone})
	node := &Node{Cluster: c, ID: member.Id, Client: c.hedgeOnlyUnderFaults(packclient.New(transport.NewClient(self, identity.Storage), c, member.Zone))}
	node.Boot(NewDisk())
	c.Nodes = append(c.Nodes, node)
	c.RunUntilCleanup(func(ctx context.Context) error { return transport.Serve(ctx, listener, self, node) })
	return node, member
}

// RunUntilCleanup runs a loop for the rest of the test.
func (c *Cluster) RunUntilCleanup(run func(context.Context) error) {
	done := make(chan error)
	go func() { done <- run(c.t.Context()) }()
	c.t.Cleanup(func() { assert.NoError(c.t, <-done) })
}

// Boot restarts the node on disk, with a new boot ID.
func (n *Node) Boot(disk *Disk) {
	if n.GetMember() != nil {
		n.EditMembership(func(membership *pb.Membership) { redundancy.FindMember(membership, n.ID).BootId++ })
	}
	config := n.config
	config.Directory, config.NodeID, config.Replica, config.Client = packDirectory, n.ID, n, n.Client
	if config.FS == nil {
		config.FS = disk
	} else {
		config.Directory = n.t.TempDir()
	}
	store, err := packstore.Open(config)
	require.NoError(n.t, err)
	n.Disk, n.Store = disk, store
	n.handler.Store(new(store.Handler()))
}

// GetMember returns the node's entry in the membership, or nil.
func (n *Node) GetMember() *pb.Member { return redundancy.FindMember(n.GetMembership(), n.ID) }

// GetBootID implements packstore.Replica.
func (n *Node) GetBootID() uint64 { return n.GetMember().GetBootId() }

// Intercept replaces the node's interceptor. nil removes it.
func (n *Node) Intercept(interceptor Interceptor) {
	var replacement *Interceptor
	if interceptor != nil {
		replacement = &interceptor
	}
	if canDelay(replacement) {
		n.delayingNodeCount.Add(1)
	}
	if canDelay(n.interceptor.Swap(replacement)) {
		n.delayingNodeCount.Add(-1)
	}
}

// canDelay is false for nil and for Drop, whose failure starts the next attempt without a hedge.
func canDelay(interceptor *Interceptor) bool {
	return interceptor != nil && reflect.ValueOf(*interceptor).Pointer() != reflect.ValueOf(Drop).Pointer()
}

// IsRangeRead reports whether request reads a shard.
func IsRangeRead(request *http.Request) bool {
	return request.Method == http.MethodGet && strings.HasPrefix(request.URL.Path, packclient.ShardPathPrefix)
}

func (n *Node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !n.users.add() {
		panic(http.ErrAbortHandler)
	}
	defer n.users.running.Done()
	if IsRangeRead(request) {
		n.ReadCount.Add(1)
	}
	if interceptor := n.interceptor.Load(); interceptor != nil {
		(*interceptor)(writer, request, *n.handler.Load())
	} else {
		(*n.handler.Load()).ServeHTTP(writer, request)
	}
}

// ListFiles returns the sizes of the files in the pack directory, by name.
func (d *Disk) ListFiles() map[string]int64 {
	sizes := map[string]int64{}
	names, _ := d.List(packDirectory) // A missing directory has no files.
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(packDirectory, name)); err == nil {
			sizes[name] = info.Size()
		}
	}
	return sizes
}

// FlipBit inverts one bit of each of the node's files, at a fraction of its length.
func (n *Node) FlipBit(fraction float64) {
	for name, size := range n.Disk.ListFiles() {
		if size == 0 { // An upload has only just created it.
			continue
		}
		// Opening name itself would create it, if the node has removed it since the listing.
		const link = "flipped"
		if err := n.Disk.Link(n.Disk.PathJoin(packDirectory, name), link); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		file, err := n.Disk.OpenReadWrite(link, vfs.WriteCategoryUnspecified)
		require.NoError(n.t, err)
		require.NoError(n.t, n.Disk.Remove(link))
		data, offset := []byte{0}, int64(fraction*float64(size-1))
		_, err = file.ReadAt(data, offset)
		require.NoError(n.t, err)
		_, err = file.WriteAt([]byte{data[0] ^ 1}, offset)
		require.NoError(n.t, err)
		require.NoError(n.t, file.Close())
	}
}

// ListHolders returns the nodes that record lists.
func (c *Cluster) ListHolders(record *pb.Pack) (holders []*Node) {
	for _, shard := range record.GetShards() {
		holders = append(holders, c.Nodes[shard.GetNodeId()-1])
	}
	return holders
}
