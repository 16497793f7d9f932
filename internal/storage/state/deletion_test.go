package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestWorkspaceThatVersion1HidIsRecoverable(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	c.Configure(time.Hour, time.Hour)
	var workspaceIDs [][]byte
	for range 3 {
		workspaceIDs = append(workspaceIDs, c.Create("w"))
		c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "w"}))
		c.Advance(25 * time.Minute)
	}
	c.RaiseFormatVersion()
	now := time.Now()
	page, err := c.GetView().ListDeletedWorkspaces("", nil, now)
	require.NoError(t, err)
	ages := map[string]time.Duration{}
	for _, info := range page.Workspaces {
		ages[string(info.Id)] = now.Sub(time.Unix(0, info.DeletedNs))
	}
	require.Equal(t, map[string]time.Duration{string(workspaceIDs[1]): 50 * time.Minute, string(workspaceIDs[2]): 25 * time.Minute}, ages)

	undelete := func(name string, index int) *pb.Result {
		return c.Apply(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: name, WorkspaceId: workspaceIDs[index], NewName: "recovered"}))
	}
	require.EqualValues(t, apierror.NotFound, undelete("w", 0).Error.GetCode())
	require.EqualValues(t, apierror.NotFound, undelete("other", 1).Error.GetCode())
	require.Nil(t, undelete("w", 1).Error)
	require.Equal(t, workspaceIDs[2], c.Accept(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: "w"})).Workspace.Id)
	c.Advance(2 * time.Hour)
	require.Equal(t, workspaceIDs[1], c.Open("recovered", 0).WorkspaceID)
}

func TestInterruptedForkReleasesItsSource(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	var texts []string
	for index := range 5000 {
		texts = append(texts, fmt.Sprintf("%04d=", index))
	}
	c.Create("w", texts...)
	c.RaiseFormatVersion() // A fork copies a generation that has no keyed sum.
	fork := statetest.NewCommand(&pb.ForkWorkspace{Source: "w", Name: "f", WorkspaceId: statetest.NewID()})
	for range 3 {
		require.True(t, c.Step(fork).InProgress, "a slow fork goes on")
		c.Advance(time.Minute)
	}
	require.EqualValues(t, apierror.Busy, c.Apply(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "w"})).Error.GetCode())
	c.Advance(45 * time.Second)
	c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "w"}))
}
