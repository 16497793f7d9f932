//go:build !integration

package integration

// IsEnabled reports whether the tests were built with -tags integration.
const IsEnabled = false
