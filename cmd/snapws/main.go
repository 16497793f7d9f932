// Command snapws is the client, the storage node and the executor of snapws.
package main

import (
	"os"
	"runtime"

	"github.com/quillfern/snapws/internal/cli"
)

// The kernel gives a process's signals to its main thread, so no handler may run there: it could wait for a stalled file system.
func init() { runtime.LockOSThread() }

func main() { os.Exit(cli.Main()) }
