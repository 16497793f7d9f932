package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestConfigurationChangesAsAWholeSinceVersion4(t *testing.T) {
	c := statetest.NewAtVersion(t, format.StateVersion3)
	c.Create("w")
	c.Accept(statetest.NewCommand(&pb.SetRules{Workspace: "w", Rules: &pb.PathRules{Atomic: []string{"index/"}}}))
	update := &pb.UpdateConfigurationRequest{
		Workspace: "w", Rules: &pb.PathRules{Exclude: []string{"*.tmp"}}, ReplacedKinds: &pb.RuleKinds{Exclude: true}, MaxBytes: new(int64(10)),
	}
	requireCode(t, apierror.InvalidArgument, c.Apply(statetest.NewCommand(update)))

	c.RaiseFormatVersion()
	update.Labels = map[string]string{"a=b": "c"}
	requireCode(t, apierror.InvalidArgument, c.Apply(statetest.NewCommand(update)))
	workspace, err := c.GetView().GetWorkspace(&pb.GetWorkspaceRequest{Workspace: "w"})
	require.NoError(t, err)
	require.Empty(t, workspace.GetRules().GetExclude())
	require.Zero(t, workspace.GetMaxBytes())

	update.Labels = map[string]string{"plan": "pro"}
	workspace = c.Accept(statetest.NewCommand(update)).GetWorkspace()
	require.Equal(t, []any{[]string{"index/"}, []string{"*.tmp"}, int64(10), update.Labels},
		[]any{workspace.GetRules().GetAtomic(), workspace.GetRules().GetExclude(), workspace.GetMaxBytes(), workspace.GetLabels()})
}
