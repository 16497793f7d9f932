package main

import (
	"path/filepath"
	"strings"
)

const offsetLoaderSource = `package main

import ("os"; "strconv"; "time")

func init() {
	loadOffset := func() {
		text, _ := os.ReadFile(os.Getenv("SNAPWS_TEST_CLOCK_FILE"))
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
}`

// buildClockBinary builds a snapws whose wall clock is offset by the seconds in the file $SNAPWS_TEST_CLOCK_FILE.
// Go reads the clock without libc and a time namespace cannot shift it, so the build replaces part of package time.
func (b builder) buildClockBinary(path string) error {
	root, err := runGo("env", "GOROOT")
	if err != nil {
		return err
	}
	const original = "sec, nsec, mono := runtimeNow()"
	directory := filepath.Join(strings.TrimSpace(root), "src", "time")
	overlay, err := b.writeOverlay(filepath.Join(directory, "time.go"), original, original+"; sec += WallOffset.Load()", map[string]string{
		filepath.Join(directory, "offset.go"): `package time; import "sync/atomic"; var WallOffset atomic.Int64`,
		"cmd/snapws/clock.go":                 offsetLoaderSource,
	})
	if err != nil {
		return err
	}
	return buildBinary(overlay, path)
}
