package storageclient

import (
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
)

// MarkUnapplied converts the error of a preparatory command, such as a pin or a stage. Whatever became
// of that command, the request that it prepared was not sent, so its outcome is known.
func MarkUnapplied(err error) error {
	if apierror.HasCode(err, apierror.OutcomeUnknown) {
		cause := strings.Replace(err.Error(), UnknownOutcomePrefix, "", 1)
		return apierror.New(apierror.Unavailable, "storage did not answer in time, and nothing was changed: %s", cause)
	}
	return err
}
