package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestRepeatOfACommandWithAMapGetsItsFirstResult(t *testing.T) {
	c := statetest.New(t)
	c.Create("w")
	update := &pb.UpdateLabelsRequest{Workspace: "w", Labels: map[string]string{}}
	for index := range 20 {
		update.Labels[fmt.Sprint("key", index)] = "value"
	}
	command := statetest.NewCommand(update)
	command.RequestId, command.IssuedClock = statetest.NewID(), c.GetClock()
	for range 5 {
		entry, err := replica.EncodeCommandEntry(command)
		require.NoError(t, err)
		requireCode(t, "", c.ApplyEncoded(entry.GetData()[1:]))
	}
}

func TestRepeatOfWhatAnEarlierLeaderEncodedGetsItsFirstResult(t *testing.T) {
	c := statetest.NewAtVersion4(t)
	c.Create("w")
	command := c.Open("w", 0).NewCommit(statetest.NewDelta("a=1"))
	command.RequestId, command.IssuedClock = statetest.NewID(), c.GetClock()
	command.GetCommit().RemovedOutputs = [][]byte{[]byte("output")}
	// A leader encodes a field that it does not know last.
	byEarlierLeader := proto.CloneOf(command)
	command.GetCommit().Subject = "subject"
	unknown, err := proto.Marshal(&pb.Commit{Subject: "subject"})
	require.NoError(t, err)
	byEarlierLeader.GetCommit().ProtoReflect().SetUnknown(unknown)
	first := c.Accept(byEarlierLeader).GetGeneration().GetGeneration()
	require.Equal(t, first, c.Accept(command).GetGeneration().GetGeneration())
	c.RaiseFormatVersion()
	require.Equal(t, first, c.Accept(command).GetGeneration().GetGeneration())
}

func TestSkippedReportIsRecordedSinceVersion5WithinItsLimit(t *testing.T) {
	c := statetest.NewAtVersion4(t)
	c.Create("w")
	isRecorded := func(key string, pathBytes int) bool {
		command := c.Open("w", 0).NewCommit(statetest.NewDelta(key + "=1"))
		command.RequestKey = key
		command.GetCommit().SkippedReport = &pb.SkippedReport{Skipped: &pb.SkippedList{Entries: []*pb.SkippedEntry{{Path: make([]byte, pathBytes)}}}}
		c.Accept(proto.CloneOf(command))
		command.RequestId, command.GetCommit().SkippedReport = nil, nil
		repeat := c.Accept(command)
		require.True(t, repeat.GetReplayed())
		return repeat.GetSkippedReport() != nil
	}
	require.False(t, isRecorded("a", 1))
	c.RaiseFormatVersion()
	require.True(t, isRecorded("b", 1))
	require.False(t, isRecorded("c", format.MaxSkippedReportBytes))
}
