package storage

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestRepeatOfACommitInTheLogSharesItsEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var commits commitsInLog
		direct := statetest.NewCommand(&pb.Commit{Payload: &pb.Payload{Delta: statetest.NewDelta("a=1")}})
		staged := statetest.NewCommand(&pb.Commit{Payload: &pb.Payload{StageId: statetest.NewID()}})
		expected, applied := &pb.Result{Index: 7}, make(chan struct{})
		for _, command := range []*pb.Command{direct, staged} {
			go func() {
				_, _ = commits.recordAttempt(command, func() (*pb.Result, error) { <-applied; return expected, nil })
			}()
		}
		synctest.Wait()
		requireAppended := func(command *pb.Command, modify func(*pb.Command)) {
			command = proto.CloneOf(command)
			modify(command)
			result, err := commits.waitForEarlierAttempt(t.Context(), command)
			require.NoError(t, err)
			require.Nil(t, result)
		}
		requireAppended(staged, func(*pb.Command) {})
		requireAppended(direct, func(other *pb.Command) { other.Session = "other" })
		requireAppended(direct, func(other *pb.Command) { other.RequestKey = "other" })
		requireAppended(direct, func(other *pb.Command) { other.GetCommit().Message = "other" })

		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := commits.waitForEarlierAttempt(ctx, proto.CloneOf(direct))
		require.True(t, apierror.HasCode(err, apierror.OutcomeUnknown), err)
		go func() {
			result, err := commits.waitForEarlierAttempt(t.Context(), proto.CloneOf(direct))
			assert.NoError(t, err)
			assert.Same(t, expected, result)
		}()
		synctest.Wait()
		close(applied)
		synctest.Wait()
		requireAppended(direct, func(*pb.Command) {})
	})
}
