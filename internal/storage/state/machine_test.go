package state_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func requireCode(t *testing.T, expected apierror.Code, result *pb.Result) {
	t.Helper()
	require.Equal(t, string(expected), result.Error.GetCode(), result.Error.GetMessage())
}

// readContentRecords leaves out what a refusal writes: the clock, the result and its timer.
func readContentRecords(c *statetest.Cluster) map[string]string {
	records := c.ReadRecords()
	maps.DeleteFunc(records, func(key, _ string) bool { return strings.Contains("GRKQ", key[1:2]) })
	return records
}

func TestRefusedCommitWritesNothing(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "a=1")
	mount := c.Open("w", 0)
	manyFiles := statetest.NewDelta(listFiles(manifest.MaxBatchChanges, 100)...)
	for name, test := range map[string]struct {
		expected apierror.Code
		modify   func(*pb.Command, *pb.Delta)
	}{
		"no entry":         {apierror.InvalidArgument, func(_ *pb.Command, d *pb.Delta) { d.Changes[1].Entry = nil }},
		"missing chunk":    {apierror.InvalidArgument, func(_ *pb.Command, d *pb.Delta) { d.InlineChunks = d.InlineChunks[:1] }},
		"short hash":       {apierror.InvalidArgument, func(_ *pb.Command, d *pb.Delta) { d.InlineChunks[1].Hash = []byte{1} }},
		"pack without ID":  {apierror.InvalidArgument, func(_ *pb.Command, d *pb.Delta) { d.Packs = []*pb.Pack{{}} }},
		"no request ID":    {apierror.InvalidArgument, func(r *pb.Command, _ *pb.Delta) { r.RequestId = []byte{} }},
		"other workspace":  {apierror.InvalidArgument, func(r *pb.Command, _ *pb.Delta) { r.GetCommit().WorkspaceId = statetest.NewID() }},
		"other executor":   {apierror.PermissionDenied, func(r *pb.Command, _ *pb.Delta) { r.Session = "executor-1" }},
		"too many changes": {apierror.LimitExceeded, func(_ *pb.Command, d *pb.Delta) { d.Changes = manyFiles.Changes }},
		"long name":        {apierror.LimitExceeded, func(_ *pb.Command, d *pb.Delta) { d.Changes[1].Entry.Path = []byte(strings.Repeat("z", 256)) }},
		"long message":     {apierror.LimitExceeded, func(r *pb.Command, _ *pb.Delta) { r.GetCommit().Message = strings.Repeat("m", 1<<17) }},
		"rejected":         {apierror.NotFound, func(r *pb.Command, _ *pb.Delta) { r.Rejection = &pb.Error{Code: "not_found"} }},
		"bad precondition": {apierror.InvalidArgument, func(r *pb.Command, _ *pb.Delta) {
			r.GetCommit().Preconditions = []*pb.Precondition{{Path: []byte("/a")}}
		}},
		"workspace too large": {apierror.LimitExceeded, func(_ *pb.Command, d *pb.Delta) {
			d.Changes = d.Changes[1:]
			entry := d.Changes[0].Entry
			entry.Size, entry.Chunks = manifest.MaxWorkspaceBytes, []byte(strings.Repeat(string(entry.Chunks), chunk.Count(manifest.MaxWorkspaceBytes)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			delta := statetest.NewDelta("a=2", "b=3")
			command, before := mount.NewCommit(delta), readContentRecords(c)
			test.modify(command, delta)
			requireCode(t, test.expected, c.Apply(command))
			require.Equal(t, before, readContentRecords(c))
		})
	}
}

func TestRequestIDIsBoundToItsOperation(t *testing.T) {
	c := statetest.New(t)
	c.Create("w")
	command := c.Open("w", 0).NewCommit(statetest.NewDelta("a=1"))
	c.Accept(command)
	command.WallTimeNs, command.ElapsedNs = 5, 5
	require.EqualValues(t, 2, c.Accept(command).Generation.Generation)
	command.GetCommit().Payload.Delta = statetest.NewDelta("b=1")
	requireCode(t, apierror.InvalidArgument, c.Apply(command))
}

func TestConflictsAreBounded(t *testing.T) {
	c := statetest.New(t)
	c.Create("w")
	first, second := c.Open("w", 0), c.Open("w", 0)
	var result *pb.Result
	for _, mount := range []statetest.Mount{first, second} {
		command, stageID := mount.NewCommit(nil), statetest.NewID()
		for batchIndex := range uint32(3) {
			var texts []string
			for i := range 1000 {
				texts = append(texts, fmt.Sprintf("%d-%04d=", batchIndex, i))
			}
			c.Accept(statetest.NewCommand(&pb.StageDelta{
				StageId: stageID, BatchIndex: batchIndex, MountId: mount.ID, WorkspaceId: mount.WorkspaceID, Delta: statetest.NewDelta(texts...),
			}))
		}
		command.GetCommit().Payload = &pb.Payload{StageId: stageID, BatchCount: 3}
		result = c.Apply(command)
	}
	require.Len(t, result.Error.GetConflicts(), state.MaxConflicts)
}

func TestDelayedOpenCannotReviveAnExpiredMount(t *testing.T) {
	c := statetest.New(t)
	c.Configure(time.Hour, time.Second)
	c.Create("w", "a=1")
	open := statetest.NewCommand(&pb.OpenMount{MountId: statetest.NewID(), Workspace: "w"})
	c.Accept(open)
	c.Commit("w", statetest.NewDelta("a=2"))
	require.EqualValues(t, 1, c.Accept(open).Generation.Generation)
	c.Advance(2 * time.Second)
	requireCode(t, apierror.RequestExpired, c.Apply(open))
}

func TestRenewalReleasesOnlyWhatTheSessionHasSeen(t *testing.T) {
	c := statetest.New(t)
	c.Create("w")
	listed, unknownID := c.Open("w", 0), statetest.NewID()
	for range 600 {
		c.Open("w", 0)
	}
	renewal := &pb.RenewSession{ObservedIndex: c.GetIndex(), LiveIds: [][]byte{listed.ID, unknownID}}
	later := c.Open("w", 0)
	require.Equal(t, [][]byte{unknownID}, c.Accept(statetest.NewCommand(renewal)).ExpiredMountIds)
	response, err := c.GetView().ListOpenMounts(&pb.ListOpenMountsRequest{})
	require.NoError(t, err)
	require.Len(t, response.Mounts, 2)
	require.ElementsMatch(t, [][]byte{listed.ID, later.ID}, [][]byte{response.Mounts[0].MountId, response.Mounts[1].MountId})
}

func TestReceiptsMustSatisfyI1(t *testing.T) {
	for name, invalidate := range map[string]func(*statetest.Cluster, *pb.Pack){
		"one replica":    func(_ *statetest.Cluster, pack *pb.Pack) { pack.Shards = pack.Shards[:1] },
		"one node twice": func(_ *statetest.Cluster, pack *pb.Pack) { pack.Shards[1] = pack.Shards[0] },
		"not a member":   func(_ *statetest.Cluster, pack *pb.Pack) { pack.Shards[1].NodeId = 9 },
		"rebooted":       func(c *statetest.Cluster, _ *pb.Pack) { c.Membership.Members[1].BootId++ },
		"leaving, and the removal leaves f as it is": func(c *statetest.Cluster, _ *pb.Pack) {
			c.Membership.Members[1].Status = pb.MemberStatus_MEMBER_STATUS_LEAVING
			c.Membership.Members = append(c.Membership.Members, &pb.Member{Id: 4, Status: pb.MemberStatus_MEMBER_STATUS_VOTER})
		},
		"both leaving": func(c *statetest.Cluster, _ *pb.Pack) {
			c.Membership.Members[0].Status, c.Membership.Members[1].Status = pb.MemberStatus_MEMBER_STATUS_LEAVING, pb.MemberStatus_MEMBER_STATUS_LEAVING
		},
		"below horizon": func(c *statetest.Cluster, _ *pb.Pack) { c.Advance(state.UploadGrace + 1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := statetest.New(t)
			c.Create("w")
			mount, delta := c.Open("w", 0), c.MoveToPack(statetest.NewDelta("a=1"))
			invalidate(c, delta.Packs[0])
			requireCode(t, apierror.UploadExpired, c.Apply(mount.NewCommit(delta)))
		})
	}
}

func TestUpdatePackIsConditionalAndDropsTheOldLayout(t *testing.T) {
	c := statetest.New(t)
	packs, err := func(workspaceID []byte) ([]*pb.Pack, error) {
		return c.GetView().ListWorkspacePacks(id.Workspace(workspaceID))
	}(c.Create("w", "a=1"))
	require.NoError(t, err)
	original := packs[0]
	update := func(version uint64, layoutID []byte, dataShards uint32, shards ...*pb.Shard) *pb.Result {
		return c.Apply(statetest.NewCommand(&pb.UpdatePack{Pack: &pb.Pack{
			Id: original.Id, Version: version, LayoutId: layoutID, DataShards: dataShards, ParityShards: dataShards - 1, Shards: shards,
		}}))
	}
	newShard := func(nodeID uint64, index uint32) *pb.Shard {
		return &pb.Shard{NodeId: nodeID, Index: index, BootId: 1, StoredClock: c.GetClock()}
	}
	isDropped := func() bool {
		isDropped, err := c.GetView().IsLayoutDropped(id.Layout(original.LayoutId))
		require.NoError(t, err)
		return isDropped
	}
	c.Advance(time.Hour)
	requireCode(t, apierror.UploadExpired, update(1, original.LayoutId, 1, original.Shards[0]))
	requireCode(t, "", update(1, original.LayoutId, 1, original.Shards[0], newShard(3, 0)))
	requireCode(t, apierror.Conflict, update(1, original.LayoutId, 1, original.Shards...))
	requireCode(t, apierror.UploadExpired, update(2, original.LayoutId, 1, original.Shards...))

	encodedID := statetest.NewID()
	requireCode(t, apierror.UploadExpired, update(2, encodedID, 2, newShard(1, 0), newShard(2, 1), newShard(3, 1)))
	require.False(t, isDropped())
	requireCode(t, "", update(2, encodedID, 2, newShard(1, 0), newShard(2, 1), newShard(3, 2)))
	require.True(t, isDropped())

	// A file that was stored at the last moment of the drop may be deleted, so its receipt must never count.
	c.Advance(state.UploadGrace)
	require.True(t, isDropped())
	late := []*pb.Shard{newShard(1, 0), newShard(2, 0)}
	for _, delay := range []time.Duration{1, state.UploadGrace - 1, 1, time.Hour} {
		c.Advance(delay)
		require.False(t, isDropped())
		requireCode(t, apierror.UploadExpired, update(3, original.LayoutId, 1, late...))
	}
	require.Zero(t, c.CountRecords()["L"])
}

func TestListPackedChunksLeavesOutOtherOrigins(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "same=1", "source=2")
	delta := statetest.NewDelta("copy=2", "inline=3", "packed=4", "same=1")
	delta.Changes[0].Sources = []*pb.Source{{Generation: 1, Path: []byte("source")}}
	delta.InlineChunks, delta.Packs = delta.InlineChunks[1:2], []*pb.Pack{c.StorePack([][]byte{[]byte("4")})}
	command := c.Open("w", 0).NewCommit(delta)
	hashes, packs, err := c.GetView().ListPackedChunks(command)
	require.NoError(t, err)
	require.Equal(t, []chunk.Hash{chunk.ComputeHash([]byte("4"))}, hashes)
	require.Equal(t, delta.Packs, packs)

	c.Advance(state.UploadGrace + 1)
	hashes, _, err = c.GetView().ListPackedChunks(command)
	require.NoError(t, err)
	require.Empty(t, hashes, "the pack may be gone, and apply must get to refuse it")
}

func TestListsArePaged(t *testing.T) {
	c := statetest.New(t)
	c.Create("w")
	rewriteFile(c, "a", 1200)
	for i := range 1200 {
		c.Create(fmt.Sprintf("w%04d", i))
	}
	workspaces, err := c.GetView().ListWorkspaces(&pb.ListWorkspacesRequest{})
	require.NoError(t, err)
	require.True(t, workspaces.More)
	rest, err := c.GetView().ListWorkspaces(&pb.ListWorkspacesRequest{After: workspaces.Workspaces[999].Name})
	require.NoError(t, err)
	require.Equal(t, []any{"w0999", 201, false}, []any{rest.Workspaces[0].Name, len(rest.Workspaces), rest.More})

	log, err := c.GetView().ReadLog(&pb.ReadLogRequest{Workspace: "w"})
	require.NoError(t, err)
	log, err = c.GetView().ReadLog(&pb.ReadLogRequest{Workspace: "w", BeforeGeneration: log.NextGeneration})
	require.NoError(t, err)
	require.Equal(t, []uint64{201, 201, 0}, []uint64{log.Generations[0].Generation, uint64(len(log.Generations)), log.NextGeneration})
}

// FuzzApply applies two arbitrary entries to a state with an open mount, a queued stage and an import.
func FuzzApply(f *testing.F) {
	newID := func(text string) []byte { return []byte(strings.Repeat(text, id.Size)) }
	workspaceID, mountID := newID("w"), newID("m")
	var entries [][]byte
	for i, operation := range []proto.Message{
		&pb.CreateWorkspace{Name: "w", WorkspaceId: workspaceID, Payload: &pb.Payload{Delta: statetest.NewDelta("a=1", "d/", "d/x=2")}},
		&pb.OpenMount{MountId: mountID, Workspace: "w"},
		&pb.StageDelta{StageId: newID("i"), WorkspaceId: newID("v"), Delta: statetest.NewDelta("e/")},
		&pb.StageDelta{StageId: newID("s"), MountId: mountID, WorkspaceId: workspaceID, Delta: statetest.NewDelta("-d", "-d/x")},
		&pb.StageDelta{StageId: newID("s"), BatchIndex: 1, MountId: mountID, WorkspaceId: workspaceID, Delta: statetest.NewDelta("e/")},
		&pb.Commit{MountId: mountID, WorkspaceId: workspaceID, Payload: &pb.Payload{StageId: newID("s"), BatchCount: 2}},

		&pb.Commit{MountId: mountID, WorkspaceId: workspaceID, Payload: &pb.Payload{Delta: statetest.NewDelta("-a", "d/y=3")}, Preconditions: []*pb.Precondition{{}}},
		&pb.CreateWorkspace{Name: "v", WorkspaceId: newID("v"), Payload: &pb.Payload{StageId: newID("i"), BatchCount: 1}},
		&pb.ForkWorkspace{Source: "w", Name: "f", WorkspaceId: newID("f")},
		&pb.SetTag{Workspace: "w", Name: "t"}, &pb.SetRules{Workspace: "w"}, &pb.DeleteWorkspace{Workspace: "w"}, &pb.UndeleteWorkspace{Workspace: "w"},
		&pb.CloseMounts{MountIds: [][]byte{mountID}}, &pb.AbortStage{StageId: newID("i")}, &pb.RenewSession{ObservedIndex: 9}, &pb.Tick{},
		&pb.UpdatePack{}, &pb.ExpireGenerations{WorkspaceId: workspaceID, Generations: []uint64{1}}, &pb.FinishCollection{WorkspaceId: workspaceID},
		&pb.PruneRecords{WorkspaceId: workspaceID, Keys: [][]byte{[]byte("dd")}, OldestGeneration: 1},
		&pb.CompactWorkspace{WorkspaceId: workspaceID, SweepIndex: 9, RemovedInlineHashes: [][]byte{statetest.NewDelta("a=1").InlineChunks[0].Hash}},
	} {
		command := statetest.NewCommand(operation)
		command.RequestId = newID(string(rune('A' + i)))
		encoded, err := proto.Marshal(command)
		require.NoError(f, err)
		entries = append(entries, encoded)
		f.Add(encoded, entries[i/2])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var replicas []map[string]string
		for range 2 {
			c := statetest.New(t)
			for _, entry := range entries[:6] {
				require.Nil(t, c.ApplyEncoded(entry).Error)
			}
			mayLackRows := false
			for _, entry := range [][]byte{first, second, entries[5]} {
				mayLackRows = c.ApplyEncoded(entry).Error == nil && prunesRows(entry) || mayLackRows
			}
			replicas = append(replicas, c.ReadRecords())
			if c.Advance(time.Hour); !mayLackRows {
				checkWorkspaces(c)
			}
		}
		require.Equal(t, replicas[0], replicas[1])
	})
}

// prunesRows reports whether entry names a row or a publication to delete. Apply trusts the storage node that chose it, so it may be live.
func prunesRows(entry []byte) bool {
	command := &pb.Command{}
	return proto.Unmarshal(entry, command) == nil && slices.ContainsFunc(command.GetPruneRecords().GetKeys(), func(key []byte) bool {
		return len(key) > 0 && (key[0] == 'r' || key[0] == 'u')
	})
}

// checkWorkspaces checks that each head is a well-formed tree with the recorded digest.
func checkWorkspaces(c *statetest.Cluster) {
	response, err := c.GetView().ListWorkspaces(&pb.ListWorkspacesRequest{})
	require.NoError(c.T, err)
	for _, workspace := range response.Workspaces {
		entries, _, err := c.ReadChanges(workspace.Id, 0, 0)
		require.NoError(c.T, err)
		log, err := c.GetView().ReadLog(&pb.ReadLogRequest{Workspace: workspace.Name, Limit: 1})
		require.NoError(c.T, err)
		tree := manifest.Tree{}.Apply(entries)
		require.NoError(c.T, tree.ValidateSince(manifest.Tree{}))
		require.Equal(c.T, tree.PlainDigest(), manifest.Digest(log.Generations[0].Digest))
	}
}
