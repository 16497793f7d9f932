// Package testcommand keeps the standard error of the commands that a test runs.
package testcommand

import (
	"io"
	"math"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

// LogErrors returns command, whose standard error is logged if t fails, unless it has another destination. Any goroutine may call it.
// The destination is a file, because Wait would wait for every descendant that has inherited a pipe.
func LogErrors(t testing.TB, command *exec.Cmd) *exec.Cmd {
	if command.Stderr != nil {
		return command
	}
	descriptor, err := unix.MemfdCreate("stderr", unix.MFD_CLOEXEC)
	if !assert.NoError(t, err) {
		return command
	}
	file := os.NewFile(uintptr(descriptor), "stderr")
	command.Stderr = file
	t.Cleanup(func() {
		defer file.Close()
		if text, _ := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64)); t.Failed() && len(text) > 0 {
			t.Logf("standard error of %s:\n%s", command, text)
		}
	})
	return command
}
