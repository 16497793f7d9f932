package testcluster

import (
	"testing"

	"github.com/quillfern/snapws/test/integration"
)

// IsIntegration reports whether the tests were built with -tags integration.
const IsIntegration = integration.IsEnabled

// RequireIntegration is integration.RequireTag. Every function of this package that needs privilege or a node's own process calls it.
func RequireIntegration(t testing.TB) {
	t.Helper()
	integration.RequireTag(t)
}
