package state_test

import (
	"encoding/hex"
	"errors"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func newCommitAfter(mount statetest.Mount, lastGeneration uint64, text string, preconditions ...*pb.Precondition) *pb.Command {
	command := mount.NewCommit(statetest.NewDelta(text))
	command.GetCommit().LastGeneration, command.GetCommit().Preconditions = &lastGeneration, preconditions
	return command
}

func TestForgottenCommitFromVersion1RefusesTheMount(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	c.Create("w", "input=1")
	mount, unused := c.Open("w", 0), c.Open("w", 0)
	first := c.Accept(mount.NewCommit(statetest.NewDelta("first=1"))).GetGeneration().GetGeneration()
	second := c.Accept(mount.NewCommit(statetest.NewDelta("input=2"))).GetGeneration().GetGeneration()
	c.Commit("w", statetest.NewDelta("other=1"))
	c.RaiseFormatVersion()

	precondition := &pb.Precondition{Path: []byte("input")}
	for _, lastGeneration := range []uint64{0, first} {
		for _, preconditions := range [][]*pb.Precondition{nil, {precondition}} {
			require.EqualValues(t, apierror.BaseExpired, c.Apply(newCommitAfter(mount, lastGeneration, "output=1", preconditions...)).GetError().GetCode())
		}
	}
	c.Accept(newCommitAfter(mount, second, "output=2", precondition))
	c.Accept(newCommitAfter(unused, 0, "unused=1"))
}

func TestSearchForForgottenCommitsIsBounded(t *testing.T) {
	t.Parallel()
	c := statetest.NewAtVersion1(t)
	c.Create("w", "input=1")
	mount, writer := c.Open("w", 0), c.Open("w", 0)
	for index := range 4097 {
		c.Accept(writer.NewCommit(statetest.NewDelta("file" + strconv.Itoa(index) + "=1")))
	}
	c.RaiseFormatVersion()
	require.EqualValues(t, apierror.BaseExpired, c.Apply(newCommitAfter(mount, 0, "output=1", &pb.Precondition{Path: []byte("input")})).GetError().GetCode())
	c.Accept(newCommitAfter(mount, 0, "output=1"))
}

func TestCommitAfterARebaseWithoutAPinIsFound(t *testing.T) {
	c := statetest.New(t)
	workspaceID := c.Create("w", "log=1")
	expired := c.Open("w", 0)
	c.Close(expired)
	rebased := expired
	rebased.ID = statetest.NewID()
	c.Accept(statetest.NewCommand(&pb.OpenMount{MountId: rebased.ID, Workspace: "w", ReplacedMountId: expired.ID, PublicMountId: "public"}))
	c.Accept(rebased.NewCommit(statetest.NewDelta("log=2")))
	c.Commit("w", statetest.NewDelta("other=1"))

	for publicID, expectedCount := range map[string]int{"public": 1, "other": 0, "": 0} {
		response, err := c.GetView().FindCommittedChanges(&pb.FindCommittedChangesRequest{
			WorkspaceId: workspaceID, MountId: expired.ID, PublicMountId: publicID, LastGeneration: 1,
			Changes: []*pb.CheckpointedChange{{Path: []byte("log"), BaseGeneration: 1}, {Path: []byte("other"), BaseGeneration: 1}},
		})
		require.NoError(t, err)
		require.Len(t, response.GetConflicts(), expectedCount, "public ID %q", publicID)
	}
}

// newUntaggedID is id.NewMount of release 53cc2b5.
func newUntaggedID(string) id.Mount { return id.New[id.Mount]() }

// findCommitAfterRebases rebases a mount twice at version 3 and commits. It searches as an executor that knows only knownRebaseCount of the rebases.
func findCommitAfterRebases(t *testing.T, knownRebaseCount int, hasLeaseExpired bool, newMountID func(publicID string) id.Mount) bool {
	c := statetest.NewAtVersion(t, format.StateVersion3)
	workspaceID := c.Create("w", "log=1")
	mount := c.Open("w", 0)
	mountIDs := [][]byte{mount.ID}
	for range 2 {
		replaced := mount
		if mount.ID = newMountID(hex.EncodeToString(mountIDs[0])).Bytes(); hasLeaseExpired {
			c.Close(replaced)
		}
		c.Accept(statetest.NewCommand(&pb.OpenMount{MountId: mount.ID, Workspace: "w", ReplacedMountId: replaced.ID}))
		mountIDs = append(mountIDs, mount.ID)
	}
	c.Accept(mount.NewCommit(statetest.NewDelta("log=2")))
	response, err := c.GetView().FindCommittedChanges(&pb.FindCommittedChangesRequest{
		WorkspaceId: workspaceID, MountId: mountIDs[knownRebaseCount], PublicMountId: hex.EncodeToString(mountIDs[0]), LastGeneration: 1,
	})
	require.NoError(t, err)
	return response.GetHasLaterCommit()
}

func TestCommitAfterAForgottenRebaseIsFoundAtVersion3(t *testing.T) {
	for knownRebaseCount := range 2 {
		require.True(t, findCommitAfterRebases(t, knownRebaseCount, false, newUntaggedID), "the executor knows %d rebases", knownRebaseCount)
	}
}

func TestCommitAfterAForgottenRebaseOfAnExpiredLeaseIsFoundAtVersion3(t *testing.T) {
	for knownRebaseCount := range 2 {
		require.True(t, findCommitAfterRebases(t, knownRebaseCount, true, id.NewMount), "the executor knows %d rebases", knownRebaseCount)
	}
}

func TestCommitAfterAnUntaggedRebaseOfAnExpiredLeaseIsMissed(t *testing.T) {
	isFound := findCommitAfterRebases(t, 0, true, newUntaggedID)
	expectedfailure.Run(t, "forgotten-rebase-hides-a-commit", "^the commit was not found$", func() error {
		if !isFound {
			return errors.New("the commit was not found")
		}
		return nil
	})
}
