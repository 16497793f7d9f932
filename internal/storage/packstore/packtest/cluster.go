// Package packtest runs pack stores in one process, for tests: real TLS servers and the real state
// machine, with in-memory disks that can crash, and one shared state in place of the replicated log.
package packtest

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// Cluster is a set of storage nodes, round-robin over zones a, b and c.
type Cluster struct {
	Nodes []*Node
	// Client belongs to an executor in zone a.
	Client *packclient.Client
	// Database holds the state.
	Database *pebble.DB
	// BeforeApply, if set, sees each command that a node submits, and can fail it.
	BeforeApply func(*pb.Command) error

	t          testing.TB
	config     packstore.Config
	authority  *identity.Authority
	membership atomic.Pointer[pb.Membership]
	clock      atomic.Int64
	users      userGroup
	// delayingNodeCount is the number of nodes whose interceptor can delay a request.
	delayingNodeCount atomic.Int64

	mutex   sync.Mutex
	machine *state.Machine
	index   uint64
}

// Start returns a stable cluster whose nodes do no background work. config gives their optional settings.
// If config.FS is set, nodes use it under a temporary directory.
func Start(t testing.TB, nodeCount int, config packstore.Config) *Cluster {
	authority, err := identity.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quietLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	c := &Cluster{t: t, config: config, authority: authority, Database: database, machine: state.NewMachine()}
	t.Cleanup(func() {
		c.users.closeAndWait()
		require.NoError(t, database.Close())
	})
	c.membership.Store(&pb.Membership{})
	raise := &pb.RaiseFormatVersion{Version: format.NewestStateVersion, DigestKey: manifest.NewDigestKey()[:]}
	_, err = c.Submit(t.Context(), &pb.Command{Operation: &pb.Command_RaiseFormatVersion{RaiseFormatVersion: raise}})
	require.NoError(t, err)
	for range nodeCount {
		c.AddNode(pb.MemberStatus_MEMBER_STATUS_VOTER)
	}
	c.Client = c.hedgeOnlyUnderFaults(c.NewClient(c, "a"))
	c.AdvanceClock(time.Second)
	c.Maintain()
	return c
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func (c *Cluster) issueIdentity(subject identity.Subject) *identity.Identity {
	directory := c.t.TempDir()
	require.NoError(c.t, c.authority.Issue(directory, subject, time.Hour))
	self, err := identity.Load(directory)
	require.NoError(c.t, err)
	return self
}

// NewClient returns the client of a new executor, which learns the membership from source.
func (c *Cluster) NewClient(source packclient.Cluster, zone string) *packclient.Client {
	return packclient.New(c.NewHTTPClient(zone), source, zone)
}

// hedgeOnlyUnderFaults makes client hedge an upload only while a node has an interceptor that can delay it.
// Otherwise a busy machine would add a replica, whose cancelled request can create a file after the upload has returned.
func (c *Cluster) hedgeOnlyUnderFaults(client *packclient.Client) *packclient.Client {
	getDelay := client.GetUploadHedgeDelay
	client.GetUploadHedgeDelay = func(firstLatency time.Duration) time.Duration {
		if c.delayingNodeCount.Load() == 0 {
			return time.Hour
		}
		return getDelay(firstLatency)
	}
	return client
}

// NewHTTPClient returns an HTTP client with the identity of a new executor in zone.
func (c *Cluster) NewHTTPClient(zone string) *http.Client {
	return transport.NewClient(c.issueIdentity(identity.Subject{Name: "executor", Role: identity.Executor, Zone: zone}), identity.Storage)
}

// GetMembership returns the current membership.
func (c *Cluster) GetMembership() *pb.Membership { return c.membership.Load() }

// EditMembership replaces the membership with an edited copy.
func (c *Cluster) EditMembership(edit func(*pb.Membership)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	membership := proto.CloneOf(c.GetMembership())
	edit(membership)
	c.membership.Store(membership)
}

// GetClock returns the log clock.
func (c *Cluster) GetClock() int64 { return c.clock.Load() }

// WaitApplied returns at once: every node has the newest state.
func (c *Cluster) WaitApplied(context.Context, uint64) error { return nil }

// ReadIndex returns at once, likewise.
func (c *Cluster) ReadIndex(context.Context) (uint64, error) { return 1, nil }

// ReadState calls read with a snapshot.
func (c *Cluster) ReadState(read func(*state.View) error) error {
	if !c.users.add() {
		return errClosed
	}
	defer c.users.running.Done()
	snapshot := c.Database.NewSnapshot()
	defer snapshot.Close()
	return read(state.NewView(snapshot))
}

// ReadCatalog is ReadState for a pack store.
func (c *Cluster) ReadCatalog(read func(packstore.Catalog) error) error {
	return c.ReadState(func(view *state.View) error { return read(view) })
}

// Submit applies a command, and returns a refusal as an error.
func (c *Cluster) Submit(_ context.Context, command *pb.Command) (*pb.Result, error) {
	if !c.users.add() {
		return nil, errClosed
	}
	defer c.users.running.Done()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.BeforeApply != nil {
		if err := c.BeforeApply(command); err != nil {
			return nil, err
		}
	}
	command.RequestId, command.IssuedClock, command.Session = id.New[id.Request]().Bytes(), c.GetClock(), "executor"
	encoded, err := proto.Marshal(command)
	for err == nil {
		var result *pb.Result
		if result, err = c.applyEntry(encoded); err == nil && !result.GetInProgress() {
			return result, apierror.FromProto(result.GetError())
		}
	}
	return nil, err
}

func (c *Cluster) applyEntry(encoded []byte) (*pb.Result, error) {
	batch := c.Database.NewIndexedBatch()
	defer batch.Close()
	c.index++
	result, err := c.machine.Apply(batch, c.index, c.GetMembership(), encoded)
	if err != nil {
		return nil, err
	}
	defer c.clock.Store(result.(*pb.Result).GetClock())
	return result.(*pb.Result), batch.Commit(pebble.NoSync)
}

// AdvanceClock moves the log clock, with a retention of 0.
func (c *Cluster) AdvanceClock(elapsed time.Duration) {
	_, err := c.Submit(c.t.Context(), &pb.Command{ElapsedNs: int64(elapsed), Operation: &pb.Command_Tick{Tick: &pb.Tick{LeaseTtlNs: int64(24 * time.Hour)}}})
	require.NoError(c.t, err)
}

// Maintain runs repair, re-encoding regardless of age, and the sweep, on every reachable node.
func (c *Cluster) Maintain() {
	c.t.Helper()
	index := slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.interceptor.Load() == nil })
	require.NoError(c.t, c.Nodes[max(0, index)].Store.MaintainCluster(c.t.Context(), id.Workspace{}))
}

// ListPacks returns the catalog.
func (c *Cluster) ListPacks() (records []*pb.Pack) {
	require.NoError(c.t, c.ReadState(func(view *state.View) (err error) {
		records, err = view.ListPacks(id.Pack{}, 1<<20)
		return err
	}))
	return records
}

// Content is a list of chunks.
type Content struct {
	Refs []chunk.Ref
	Data [][]byte
}

// GenerateContent returns about totalSize seeded bytes in chunks of mixed sizes. A third of them compress.
func GenerateContent(seed uint64, totalSize int) Content {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	random := rand.New(source)
	var content Content
	for totalSize > 0 {
		data := make([]byte, min(chunk.MaxSize, 16+random.IntN(64<<random.IntN(14))))
		_, _ = source.Read(data) // It never fails.
		if random.IntN(3) == 0 {
			clear(data[16:])
		}
		content.Add(data)
		totalSize -= len(data)
	}
	return content
}

// Add appends a chunk.
func (c *Content) Add(data []byte) {
	c.Refs, c.Data = append(c.Refs, chunk.Ref{Hash: chunk.ComputeHash(data), Size: len(data)}), append(c.Data, data)
}

// Upload stores the content through client.
func (c Content) Upload(ctx context.Context, client *packclient.Client) ([]*pb.Pack, error) {
	return client.Upload(ctx, c.Refs, func(index int, _ []byte) ([]byte, error) { return c.Data[index], nil })
}

// Workspace has one file for each chunk of its content.
type Workspace struct {
	ID   id.Workspace
	Name string
	Content
}

// Publish creates a workspace whose chunks are inline if their index is below inlineCount, and otherwise in records.
func (c *Cluster) Publish(content Content, inlineCount int, records []*pb.Pack) (Workspace, error) {
	workspace := Workspace{ID: id.New[id.Workspace](), Content: content}
	workspace.Name = workspace.ID.String()
	payload := &pb.Payload{StageId: id.New[id.Stage]().Bytes()}
	delta, inlineBytes := &pb.Delta{Packs: records}, 0
	for index, ref := range content.Refs {
		entry := manifest.Entry{Path: fmt.Sprintf("%08d", index), Kind: manifest.File, Mode: 0o644, Size: int64(ref.Size), Chunks: []chunk.Hash{ref.Hash}}
		delta.Changes = append(delta.Changes, &pb.Change{Entry: entry.ToProto()})
		if index < inlineCount {
			delta.InlineChunks = append(delta.InlineChunks, &pb.InlineChunk{Hash: ref.Hash[:], Data: chunk.Encode(nil, content.Data[index])})
			inlineBytes += ref.Size
		}
		if index+1 < len(content.Refs) && len(delta.Changes) < manifest.MaxBatchChanges && inlineBytes < manifest.MaxInlineBytes-chunk.MaxSize-4096 {
			continue
		}
		batch := &pb.StageDelta{StageId: payload.StageId, BatchIndex: payload.BatchCount, WorkspaceId: workspace.ID.Bytes(), Delta: delta}
		if _, err := c.Submit(c.t.Context(), &pb.Command{Operation: &pb.Command_StageDelta{StageDelta: batch}}); err != nil {
			return Workspace{}, err
		}
		payload.BatchCount, delta, inlineBytes = payload.BatchCount+1, &pb.Delta{}, 0
	}
	creation := &pb.CreateWorkspace{Name: workspace.Name, WorkspaceId: workspace.ID.Bytes(), Payload: payload}
	_, err := c.Submit(c.t.Context(), &pb.Command{Operation: &pb.Command_CreateWorkspace{CreateWorkspace: creation}})
	return workspace, err
}

// CreateWorkspace uploads content and publishes it.
func (c *Cluster) CreateWorkspace(content Content) Workspace {
	c.t.Helper()
	records, err := content.Upload(c.t.Context(), c.Client)
	require.NoError(c.t, err)
	workspace, err := c.Publish(content, 0, records)
	require.NoError(c.t, err)
	return workspace
}

// Read reads the whole workspace through client, and checks that each chunk is delivered once, with its content.
func (w Workspace) Read(ctx context.Context, client *packclient.Client) error {
	var expected sync.Map
	for index, ref := range w.Refs {
		expected.Store(ref.Hash, w.Data[index])
	}
	err := client.ReadChunks(ctx, w.ID, 1, w.Refs, func(hash chunk.Hash, data []byte) error {
		if value, ok := expected.LoadAndDelete(hash); !ok || string(value.([]byte)) != string(data) {
			return fmt.Errorf("chunk %s was delivered twice or with wrong content", hash)
		}
		return nil
	})
	for hash := range expected.Range {
		return cmp.Or(err, fmt.Errorf("chunk %s was not delivered", hash))
	}
	return err
}
