// Package osthread runs functions that change the state of their thread.
package osthread

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// RunDisposable calls function on a thread that exits afterwards. That excludes the main thread, which cannot exit.
func RunDisposable(function func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() {
			defer runtime.UnlockOSThread()
			result <- RunDisposable(function)
		} else {
			result <- function()
		}
	}()
	return <-result
}
