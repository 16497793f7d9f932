package state_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func applyOperation(c *statetest.Cluster, operation proto.Message) error {
	return apierror.FromProto(c.Apply(statetest.NewCommand(operation)).GetError())
}

func createInCell(c *statetest.Cluster, name string, cell int) error {
	return applyOperation(c, &pb.CreateWorkspace{Name: name, WorkspaceId: id.NewWorkspace(cell).Bytes()})
}

func TestCellZeroAssignsNothingAfterALossUntilItHasEveryList(t *testing.T) {
	c := statetest.New(t)
	require.NoError(t, createInCell(c, "own/a", 0))
	applyFence(t, c)
	require.NoError(t, createInCell(c, "own/b", 0))
	require.True(t, apierror.IsWrongCell(createInCell(c, "other/a", 0)))
	_, err := c.GetView().GetWorkspace(&pb.GetWorkspaceRequest{Workspace: "other/a"})
	require.True(t, apierror.IsWrongCell(err))

	imported := &pb.ImportNamespaces{CellCount: 2, Namespaces: []*pb.Namespace{{Name: "other", Cell: 1}}}
	require.True(t, apierror.HasCode(applyOperation(c, imported), apierror.Conflict), "an import from before the loss")
	imported.MapEpoch = c.Apply(statetest.NewCommand(&pb.Tick{KeepSettings: true})).GetClusterEpoch()
	require.NoError(t, applyOperation(c, imported))
	require.True(t, apierror.HasCode(applyOperation(c, &pb.AssignNamespace{Name: "new"}), apierror.Unavailable))
	imported.IsLast = true
	require.NoError(t, applyOperation(c, imported))
	require.EqualValues(t, 1, c.Accept(statetest.NewCommand(&pb.AssignNamespace{Name: "other", Cell: new(uint32(0))})).GetNamespace().GetCell())
	require.True(t, apierror.IsWrongCell(createInCell(c, "other/a", 0)))
	require.True(t, apierror.IsWrongCell(createInCell(c, "new/a", 0)), "a creation assigns only while there is one cell")
}

func TestCellAcceptsOnlyItsOwnNamespacesAndIDs(t *testing.T) {
	c := statetest.NewInCell(t, 1)
	for _, name := range []string{"plain", "own/a"} {
		require.True(t, apierror.IsWrongCell(createInCell(c, name, 1)), name)
	}
	require.NoError(t, applyOperation(c, &pb.SetMapEpoch{MapEpoch: []byte("second")}))
	require.True(t, apierror.HasCode(applyOperation(c, &pb.SetMapEpoch{MapEpoch: []byte("first")}), apierror.Conflict), "a delayed request")
	require.True(t, apierror.IsWrongCell(applyOperation(c, &pb.ClaimNamespace{Name: "own", MapEpoch: []byte("first")})))
	require.NoError(t, applyOperation(c, &pb.ClaimNamespace{Name: "own", MapEpoch: []byte("second")}))
	require.True(t, apierror.HasCode(createInCell(c, "own/a", 0), apierror.InvalidArgument))
	require.NoError(t, createInCell(c, "own/a", 1))
}

func TestYieldedNamespaceIsRenamedInBoundedSteps(t *testing.T) {
	c := statetest.New(t)
	longName := "acme/" + strings.Repeat("n", manifest.MaxNameBytes-len("acme/"))
	names := []string{longName, "acme/deleted", "acme/expired", "acme-other/a"}
	for index := range 300 {
		names = append(names, fmt.Sprint("acme/", index))
	}
	for _, name := range names {
		require.NoError(t, createInCell(c, name, 0))
	}
	require.NoError(t, applyOperation(c, &pb.DeleteWorkspace{Workspace: "acme/expired"}))
	c.Advance(state.DefaultRetention + time.Hour)
	previousID := c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "acme/deleted"})).GetWorkspace().GetId()
	require.NoError(t, createInCell(c, "acme/deleted", 0))
	require.NoError(t, applyOperation(c, &pb.DeleteWorkspace{Workspace: "acme/deleted"}))
	require.NoError(t, applyOperation(c, &pb.SetQuotaRequest{Prefix: "acme/", MaxWorkspaces: new(int64(1000))}))
	epoch := c.Apply(statetest.NewCommand(&pb.Tick{KeepSettings: true})).GetClusterEpoch()
	request := &pb.YieldNamespace{Name: "acme", OwnerCell: 1}
	require.True(t, apierror.HasCode(applyOperation(c, request), apierror.InvalidArgument), "cell 1 is not open")
	require.NoError(t, applyOperation(c, &pb.ImportNamespaces{CellCount: 2, MapEpoch: epoch, IsLast: true}))
	for _, isInProgress := range []bool{true, false, false} {
		require.Equal(t, isInProgress, c.Step(statetest.NewCommand(request)).GetInProgress())
	}

	_, err := c.GetView().GetWorkspace(&pb.GetWorkspaceRequest{Workspace: "acme/0"})
	require.True(t, apierror.IsWrongCell(err))
	listing, err := c.GetView().ListWorkspaces(&pb.ListWorkspacesRequest{Prefix: "displaced-"})
	require.NoError(t, err)
	require.Len(t, listing.GetWorkspaces(), 301)
	for _, workspace := range listing.GetWorkspaces() {
		require.NoError(t, manifest.ValidateName("workspace", workspace.GetName()))
	}
	namespace := manifest.GetNamespace(listing.GetWorkspaces()[0].GetName())
	require.NoError(t, applyOperation(c, &pb.UndeleteWorkspace{Workspace: namespace + "/acme/deleted"}))
	undeletion := &pb.UndeleteWorkspace{Workspace: namespace + "/acme/deleted", WorkspaceId: previousID, NewName: namespace + "/previous"}
	require.NoError(t, applyOperation(c, undeletion))
	quota := c.Accept(statetest.NewCommand(&pb.SetQuotaRequest{Prefix: namespace + "/"})).GetQuota()
	require.EqualValues(t, 303, quota.GetWorkspaceCount())
	quotas, err := c.GetView().ListQuotas(&pb.ListQuotasRequest{})
	require.NoError(t, err)
	require.Empty(t, quotas.GetQuotas())
	record, err := c.GetView().GetCellRecord()
	require.NoError(t, err)
	require.Equal(t, []uint64{2, 1}, record.GetNamespaceCounts())
}

func TestNewCellHasNoRevocationsUntilItIsAdded(t *testing.T) {
	c := statetest.NewInCell(t, 1)
	clusterID := c.Membership.GetClusterId()
	horizon, isReconciled, err := c.GetView().GetRevocationHorizon(clusterID)
	require.NoError(t, err)
	require.EqualValues(t, math.MaxInt64, horizon)
	require.False(t, isReconciled)

	restoreTime := format.GetFoundingTime(clusterID) + 100
	require.NoError(t, applyOperation(c, &pb.LowerRevocationHorizon{Horizon: restoreTime}))
	require.NoError(t, applyOperation(c, &pb.LowerRevocationHorizon{Horizon: restoreTime + 1}))
	require.True(t, apierror.HasCode(applyOperation(c, &pb.LowerRevocationHorizon{ClusterEpoch: []byte("lost")}), apierror.Conflict))
	horizon, isReconciled, err = c.GetView().GetRevocationHorizon(clusterID)
	require.NoError(t, err)
	require.Equal(t, restoreTime, horizon)
	require.True(t, isReconciled)
}
