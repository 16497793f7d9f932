// Command snapws is the client, the storage node and the executor of snapws.
package main

import (
	"os"

	"github.com/quillfern/snapws/internal/cli"
)

func main() { os.Exit(cli.Main()) }
