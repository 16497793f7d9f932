package cli

import (
	"cmp"
	"context"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// version is set by a release build, with -ldflags -X. Otherwise the module's version is used.
var version string

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return cmp.Or(version, info.Main.Version)
	}
	return version
}

func (a *app) newVersionCommand() *cobra.Command {
	return a.newCommand("version", "Print the version of this build", "snapws version", func(context.Context, []string) error {
		platform := runtime.GOOS + "/" + runtime.GOARCH
		return a.printResult(map[string]string{"version": getVersion(), "go": runtime.Version(), "platform": platform}, func(out *textWriter) {
			out.printLine("snapws %s (%s, %s)", getVersion(), runtime.Version(), platform)
		})
	})
}
