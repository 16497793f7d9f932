package storageclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestUnappliedErrorDoesNotSayThatRequestMayBeApplied(t *testing.T) {
	err := MarkUnapplied(apierror.New(apierror.OutcomeUnknown, "%sconnection refused", UnknownOutcomePrefix))
	require.Equal(t, apierror.Unavailable, apierror.From(err).Code)
	require.EqualError(t, err, "storage did not answer in time, and nothing was changed: connection refused")
}
