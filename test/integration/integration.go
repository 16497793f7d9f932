// Package integration selects the tests that need -tags integration. It imports no product code, so any test can use it.
package integration

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// RequireTag skips the test unless it was built with -tags integration.
func RequireTag(t testing.TB) {
	t.Helper()
	if !IsEnabled {
		SkipUnlessRequired(t, "this test needs -tags integration")
	}
}

// SkipUnlessRequired skips the test for reason. With SNAPWS_REQUIRE_OVERLAY=1 it fails the test instead.
func SkipUnlessRequired(t testing.TB, reason string) {
	t.Helper()
	require.NotEqual(t, "1", os.Getenv("SNAPWS_REQUIRE_OVERLAY"), reason)
	t.Skip(reason)
}
