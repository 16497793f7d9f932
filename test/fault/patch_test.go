package fault

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

const clockVariable = "SNAPWS_TEST_CLOCK_FILE"

var clockBinary = flag.String("clock-binary", "", "with -duration, use this binary that an earlier run built, on a machine without the sources")

// replaceOnce returns the content of the file at path with its only occurrence of original replaced.
func replaceOnce(t testing.TB, path, original, replacement string) string {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), original), "occurrences of %q in %s", original, path)
	return strings.Replace(string(source), original, replacement, 1)
}

// buildClockBinary returns a snapws whose wall clock is offset by the seconds in the file that clockVariable names.
// Go reads the clock without libc and a time namespace cannot shift it, so the build replaces part of package time.
func buildClockBinary(t testing.TB) string {
	if *clockBinary != "" {
		return *clockBinary
	}
	const original = "sec, nsec, mono := runtimeNow()"
	directory := filepath.Join(strings.TrimSpace(testcluster.RunTool(t, "go", "env", "GOROOT")), "src", "time")
	path := testcluster.BuildPatchedBinary(t, map[string]string{
		filepath.Join(directory, "time.go"):   replaceOnce(t, filepath.Join(directory, "time.go"), original, original+"; sec += WallOffset.Load()"),
		filepath.Join(directory, "offset.go"): `package time; import "sync/atomic"; var WallOffset atomic.Int64`,
		filepath.Join(testcluster.GetModuleRoot(t), "cmd", "snapws", "clock.go"): `package main

import ("os"; "strconv"; "time")

func init() {
	loadOffset := func() {
		text, _ := os.ReadFile(os.Getenv("` + clockVariable + `"))
		if seconds, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			time.WallOffset.Store(seconds)
		}
	}
	loadOffset()
	go func() {
		for range time.Tick(50 * time.Millisecond) {
			loadOffset()
		}
	}()
}`,
	})
	t.Logf("built %s", path)
	return path
}
