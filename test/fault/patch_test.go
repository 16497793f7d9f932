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

const (
	clockVariable = "SNAPWS_TEST_CLOCK_FILE"
	loopVariable  = "SNAPWS_TEST_LOOP_DEVICES"
)

var clockBinary = flag.String("clock-binary", "", "with -duration, use this binary that an earlier run built, on a machine without the sources")

// replaceOnce returns the content of the file at path with its only occurrence of original replaced.
func replaceOnce(t testing.TB, path, original, replacement string) string {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), original), "occurrences of %q in %s", original, path)
	return strings.Replace(string(source), original, replacement, 1)
}

// buildSuiteBinary adds to files what makes the suite's small workspaces mount incomplete: a low MinPlannedBytes,
// and a background download that starts up to 2 s late. With loopVariable, an executor uses loop devices.
func buildSuiteBinary(t testing.TB, files map[string]string) string {
	directory := filepath.Join(testcluster.GetModuleRoot(t), "internal", "executor")
	for _, patch := range []struct{ path, original, replacement string }{
		{"cache/planned.go", "MinPlannedBytes = 4 << 20", "MinPlannedBytes = 8 << 10"},
		{"fetch/ondemand.go", "err := o.completeView(ctx, own)", "delayDownload(ctx); err := o.completeView(ctx, own)"},
		{"snapshot/overlay/backend.go", "usesLoopDevices: options.ForceLoopDevices", `usesLoopDevices: os.Getenv("` + loopVariable + `") != ""`},
	} {
		path := filepath.Join(directory, patch.path)
		files[path] = replaceOnce(t, path, patch.original, patch.replacement)
	}
	files[filepath.Join(directory, "fetch", "delay.go")] = `package fetch

import ("context"; "math/rand/v2"; "time")

func delayDownload(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(time.Duration(rand.IntN(3)) * time.Second):
	}
}`
	return testcluster.BuildPatchedBinary(t, files)
}

// buildClockBinary returns a snapws whose wall clock is offset by the seconds in the file that clockVariable names.
// Go reads the clock without libc and a time namespace cannot shift it, so the build replaces part of package time.
func buildClockBinary(t testing.TB) string {
	if *clockBinary != "" {
		return *clockBinary
	}
	const original = "sec, nsec, mono := runtimeNow()"
	directory := filepath.Join(strings.TrimSpace(testcluster.RunTool(t, "go", "env", "GOROOT")), "src", "time")
	path := buildSuiteBinary(t, map[string]string{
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
