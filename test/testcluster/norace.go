//go:build !race

package testcluster

// IsRaceEnabled reports whether the test, and so the binary under test, has the race detector.
const IsRaceEnabled = false
