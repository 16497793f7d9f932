package executor

import (
	"context"
	"net/http"

	"github.com/quillfern/snapws/internal/apierror"
)

// mountIDHeader restricts a call to one mount. Earlier releases ignore it, whereas they refuse an unknown JSON field.
const mountIDHeader = "Snapws-Mount-Id"

type expectedMountIDKey struct{}

func withExpectedMountID(ctx context.Context, header http.Header) context.Context {
	return context.WithValue(ctx, expectedMountIDKey{}, header.Get(mountIDHeader))
}

// checkExpectedID returns NotFound if the call's mountIDHeader names another mount. m need not be acquired.
// It returns nil for a mount that is still being created, so the caller repeats it once m is acquired.
func (m *mountEntry) checkExpectedID(ctx context.Context) error {
	expectedID, _ := ctx.Value(expectedMountIDKey{}).(string)
	if status := m.status.Load(); expectedID != "" && status != nil && expectedID != status.record.GetPublicId() {
		return apierror.New(apierror.NotFound, "mount %.80q has ended, and %q now has another mount", expectedID, m.Directory)
	}
	return nil
}
