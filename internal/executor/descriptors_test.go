package executor

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
)

func TestLackOfDescriptorsIsRetryable(t *testing.T) {
	target := &snapshot.Target{Path: "/run"}
	for errno, expected := range map[unix.Errno]apierror.Code{
		unix.EMFILE: apierror.Busy, unix.ENFILE: apierror.Busy, unix.EIO: apierror.Internal, unix.ENOENT: apierror.NotFound,
	} {
		require.Equal(t, expected, apierror.From(classifyDescriptorError(target.NewOpenError(errno))).Code, errno)
	}
	afterCommit := apierror.New(apierror.Internal, "store the result: %w", unix.EMFILE)
	afterCommit.CommittedGeneration = 2
	require.Same(t, afterCommit, classifyDescriptorError(afterCommit))
}
