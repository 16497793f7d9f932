package workspaceapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

func TestLostRaceOfAForkMergeIsRetryable(t *testing.T) {
	for code, expected := range map[apierror.Code]apierror.Code{
		apierror.Superseded: apierror.Unavailable, apierror.Conflict: apierror.Unavailable, apierror.InvalidArgument: apierror.InvalidArgument,
	} {
		var readErr error
		_, err := repeatForkMerge(func() (*pb.WorkspaceInfo, error) { return nil, readErr }, func(*pb.WorkspaceInfo) (*pb.CommitResponse, error) {
			readErr = apierror.New(apierror.Unavailable, "the timeout has ended")
			return nil, apierror.New(code, "the merge failed")
		})
		require.Equal(t, expected, apierror.From(err).Code)
	}
}
