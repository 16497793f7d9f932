package cli

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/dev/bench/scale"
	"github.com/quillfern/snapws/internal/dev/devcluster"
)

func (a *app) newBenchScaleCommand() *cobra.Command {
	var config scale.Config
	var clusterDirectory string
	command := a.newCommand("scale [SCENARIO...]", `Load storage with simulated executors, and check every answer

The executors have real identities, sessions and periodic calls, and no kernel mounts. The scenarios run in order:

  steady    runs arrive open-loop at --rate on Zipf-distributed workspaces (the default)
  saturate  the same runs, --concurrency at a time
  burst     --burst-mounts mounts arrive at --burst-rate
  append    --appenders runs append a line to one file at once
  idle      the executors send only their periodic calls
  collect   one gc of all workspaces

It exits 1 after a wrong answer or a failed call. Without --dir it starts a temporary cluster. In a given
cluster it reuses the workspaces of an earlier call with the same --namespace, --family-size and --files.`,
		`snapws bench scale
snapws bench scale saturate burst collect --dir /tmp/cluster --workspaces 500000`,
		func(ctx context.Context, arguments []string) (err error) {
			var scenarios []scale.Scenario
			for _, argument := range arguments {
				scenarios = append(scenarios, scale.Scenario(argument))
			}
			if len(scenarios) == 0 {
				scenarios = []scale.Scenario{scale.Steady}
			}
			if err := config.Validate(scenarios); err != nil {
				return newUsageError("%w", err)
			}
			if clusterDirectory == "" {
				var removeCluster func() error
				if clusterDirectory, removeCluster, err = startTemporaryCluster(ctx, os.TempDir(), devcluster.Config{ExecutorCount: 1}); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, removeCluster()) }()
			}
			cluster, err := devcluster.Load(clusterDirectory)
			if err != nil {
				return err
			}
			report, err := scale.Run(ctx, config, cluster, scenarios, func(phase *scale.Phase) {
				if !a.json {
					phase.WriteText(&a.stdout)
				}
			})
			if err != nil {
				return err
			}
			if err := a.printResult(report, func(out *textWriter) { report.WriteText(out.table) }); err != nil || report.OK {
				return err
			}
			return errReported
		})
	flags := command.Flags()
	addNameFlag(flags, &clusterDirectory, "dir", "use the development cluster in this `directory`")
	flags.Uint64Var(&config.Seed, "seed", 1, "determines the arrivals and their workspaces")
	flags.StringVar(&config.Namespace, "namespace", "scale", "start of the names of workspaces and executors; concurrent calls need different ones")
	flags.IntVar(&config.Cell, "cell", 0, "load the cell with this `index` of the cluster in --dir")
	flags.IntVar(&config.ExecutorCount, "executors", 1000, "number of simulated executors")
	flags.BoolVar(&config.HasTracker, "tracker", true, "announce cached generations to the trackers, as real executors do")
	flags.IntVar(&config.WorkspaceCount, "workspaces", 15000, "number of workspaces")
	flags.IntVar(&config.FamilySize, "family-size", 100, "one workspace in this many is imported, and the others are its forks")
	flags.IntVar(&config.FileCount, "files", 2000, "number of files in a workspace")
	flags.IntVar(&config.FileBytes, "file-bytes", 1024, "size of each of a commit's 1 to 5 files")
	flags.IntVar(&config.OpenRunCount, "open-runs", 2000, "number of runs that are open at any time")
	flags.DurationVar(&config.Warmup, "warmup", 5*time.Second, "time before the measured period of steady, saturate and idle")
	flags.DurationVar(&config.Duration, "duration", 30*time.Second, "length of that period")
	flags.Float64Var(&config.RunsPerSecond, "rate", 500, "runs per second of steady")
	flags.IntVar(&config.Concurrency, "concurrency", 64, "calls in flight during saturate")
	flags.IntVar(&config.BurstCount, "burst-mounts", 32000, "number of mounts of burst")
	flags.Float64Var(&config.BurstRate, "burst-rate", 5000, "mounts per second of burst")
	flags.IntVar(&config.BurstWorkspaceCount, "burst-workspaces", 4000, "number of workspaces that burst mounts")
	flags.IntVar(&config.AppenderCount, "appenders", 1500, "number of writers of append")
	return command
}
