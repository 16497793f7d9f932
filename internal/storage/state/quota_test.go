package state_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func setQuota(c *statetest.Cluster, prefix string, maxStoredBytes, maxWorkspaces int64) *pb.Result {
	return c.Apply(statetest.NewCommand(&pb.SetQuotaRequest{Prefix: prefix, MaxStoredBytes: &maxStoredBytes, MaxWorkspaces: &maxWorkspaces}))
}

func newCheckpoint(mount statetest.Mount, delta *pb.Delta) *pb.CreateCheckpoint {
	return &pb.CreateCheckpoint{CheckpointId: statetest.NewID(), MountId: mount.ID, WorkspaceId: mount.WorkspaceID, Payload: &pb.Payload{Delta: delta}}
}

// measureUsage sums the packs, inline chunks and metadata of every stored workspace and checkpoint under prefix.
func measureUsage(t *testing.T, c *statetest.Cluster, prefix string) (storedBytes, workspaceCount int64) {
	view := c.GetView()
	live, err := view.ListWorkspaces(&pb.ListWorkspacesRequest{Prefix: prefix})
	require.NoError(t, err)
	deleted, err := view.ListDeletedWorkspaces(prefix, nil, time.Now())
	require.NoError(t, err)
	hidden, err := view.ListHiddenWorkspaces()
	require.NoError(t, err)
	workspaces := append(deleted.Workspaces, live.Workspaces...)
	for _, workspace := range hidden {
		if strings.HasPrefix(workspace.Name, prefix) {
			workspaces = append(workspaces, workspace)
		}
	}
	checkpoints, err := view.ListCheckpointHolders(workspaces)
	require.NoError(t, err)
	for _, workspace := range append(workspaces, checkpoints...) {
		inventory, err := view.ReadInventory(id.Workspace(workspace.Id))
		require.NoError(t, err)
		storedBytes += view.MeasureMetadataBytes(workspace.Id)
		for _, record := range inventory.Packs {
			storedBytes += record.Pack.Size
		}
		for _, inline := range inventory.InlineChunks {
			storedBytes += int64(inline.EncodedSize)
		}
	}
	return storedBytes, int64(len(live.Workspaces))
}

func TestPrefixUsageMatchesTheRecordsAcrossAnUpgrade(t *testing.T) {
	prefixes := []string{"a/", "a/x/", "b/"}
	for seed := range uint64(4) {
		c, random := statetest.NewAtVersion(t, format.StateVersion3), rand.New(rand.NewPCG(seed, 0))
		c.Configure(10*time.Minute, time.Hour)
		newName := func() string { return fmt.Sprint([]string{"a/", "a/x/", "b/", ""}[random.IntN(4)], random.IntN(3)) }
		for step := range 400 {
			if step == 120 {
				c.RaiseFormatVersion()
			}
			name := newName()
			delta := statetest.NewDelta(fmt.Sprintf("file%d=%d", random.IntN(3), random.Int64()>>random.IntN(60)))
			if random.IntN(3) == 0 {
				delta = c.MoveToPack(delta)
			}
			workspace, err := c.GetView().GetWorkspace(&pb.GetWorkspaceRequest{Workspace: name})
			switch operation := random.IntN(12); {
			case operation == 0:
				c.Advance(4 * time.Minute)
			case err != nil && operation < 5:
				c.Apply(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: name, NewName: newName()}))
			case err != nil:
				c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: name, WorkspaceId: statetest.NewID(), Payload: &pb.Payload{Delta: delta}}))
			case operation < 3:
				c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: name}))
			case operation < 5:
				c.Apply(statetest.NewCommand(&pb.ForkWorkspace{Source: name, Name: newName(), WorkspaceId: statetest.NewID()}))
			case operation < 7:
				mount := c.Open(name, 0)
				c.Accept(statetest.NewCommand(newCheckpoint(mount, delta)))
				c.Close(mount)
			case operation < 8:
				_, err := gc.New(1, c, c, c).CollectWorkspace(t.Context(), id.Workspace(workspace.Id))
				require.NoError(t, err)
			default:
				c.Commit(name, delta)
			}
			for _, prefix := range prefixes {
				if step >= 120 {
					c.Advance(0)
					quota := setQuota(c, prefix, 0, 0).GetQuota()
					storedBytes, workspaceCount := measureUsage(t, c, prefix)
					require.Equal(t, []int64{storedBytes, workspaceCount}, []int64{quota.StoredBytes, quota.WorkspaceCount}, "seed %d, step %d, %s", seed, step, prefix)
				}
			}
		}
	}
}

func TestQuotaRefusesOnlyCallsThatAddData(t *testing.T) {
	c := statetest.New(t)
	c.Create("acme/team/w", "a=1", "b=2")
	c.Create("acme/deleted")
	c.Create("acme2/w")
	c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "acme/deleted"}))
	used := setQuota(c, "acme/", 0, 0).GetQuota().GetStoredBytes()
	requireCode(t, "", setQuota(c, "acme/", used+1, 0))
	c.Commit("acme/team/w", statetest.NewDelta("c=this commit reaches the quota"))

	mount := c.Open("acme/team/w", 0)
	checkpoint := newCheckpoint(mount, statetest.NewDelta("chunk=1"))
	checkpoint.IsLimitedByQuota = true
	create := statetest.NewCommand(&pb.CreateWorkspace{Name: "acme/new", WorkspaceId: statetest.NewID()})
	create.RequestKey = "create"
	for _, command := range []*pb.Command{
		mount.NewCommit(statetest.NewDelta("a=3")),
		mount.NewCommit(statetest.NewDelta("directory/")),
		statetest.NewCommand(&pb.StageDelta{StageId: statetest.NewID(), MountId: mount.ID, WorkspaceId: mount.WorkspaceID, Delta: statetest.NewDelta("a=3")}),
		statetest.NewCommand(checkpoint),
		statetest.NewCommand(&pb.ForkWorkspace{Source: "acme2/w", Name: "acme/fork", WorkspaceId: statetest.NewID()}),
		statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: "acme/deleted"}),
		create,
	} {
		requireCode(t, apierror.LimitExceeded, c.Apply(command))
	}
	c.Accept(mount.NewCommit(statetest.NewDelta("-b")))
	c.Accept(statetest.NewCommand(newCheckpoint(c.Open("acme/team/w", 0), statetest.NewDelta("chunk=1"))))
	c.Commit("acme2/w", statetest.NewDelta("a=1"))

	requireCode(t, "", setQuota(c, "acme/", 0, 2))
	create.RequestId = statetest.NewID()
	c.Accept(create)
	requireCode(t, apierror.LimitExceeded, c.Apply(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: "acme/deleted"})))
	c.Commit("acme/new", statetest.NewDelta("a=1"))
	c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "acme/new"}))
	c.Accept(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: "acme/deleted"}))
}

func TestCallThatReachesAQuotaHasABoundedOvershoot(t *testing.T) {
	c := statetest.New(t)
	c.Create("acme/w")
	requireCode(t, "", setQuota(c, "acme/", setQuota(c, "acme/", 0, 0).GetQuota().GetStoredBytes()+100, 0))
	mount, stageID := c.Open("acme/w", 0), statetest.NewID()
	stageBatch := func(index uint32, packBytes int64) *pb.Result {
		delta := c.MoveToPack(statetest.NewDelta(fmt.Sprintf("file%d=%d", index, index)))
		delta.Packs[0].Size = packBytes
		return c.Apply(statetest.NewCommand(&pb.StageDelta{StageId: stageID, BatchIndex: index, MountId: mount.ID, WorkspaceId: mount.WorkspaceID, Delta: delta}))
	}
	requireCode(t, "", stageBatch(0, 1000))
	requireCode(t, "", stageBatch(1, 1000))
	requireCode(t, apierror.LimitExceeded, stageBatch(2, state.MaxQuotaOvershoot))
}

func TestCommitsOfMetadataHaveABoundedOvershoot(t *testing.T) {
	c := statetest.New(t)
	c.Create("acme/w", "a=1", "b=2")
	requireCode(t, "", setQuota(c, "acme/", 1, 0))
	mount := c.Open("acme/w", 0)
	c.Accept(mount.NewCommit(statetest.NewDelta("-a", "renamed=")))

	requireCode(t, "", setQuota(c, "acme/", 0, 0))
	delta := c.MoveToPack(statetest.NewDelta("large=1"))
	delta.Packs[0].Size = state.MaxQuotaOvershoot
	c.Commit("acme/w", delta)
	formatDirectories := func(format string) (texts []string) {
		for index := range 200 {
			texts = append(texts, fmt.Sprintf(format, index))
		}
		return texts
	}
	c.Commit("acme/w", statetest.NewDelta(formatDirectories("d%d/")...))
	requireCode(t, "", setQuota(c, "acme/", 1, 0))
	mount = c.Open("acme/w", 0)
	requireCode(t, apierror.LimitExceeded, c.Apply(mount.NewCommit(statetest.NewDelta("again=", "-renamed"))))
	// One deletion exempts no other rows.
	requireCode(t, apierror.LimitExceeded, c.Apply(mount.NewCommit(statetest.NewDelta(append(formatDirectories("d%d/:700"), "-b")...))))
	c.Accept(mount.NewCommit(statetest.NewDelta("-b")))
	c.Accept(mount.NewCommit(statetest.NewDelta(formatDirectories("-d%d")...)))
}

func TestQuotasAreValidatedAndListed(t *testing.T) {
	c := statetest.New(t)
	for _, prefix := range []string{"", "/", "acme", "a//", "../"} {
		requireCode(t, apierror.InvalidArgument, setQuota(c, prefix, 1, 1))
	}
	requireCode(t, apierror.InvalidArgument, setQuota(c, "a/", -1, 1))
	for _, prefix := range []string{"a/", "a/b/", "b/", "c/"} {
		requireCode(t, "", setQuota(c, prefix, 1, 2))
	}
	requireCode(t, "", setQuota(c, "c/", 0, 0))
	c.Accept(statetest.NewCommand(&pb.SetQuotaRequest{Prefix: "b/", MaxWorkspaces: new(int64(3))}))
	listQuotas := func(request *pb.ListQuotasRequest) (texts []string) {
		response, err := c.GetView().ListQuotas(request)
		require.NoError(t, err)
		for _, quota := range response.Quotas {
			texts = append(texts, fmt.Sprintf("%s %d %d", quota.Prefix, quota.MaxStoredBytes, quota.MaxWorkspaces))
		}
		return texts
	}
	require.Equal(t, []string{"a/b/ 1 2", "b/ 1 3"}, listQuotas(&pb.ListQuotasRequest{After: "a/"}))
	require.Equal(t, []string{"a/ 1 2", "a/b/ 1 2"}, listQuotas(&pb.ListQuotasRequest{Prefix: "a/"}))
}

func TestTagsCountSinceVersion5(t *testing.T) {
	c := statetest.NewAtVersion4(t)
	workspaceID := c.Create("acme/a")
	setTag := func(name string, isDeletion bool) *pb.Result {
		return c.Apply(statetest.NewCommand(&pb.SetTag{Workspace: "acme/a", Name: name, Delete: isDeletion}))
	}
	initialBytes := c.GetView().GetMetadataBytes(workspaceID)
	requireCode(t, "", setTag("earlier", false))
	require.Equal(t, initialBytes, c.GetView().GetMetadataBytes(workspaceID))
	c.RaiseFormatVersion()
	c.Accept(statetest.NewCommand(&pb.SetQuotaRequest{Prefix: "acme/", MaxStoredBytes: new(initialBytes + 1)}))

	long := strings.Repeat("x", 255)
	requireCode(t, "", setTag(long, false))
	require.Greater(t, c.GetView().GetMetadataBytes(workspaceID), initialBytes+2*255)
	require.Equal(t, c.GetView().MeasureMetadataBytes(workspaceID), c.GetView().GetMetadataBytes(workspaceID))
	requireCode(t, apierror.LimitExceeded, setTag("beyond", false))
	requireCode(t, "", setTag(long, false))
	requireCode(t, "", setTag("earlier", true))
	requireCode(t, "", setTag(long, true))
	require.Equal(t, initialBytes, c.GetView().GetMetadataBytes(workspaceID))
	requireCode(t, "", setTag("beyond", false))
}

func TestRulesAndLabelsCountInEachFork(t *testing.T) {
	const ruleBytes, labelBytes = 1_000_000, 10_000
	c := statetest.New(t)
	c.Create("acme/a")
	c.Accept(statetest.NewCommand(&pb.SetQuotaRequest{Prefix: "acme/", MaxStoredBytes: new(int64(3 * ruleBytes))}))
	getUsage := func() int64 {
		page, err := c.GetView().ListQuotas(&pb.ListQuotasRequest{})
		require.NoError(t, err)
		return page.Quotas[0].StoredBytes
	}
	configure := func(glob, label string) {
		c.Accept(statetest.NewCommand(&pb.UpdateConfigurationRequest{
			Workspace: "acme/a", Rules: &pb.PathRules{Exclude: []string{glob}}, ReplacedKinds: &pb.RuleKinds{Exclude: true}, Labels: map[string]string{"key": label},
		}))
	}
	configure(strings.Repeat("x", ruleBytes), strings.Repeat("x", labelBytes))
	require.InDelta(t, ruleBytes+labelBytes, getUsage(), 1000)
	c.Fork("acme/a", 0, "acme/b")
	c.Fork("acme/a", 0, "acme/c")
	requireCode(t, apierror.LimitExceeded, c.Apply(statetest.NewCommand(&pb.ForkWorkspace{Source: "acme/a", Name: "acme/d", WorkspaceId: statetest.NewID()})))
	configure("x", "")
	require.InDelta(t, 2*ruleBytes, getUsage(), 1000)
}
