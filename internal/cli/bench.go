package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench"
	"github.com/quillfern/snapws/internal/dev/devcluster"
)

// benchOptions holds the flags of bench and its subcommands.
type benchOptions struct {
	traffic          bench.Traffic
	target           bench.Target
	shard            bench.Shard
	clusterDirectory string
	corpusDirectory  string
	sockets          map[string]string
	usesMeter        bool
	networkPID       int
}

func (a *app) newBenchCommand() *cobra.Command {
	options := &benchOptions{shard: bench.WholeTrace}
	var local devcluster.Config
	command := a.newCommand("bench", `Measure the overhead per run under seeded traffic, and check every answer

Runs arrive open-loop on Zipf-distributed workspaces. The main number is the p99 of mount +
first read + commit, counted from a run's scheduled arrival. An unsaved run counts as infinite.
It exits 1 after a wrong answer or an unsaved run.

Without --dir, --executor or --socket it starts a temporary cluster. In a given cluster it
leaves its workspaces behind, so a repeat needs another --seed or --prefix.`,
		`snapws bench
snapws bench --dir /tmp/cluster --rate 111 --workspaces 500 --mean-size 2MB --duration 5m --placement random`,
		func(ctx context.Context, _ []string) (err error) {
			if err := options.traffic.Validate(); err != nil {
				return newUsageError("%w", err)
			}
			if options.clusterDirectory == "" && len(options.sockets) == 0 && a.socket == "" {
				var removeCluster func() error
				if options.clusterDirectory, removeCluster, err = startTemporaryCluster(ctx, options.target.ScratchDirectory, local); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, removeCluster()) }()
			}
			if err := a.connectBench(ctx, options); err != nil {
				return err
			}
			if err := bench.CreateWorkspaces(ctx, options.traffic, options.target, options.shard); err != nil {
				return err
			}
			record, err := bench.PlayTrace(ctx, options.traffic, options.target, options.shard, time.Time{})
			if err != nil {
				return err
			}
			return a.printBenchReport(ctx, options.target, []*bench.Record{record})
		})
	flags := command.Flags()
	options.addTrafficFlags(command)
	options.addTargetFlags(flags)
	flags.IntVar(&local.StorageCount, "storage", devcluster.DefaultNodeCount, "storage nodes of the temporary cluster")
	flags.IntVar(&local.ExecutorCount, "executors", devcluster.DefaultNodeCount, "executors of the temporary cluster")
	flags.StringArrayVar(&local.StorageFlags, "storage-flag", nil, "pass `FLAG` to the temporary cluster's storage nodes (repeatable)")
	flags.StringArrayVar(&local.ExecutorFlags, "executor-flag", nil, "pass `FLAG` to the temporary cluster's executors (repeatable)")
	command.AddCommand(a.newBenchSetupCommand(), a.newBenchPlayCommand(), a.newBenchReportCommand(), a.newBenchTraceCommand())
	command.AddCommand(a.newBenchScaleCommand(), a.newBenchJobsCommand())
	return command
}

func startTemporaryCluster(ctx context.Context, parent string, config devcluster.Config) (directory string, remove func() error, err error) {
	if config.Directory, err = os.MkdirTemp(parent, "snapws-bench"); err != nil {
		return "", nil, err
	}
	config.KillOnExit, config.StorageFlags, config.ExecutorFlags = true, splitFlags(config.StorageFlags), splitFlags(config.ExecutorFlags)
	cluster, err := devcluster.Up(ctx, config)
	if err != nil {
		return "", nil, errors.Join(err, os.RemoveAll(config.Directory))
	}
	return config.Directory, func() error {
		if _, err := cluster.Down(context.WithoutCancel(ctx)); err != nil {
			return err
		}
		return os.RemoveAll(config.Directory)
	}, nil
}

// newShardCommand returns a subcommand that one process per machine runs.
func (a *app) newShardCommand(usage, description, example string, run func(context.Context, *benchOptions, []string) error) *cobra.Command {
	options := &benchOptions{shard: bench.WholeTrace}
	command := a.newCommand(usage, description, example, func(ctx context.Context, arguments []string) error {
		if err := options.traffic.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		if err := a.connectBench(ctx, options); err != nil {
			return err
		}
		return run(ctx, options, arguments)
	})
	options.addTrafficFlags(command)
	options.addTargetFlags(command.Flags())
	addShardFlag(command.Flags(), &options.shard, "this process's part")
	return command
}

func addShardFlag(flags *pflag.FlagSet, shard *bench.Shard, description string) {
	flags.Func("shard", description+", as `INDEX/COUNT` (default 0/1)", func(text string) error {
		indexText, countText, _ := strings.Cut(text, "/")
		index, indexErr := strconv.Atoi(indexText)
		count, countErr := strconv.Atoi(countText)
		if indexErr != nil || countErr != nil || index < 0 || index >= count {
			return errors.New("expected INDEX/COUNT, with INDEX from 0 to COUNT-1")
		}
		*shard = bench.Shard{Index: index, Count: count}
		return nil
	})
}

func (a *app) newBenchTraceCommand() *cobra.Command {
	return a.newShardCommand("trace", "List the runs of the trace as JSON Lines, so that another system can play them",
		"snapws bench trace --shard 0/24 --placement random",
		func(_ context.Context, options *benchOptions, _ []string) error {
			return options.traffic.WriteTrace(os.Stdout, options.shard.Count)
		})
}

func (a *app) newBenchSetupCommand() *cobra.Command {
	var sourcePrefix string
	command := a.newShardCommand("setup", "Create one shard of the benchmark's workspaces", "snapws bench setup --shard 0/10 --workspaces 1000",
		func(ctx context.Context, options *benchOptions, _ []string) (err error) {
			if sourcePrefix == "" {
				err = bench.CreateWorkspaces(ctx, options.traffic, options.target, options.shard)
			} else {
				err = bench.ForkWorkspaces(ctx, options.traffic, options.target, options.shard, sourcePrefix)
			}
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"shard": options.shard}, func(out *textWriter) { out.printLine("Workspaces created") })
		})
	addNameFlag(command.Flags(), &sourcePrefix, "fork-from", "import nothing, and fork the workspaces of an earlier setup with this `prefix`")
	return command
}

func (a *app) newBenchPlayCommand() *cobra.Command {
	var start time.Time
	command := a.newShardCommand("play RECORD", `Play one shard of the trace on this machine's executors, and write a record file

Every shard needs the same traffic flags as 'bench setup', and the same --start-at.`,
		"snapws bench play shard-0.json --shard 0/10 --workspaces 1000 --start-at 1800000000",
		func(ctx context.Context, options *benchOptions, arguments []string) error {
			if options.shard.Count > 1 && start.IsZero() {
				return newUsageError("%d shards need a common --start-at", options.shard.Count)
			}
			if _, err := os.Stat(filepath.Dir(arguments[0])); err != nil {
				return newUsageError("directory of RECORD: %w", err)
			}
			record, err := bench.PlayTrace(ctx, options.traffic, options.target, options.shard, start)
			if err == nil {
				err = bench.WriteRecord(arguments[0], record)
			}
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"runs": len(record.Runs)}, func(out *textWriter) { out.printLine("Played %d runs", len(record.Runs)) })
		})
	command.Flags().Func("start-at", "start the trace at this Unix time, in `seconds` (default now)", func(text string) error {
		seconds, err := strconv.ParseInt(text, 10, 64)
		start = time.Unix(seconds, 0)
		return err
	})
	return command
}

func (a *app) newBenchReportCommand() *cobra.Command {
	options := &benchOptions{}
	command := a.newCommand("report RECORD...", "Merge the records of all shards, and check them against the model and the cluster",
		"snapws bench report shard-*.json", func(ctx context.Context, paths []string) error {
			records := make([]*bench.Record, len(paths))
			for index, path := range paths {
				var err error
				if records[index], err = bench.ReadRecord(path); err != nil {
					return err
				}
			}
			if err := a.connectBench(ctx, options); err != nil {
				return err
			}
			return a.printBenchReport(ctx, options.target, records)
		})
	options.addTargetFlags(command.Flags())
	addShardFlag(command.Flags(), &options.target.CheckedShard, "check only this part of the workspaces")
	command.Flags().BoolVar(&options.target.IsOffline, "offline", false, "need no cluster: check the records, but not the workspaces' heads")
	return command
}

func (o *benchOptions) addTrafficFlags(command *cobra.Command) {
	flags, traffic := command.Flags(), &o.traffic
	traffic.MeanWorkspaceBytes, traffic.Placement = 5_000_000, bench.PlaceLocate
	flags.Uint64Var(&traffic.Seed, "seed", 1, "determines the workspaces and the trace")
	flags.StringVar(&traffic.Prefix, "prefix", "bench", "start of the workspaces' names")
	flags.IntVar(&traffic.WorkspaceCount, "workspaces", 50, "number of workspaces")
	addSizeFlag(flags, &traffic.MeanWorkspaceBytes, "mean-size", "mean `size` of a workspace (default 5MB)")
	flags.Float64Var(&traffic.RunsPerSecond, "rate", 20, "runs per second, over all shards")
	flags.DurationVar(&traffic.MeanRunTime, "run-time", 2*time.Second, "mean time between a run's first read and its writes")
	flags.DurationVar(&traffic.Warmup, "warmup", 5*time.Second, "time before the measured period")
	flags.DurationVar(&traffic.Duration, "duration", 30*time.Second, "length of the measured period")
	flags.BoolVar(&traffic.Lazy, "lazy", false, "mount with --lazy")
	flags.DurationVar(&traffic.StepGap, "step-gap", time.Second, "time between the steps of a run's reads, in the agent profile")
	flags.Float64Var(&traffic.ForkShare, "fork-share", 0, "share of the workspaces that are forks of a template")
	flags.IntVar(&traffic.TemplateCount, "templates", 10, "number of templates, with --fork-share")
	flags.IntVar(&traffic.BurstCount, "burst", 0, "play only this `number` of runs, which all arrive at the end of the warmup")
	flags.BoolVar(&traffic.IsLight, "light", false, "play no search and no large write")
	addChoiceFlag(command, &traffic.Profile, "profile",
		"what workspaces hold and how runs read them (default reference)", string(bench.ProfileReference), string(bench.ProfileAgent))
	addChoiceFlag(command, &traffic.Placement, "placement",
		"how runs are assigned to executors (default locate)", string(bench.PlaceLocate), string(bench.PlaceRandom))
}

func (o *benchOptions) addTargetFlags(flags *pflag.FlagSet) {
	addNameFlag(flags, &o.clusterDirectory, "dir", "use the development cluster in this `directory`")
	addNameFlag(flags, &o.corpusDirectory, "corpus", "derive the agent profile's workspaces from the Git repositories in this `directory`")
	flags.StringSliceVar(&o.target.ShardAddresses, "shard-addresses", nil, "every shard's UDP `HOST:PORT`, in order, for the check that no mount is stale")
	flags.StringToStringVar(&o.sockets, "executor", nil, "use this machine's executor `NAME=SOCKET` (repeatable)")
	flags.StringArrayVar(&o.target.StorageMetricsURLs, "storage-metrics", nil, "sample a storage node's memory from `URL` (repeatable)")
	flags.StringArrayVar(&o.target.ExecutorMetricsURLs, "executor-metrics", nil, "sample an executor's memory and fetched bytes from `URL` (repeatable)")
	flags.StringVar(&o.target.ScratchDirectory, "scratch-dir", os.TempDir(), "`directory` for mounts and generated trees")
	flags.DurationVar(&o.target.RetryTimeout, "retry-timeout", time.Minute, "how long a run retries a mount or commit")
	flags.BoolVar(&o.usesMeter, "meter", false, "record the time of the cores that this process may use, and report where the time goes")
	flags.IntVar(&o.networkPID, "network-pid", 0, "with --meter, count the `process` of a tunnel as the network's time (default soft interrupts)")
	flags.DurationVar(&o.target.SettleTime, "settle-time", 0, "with --meter, go on recording for this long after the measured period")
	flags.DurationVar(&o.target.Hardware.RoundTrip, "round-trip", 0, "the network's round trip, for the limit in the report")
	addSizeFlag(flags, &o.target.Hardware.ReceiveRate, "receive-rate", "`bytes` a second that an executor could receive and verify, for the limit")
	addSizeFlag(flags, &o.target.Hardware.SendRate, "send-rate", "`bytes` a second that an executor could prepare and send, for the limit")
}

func (a *app) connectBench(ctx context.Context, options *benchOptions) (err error) {
	target := &options.target
	if options.corpusDirectory != "" {
		if target.Corpus, err = bench.LoadCorpus(ctx, options.corpusDirectory); err != nil {
			return newUsageError("--corpus: %w", err)
		}
	}
	if target.RetryTimeout <= 0 {
		return newUsageError("--retry-timeout is %s, expected a positive duration", target.RetryTimeout)
	}
	if options.usesMeter {
		if target.Meter, err = bench.NewMeter(target.ScratchDirectory, options.networkPID); err != nil {
			return newUsageError("--meter: %w", err)
		}
	}
	if options.clusterDirectory != "" {
		cluster, err := devcluster.Load(options.clusterDirectory)
		if err != nil {
			return err
		}
		target.AddCluster(cluster)
	}
	for _, name := range slices.Sorted(maps.Keys(options.sockets)) {
		target.Executors = append(target.Executors, bench.Executor{Name: name, Client: client.New(options.sockets[name])})
	}
	if len(target.Executors) == 0 {
		target.Executors = []bench.Executor{{Client: client.New(a.getSocket())}}
	}
	return nil
}

func (a *app) printBenchReport(ctx context.Context, target bench.Target, records []*bench.Record) error {
	report, err := bench.BuildReport(ctx, target, records)
	if err != nil {
		return fmt.Errorf("build the report: %w", err)
	}
	if err := a.printResult(report, func(out *textWriter) { report.WriteText(out.table) }); err != nil || report.OK {
		return err
	}
	return errReported
}
