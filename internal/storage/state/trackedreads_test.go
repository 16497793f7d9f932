package state_test

import (
	"testing"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestListingPreconditionCoversOnlyNames(t *testing.T) {
	for _, test := range []struct {
		directory string
		changes   []string
		expected  apierror.Code
	}{
		{"", []string{"d/a=2", "d/new=1", "top=2"}, ""},
		{"", []string{"new=1"}, apierror.Conflict},
		{"", []string{"-top"}, apierror.Conflict},
		{"d", []string{"d.new=1", "d/a=2", "d/e/new=1", "d0=1"}, ""},
		{"d", []string{"d/e.new=1"}, apierror.Conflict},
		{"d", []string{"d/z=1"}, apierror.Conflict},
		{"d", []string{"-d/a"}, apierror.Conflict},
		{"empty", []string{"-empty"}, apierror.Conflict},
		{"empty", []string{"empty=1"}, apierror.Conflict},
	} {
		c := statetest.New(t)
		c.Create("source", "d/", "d/a=1", "d/e/", "d/e/b=1", "empty/", "top=1")
		c.Fork("source", 0, "fork")
		for _, workspace := range []string{"source", "fork"} {
			t.Log(workspace, test)
			command := c.Open(workspace, 0).NewCommit(statetest.NewDelta("d/own=1", "own=1"))
			c.Commit(workspace, statetest.NewDelta(test.changes...))
			command.GetCommit().Preconditions = []*pb.Precondition{{Path: []byte(test.directory), IsListing: true}}
			requireCode(t, test.expected, c.Apply(command))
		}
	}
}

func TestListingPreconditionCoversItsDirectoryAtVersion3(t *testing.T) {
	c := statetest.NewAtVersion(t, format.StateVersion3)
	c.Create("w", "a=1")
	command := c.Open("w", 0).NewCommit(statetest.NewDelta("own=1"))
	c.Commit("w", statetest.NewDelta("a=2"))
	command.GetCommit().Preconditions = []*pb.Precondition{{IsListing: true}}
	requireCode(t, apierror.Conflict, c.Apply(command))
}

func TestTrackedWorkspaceRefusesAnExecutorThatIgnoresTheRule(t *testing.T) {
	c := statetest.New(t)
	c.Create("w")
	c.Accept(statetest.NewCommand(&pb.UpdateConfigurationRequest{
		Workspace: "w", Rules: &pb.PathRules{TrackReads: []string{"**"}}, ReplacedKinds: &pb.RuleKinds{TrackReads: true},
	}))
	requireCode(t, apierror.InvalidArgument, c.Apply(statetest.NewCommand(&pb.OpenMount{MountId: statetest.NewID(), Workspace: "w"})))
	c.Accept(statetest.NewCommand(&pb.OpenMount{MountId: statetest.NewID(), Workspace: "w", KnowsTrackedReads: true}))
}
