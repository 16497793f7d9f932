package cli

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/dev/bench/jobs"
	"github.com/quillfern/snapws/internal/dev/devcluster"
)

func (a *app) newBenchJobsCommand() *cobra.Command {
	var config jobs.Config
	var clusterDirectory string
	command := a.newCommand("jobs", `Run scripted coding agents from one generation of a repository, and check what is saved

Each job installs, builds, tests, and writes notes in Markdown and JSON. Most commit to a branch of their own, push it,
and do not switch back. It exits 1 if over 5% needed a rerun, an update is lost, a branch has another job's commit,
or the head fails git fsck, its build or its tests.

Without --repository it generates a Node project, which needs npm. A given repository is cloned, and its commands run
without isolation. Without --dir or --socket it starts a temporary cluster.`,
		`snapws bench jobs
snapws bench jobs --repository ~/src/app --sources src --install 'uv sync' --build true --test 'uv run pytest'`,
		func(ctx context.Context, _ []string) (err error) {
			if config.JobCount < 1 {
				return newUsageError("--jobs is %d, expected 1 or more", config.JobCount)
			}
			if clusterDirectory == "" && a.socket == "" {
				var removeCluster func() error
				if clusterDirectory, removeCluster, err = startTemporaryCluster(ctx, config.ScratchDirectory, devcluster.Config{}); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, removeCluster()) }()
			}
			executors, err := a.connectExecutors(clusterDirectory)
			if err != nil {
				return err
			}
			report, err := jobs.Run(ctx, config, executors)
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
	addNameFlag(flags, &config.Repository, "repository", "clone the Git repository at this `path`")
	flags.IntVar(&config.JobCount, "jobs", 32, "number of concurrent jobs")
	flags.StringVar(&config.SourcePathspec, "sources", ".", "Git `pathspec` of the files to which jobs append a comment")
	flags.StringVar(&config.InstallCommand, "install", "npm ci", "shell `command` that installs the dependencies")
	flags.StringVar(&config.BuildCommand, "build", "npm run --if-present build", "shell `command` that builds")
	flags.StringVar(&config.TestCommand, "test", "npm test", "shell `command` that runs the tests")
	flags.StringVar(&config.Profile, "profile", "agent", "the workspace's `profile`, or '' for none")
	flags.StringVar(&config.ScratchDirectory, "scratch-dir", os.TempDir(), "`directory` for the clone and its remote")
	return command
}

// connectExecutors returns those of the development cluster in clusterDirectory, or that of --socket if it is empty.
func (a *app) connectExecutors(clusterDirectory string) (executors []*client.Client, _ error) {
	if clusterDirectory == "" {
		return []*client.Client{client.New(a.getSocket())}, nil
	}
	cluster, err := devcluster.Load(clusterDirectory)
	if err != nil {
		return nil, err
	}
	for _, node := range cluster.Nodes {
		if node.Role == identity.Executor {
			executors = append(executors, client.New(node.Socket))
		}
	}
	return executors, nil
}
