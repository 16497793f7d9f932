package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/dev/demo"
)

func (a *app) newDemoCommand() *cobra.Command {
	var source string
	command := a.newCommand("demo", `Show the main job on a temporary cluster of ten nodes

It imports a directory, runs concurrent runs on it, shows a merge, a refused conflict
and a killed storage node, checks the result, and cleans up. The directory is only read.`,
		"snapws demo\nsnapws demo --from ~/src/project",
		func(ctx context.Context, _ []string) error {
			output := os.Stdout
			if a.json {
				output = os.Stderr
			}
			result, err := demo.Run(ctx, source, func(line string) { fmt.Fprintln(output, escapeText(line)) })
			if err != nil {
				return err
			}
			return a.printResult(result, func(out *textWriter) {
				out.printLine("\nAll checks passed. For a cluster of your own: snapws dev up --detach")
			})
		})
	addNameFlag(command.Flags(), &source, "from", "import `DIR` (default a generated tree of 500 files)")
	return command
}
