package state_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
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
