// Package statetest runs the state machine on an in-memory database, with packs
// in memory, so that a test decides the order of every command.
package statetest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// Session is the sender of commands that name none.
const Session = "executor-0"

// DigestKey is the digest key of every Cluster, so that equal commands give equal states.
var DigestKey = &manifest.DigestKey{1}

// Cluster stands for three storage nodes. It implements the interfaces of package gc.
type Cluster struct {
	T          testing.TB
	DB         *pebble.DB
	Machine    *state.Machine
	Membership *pb.Membership
	// Log has the entries that ApplyEncoded has applied.
	Log [][]byte
	// Intercept, if set, runs before each Submit, ReadState, ReadChunks and Upload, and its error fails the call.
	// Its argument is the name of the call, or for Submit that of the operation. It is unset while it runs.
	Intercept func(step string) error

	// release is nil unless the active version is one that the release has.
	release *releaseMachine

	deltaCache *state.DeltaCache

	mutex sync.Mutex
	index uint64
	clock int64
	packs map[string]storedPack
}

type storedPack struct {
	index    *pack.Index
	contents map[chunk.Hash][]byte
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// New returns an empty cluster at the newest format version, which is closed with the test.
func New(t testing.TB) *Cluster {
	c := newEmpty(t)
	c.RaiseFormatVersion()
	return c
}

// NewAtVersion4 is New for a cluster whose upgrade is not complete. Only this build applies its commands.
func NewAtVersion4(t testing.TB) *Cluster {
	c := newEmpty(t)
	c.raiseFormatVersion(format.StateVersion4)
	return c
}

// NewInCell is New for the cell with this index.
func NewInCell(t testing.TB, cell int) *Cluster {
	c := newEmpty(t)
	c.Membership.ClusterId = format.NewClusterID("test", cell)
	c.RaiseFormatVersion()
	return c
}

// RaiseFormatVersion activates the newest format version.
func (c *Cluster) RaiseFormatVersion() { c.raiseFormatVersion(format.NewestStateVersion) }

func (c *Cluster) raiseFormatVersion(version format.StateVersion) {
	raise := &pb.RaiseFormatVersion{Version: version, DigestKey: DigestKey[:]}
	for _, member := range c.Membership.Members {
		raise.PolledMemberIds = append(raise.PolledMemberIds, member.Id)
	}
	c.Accept(NewCommand(raise))
}

func newEmpty(t testing.TB) *Cluster {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, Logger: quietLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	c := &Cluster{deltaCache: state.NewDeltaCache(), T: t, DB: db, Machine: state.NewMachine(), Membership: &pb.Membership{}, packs: map[string]storedPack{}}
	for nodeID := range uint64(3) {
		c.Membership.Members = append(c.Membership.Members, &pb.Member{Id: nodeID + 1, BootId: 1})
	}
	return c
}

// Restart replaces the machine, as after a crash or on a new leader.
func (c *Cluster) Restart() {
	c.Machine = state.NewMachine()
	require.NoError(c.T, c.Machine.Reload(c.DB))
	global, err := c.GetView().GetGlobal()
	require.NoError(c.T, err)
	c.index, c.clock = global.Index, global.Clock
}

// ApplyEncoded applies one log entry.
func (c *Cluster) ApplyEncoded(encoded []byte) *pb.Result {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch := c.DB.NewIndexedBatch()
	defer batch.Close()
	c.index, c.Log = c.index+1, append(c.Log, encoded)
	result := c.applyToBatch(batch, encoded)
	require.NoError(c.T, batch.Commit(pebble.NoSync))
	c.clock = result.Clock
	return result
}

// GetIndex returns the index of the last entry.
func (c *Cluster) GetIndex() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.index
}

// GetClock returns the log clock.
func (c *Cluster) GetClock() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clock
}

// Step applies command once. It first gives it a request ID and a session if it has none.
func (c *Cluster) Step(command *pb.Command) *pb.Result {
	if command.RequestId == nil {
		command.RequestId, command.IssuedClock = id.New[id.Request]().Bytes(), c.GetClock()
	}
	command.Session = cmp.Or(command.Session, Session)
	encoded, err := proto.Marshal(command)
	require.NoError(c.T, err)
	return c.ApplyEncoded(encoded)
}

// Apply repeats Step while the command is in progress.
func (c *Cluster) Apply(command *pb.Command) *pb.Result {
	for {
		if result := c.Step(command); !result.InProgress {
			return result
		}
	}
}

// Accept is Apply for a command that must not be refused.
func (c *Cluster) Accept(command *pb.Command) *pb.Result {
	c.T.Helper()
	result := c.Apply(command)
	require.Nil(c.T, result.Error)
	return result
}

// Configure sets the retention and the lease TTL.
func (c *Cluster) Configure(retention, leaseTTL time.Duration) {
	c.Accept(NewCommand(&pb.Tick{RetentionNs: int64(retention), LeaseTtlNs: int64(leaseTTL)}))
}

// Advance moves the log clock, and applies Ticks until nothing is due.
func (c *Cluster) Advance(duration time.Duration) {
	command := NewCommand(&pb.Tick{KeepSettings: true})
	command.ElapsedNs = int64(duration)
	if c.Step(command).InProgress {
		command.ElapsedNs = 0
		c.Accept(command)
	}
}

// GetView returns a view that is valid until the next command.
func (c *Cluster) GetView() *state.View { return state.NewView(c.DB) }

// ReadRecords returns all keys and values.
func (c *Cluster) ReadRecords() map[string]string {
	iterator, err := c.DB.NewIter(nil)
	require.NoError(c.T, err)
	records := map[string]string{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		records[string(iterator.Key())] = string(iterator.Value())
	}
	require.NoError(c.T, iterator.Close())
	return records
}

// CountRecords returns the number of records by the byte that names their table.
func (c *Cluster) CountRecords() map[string]int {
	counts := map[string]int{}
	for key := range c.ReadRecords() {
		counts[key[1:2]]++
	}
	return counts
}

func (c *Cluster) intercept(step string) error {
	intercept := c.Intercept
	if intercept == nil {
		return nil
	}
	c.Intercept = nil
	defer func() { c.Intercept = intercept }()
	return intercept(step)
}

// ReadIndex returns the index of the last entry.
func (c *Cluster) ReadIndex(context.Context) (uint64, error) { return c.GetIndex(), nil }

// WaitApplied has nothing to wait for, because commands are applied synchronously.
func (c *Cluster) WaitApplied(context.Context, uint64) error { return nil }

// GetMembership returns c.Membership.
func (c *Cluster) GetMembership() *pb.Membership { return c.Membership }

// ReadState calls read with a view of a snapshot.
func (c *Cluster) ReadState(read func(*state.View) error) error {
	if err := c.intercept("ReadState"); err != nil {
		return err
	}
	snapshot := c.DB.NewSnapshot()
	defer snapshot.Close()
	return read(state.NewView(snapshot))
}

// Submit is Apply with a refusal as its error.
func (c *Cluster) Submit(_ context.Context, command *pb.Command) (*pb.Result, error) {
	message := command.ProtoReflect()
	if err := c.intercept(string(message.WhichOneof(message.Descriptor().Oneofs().ByName("operation")).Message().Name())); err != nil {
		return nil, err
	}
	result := c.Apply(command)
	return result, apierror.FromProto(result.Error)
}

// StorePack builds one pack of contents, and returns it with receipts of two nodes.
func (c *Cluster) StorePack(contents [][]byte) *pb.Pack {
	builder, stored := pack.NewBuilder(nil), storedPack{contents: map[chunk.Hash][]byte{}}
	var refs []chunk.Ref
	var frame []byte
	for _, content := range contents {
		hash := chunk.ComputeHash(content)
		if stored.contents[hash] != nil {
			continue
		}
		if len(frame)+len(content) > chunk.MaxSize {
			builder.AddFrame(refs, chunk.Encode(nil, frame))
			refs, frame = nil, nil
		}
		stored.contents[hash] = slices.Clone(content)
		refs, frame = append(refs, chunk.Ref{Hash: hash, Size: len(content)}), append(frame, content...)
	}
	builder.AddFrame(refs, chunk.Encode(nil, frame))
	layout, data := builder.Finish()
	var err error
	stored.index, err = pack.ParseIndex(layout, slices.Clone(data[layout.FrameBytes:]))
	require.NoError(c.T, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.packs[string(layout.PackID.Bytes())] = stored
	return layout.ToProto([]*pb.Shard{{NodeId: 1, BootId: 1, StoredClock: c.clock}, {NodeId: 2, BootId: 1, StoredClock: c.clock}})
}

// Upload stores the chunks in one pack.
func (c *Cluster) Upload(_ context.Context, refs []chunk.Ref, read packclient.ReadFunc) ([]*pb.Pack, error) {
	if err := c.intercept("Upload"); err != nil {
		return nil, err
	}
	contents := make([][]byte, len(refs))
	for index, ref := range refs {
		var err error
		contents[index], err = read(index, make([]byte, ref.Size))
		require.NoError(c.T, cmp.Or(err, chunk.Verify(ref.Hash, contents[index])))
	}
	return []*pb.Pack{c.StorePack(contents)}, nil
}

func (c *Cluster) getPack(record *pb.Pack) storedPack {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.packs[string(record.Id)]
}

// LoadIndex returns the index of a pack that was stored.
func (c *Cluster) LoadIndex(_ context.Context, record *pb.Pack) (*pack.Index, error) {
	return c.getPack(record).index, nil
}

// CheckChunks finds no damage, because the packs are in memory.
func (c *Cluster) CheckChunks(context.Context, *pb.Pack, *pack.Index, []int) error { return nil }

// ReadChunks finds only the chunks that the workspace has inline or in a pack of the catalog.
func (c *Cluster) ReadChunks(_ context.Context, workspaceID id.Workspace, _ uint64, refs []chunk.Ref, deliver packclient.DeliverFunc) error {
	if err := c.intercept("ReadChunks"); err != nil {
		return err
	}
	snapshot := c.DB.NewSnapshot()
	defer snapshot.Close()
	view := state.NewView(snapshot)
	packs, err := view.ListWorkspacePacks(workspaceID)
	require.NoError(c.T, err)
	for _, ref := range refs {
		var content []byte
		for _, record := range packs {
			if content = c.getPack(record).contents[ref.Hash]; content != nil {
				break
			}
		}
		if content == nil {
			encoded, err := view.GetInlineChunk(workspaceID, ref.Hash)
			require.NoError(c.T, err)
			if _, content, err = chunk.DecodeVerified(ref.Hash[:], encoded); err != nil {
				return apierror.New(apierror.NotFound, "workspace %s has no chunk %s", workspaceID, ref.Hash)
			}
		}
		if err := deliver(ref.Hash, content); err != nil {
			return err
		}
	}
	return nil
}
