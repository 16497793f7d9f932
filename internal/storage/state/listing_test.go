package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func updateLabels(c *statetest.Cluster, workspace string, labels map[string]string) *pb.Result {
	return c.Apply(statetest.NewCommand(&pb.UpdateLabelsRequest{Workspace: workspace, Labels: labels}))
}

func TestFilteredPageScansABoundedNumberOfNames(t *testing.T) {
	c := statetest.New(t)
	for index := range state.MaxScannedNames + 2 {
		c.Create(fmt.Sprintf("w%05d", index))
	}
	lastName, labels := fmt.Sprintf("w%05d", state.MaxScannedNames+1), map[string]string{"plan": "pro"}
	requireCode(t, "", updateLabels(c, lastName, labels))
	page, err := c.GetView().ListWorkspaces(&pb.ListWorkspacesRequest{Labels: labels})
	require.NoError(t, err)
	require.Empty(t, page.Workspaces)
	require.True(t, page.More)
	page, err = c.GetView().ListWorkspaces(&pb.ListWorkspacesRequest{Labels: labels, After: page.NextAfter})
	require.NoError(t, err)
	require.Len(t, page.Workspaces, 1)
	require.Equal(t, lastName, page.Workspaces[0].Name)
	require.False(t, page.More)
}

func TestInvalidLabelsChangeNothing(t *testing.T) {
	c := statetest.New(t)
	c.Create("w")
	requireCode(t, "", updateLabels(c, "w", map[string]string{"a": "1"}))
	requireCode(t, apierror.NotFound, updateLabels(c, "other", map[string]string{"a": "1"}))
	requireCode(t, apierror.InvalidArgument, updateLabels(c, "w", map[string]string{"": "1", "b": "2"}))
	requireCode(t, apierror.InvalidArgument, updateLabels(c, "w", map[string]string{"b=": "2"}))
	requireCode(t, apierror.LimitExceeded, updateLabels(c, "w", map[string]string{"b": strings.Repeat("x", 16<<10)}))
	require.Equal(t, map[string]string{"a": "1"}, updateLabels(c, "w", nil).Workspace.Labels)
}

func TestListingLeavesOutThePathRules(t *testing.T) {
	const forkCount = 20
	c := statetest.New(t)
	c.Create("template")
	c.Accept(statetest.NewCommand(&pb.SetRules{Workspace: "template", Rules: &pb.PathRules{Exclude: []string{strings.Repeat("x", 250_000)}}}))
	for index := range forkCount {
		c.Fork("template", 0, fmt.Sprint(index))
	}
	page, err := c.GetView().ListWorkspaces(&pb.ListWorkspacesRequest{})
	require.NoError(t, err)
	require.Len(t, page.Workspaces, forkCount+1)
	require.Less(t, proto.Size(page), 10_000)
}
