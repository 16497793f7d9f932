//go:build integration

package ondemand

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const conversionsMetric = "snapws_overlay_git_index_conversions_total"

// createRepository creates a workspace with a Git repository of the fixture's files.
func (f *fixture) createRepository(name string) {
	testcluster.RunTool(f, "sh", "-ec", `cd "$0"; export GIT_CONFIG_GLOBAL=/dev/null; git init -q .; find . -type f -exec touch -d @1000000000 {} +
		git -c core.compression=0 add .; git -c user.name=test -c user.email=test@example.invalid commit -q -m first`, f.source)
	f.Create(name, f.source)
}

func TestGitIndexIsConvertedAtItsFirstRead(t *testing.T) {
	forEachAttachment(t, []injection{withoutBackgroundDownloads}, nil, func(f *fixture) {
		f.createRepository("git")
		mounts := []client.Mount{f.Mount(f.executor, "git", f.onDemand), f.Mount(f.executor, "git", f.onDemand)}
		require.Zero(f, f.executor.ReadMetric(conversionsMetric))
		for _, mount := range mounts {
			status, hashedPaths := f.RunGitStatus(f, mount.Path)
			require.Empty(f, status)
			require.Empty(f, hashedPaths)
			require.False(f, f.describe(mount).Complete)
		}
		require.Equal(f, 1.0, f.executor.ReadMetric(conversionsMetric))

		// An edit of a tracked file needs no new conversion.
		path := f.spec.GetFile(0).Path
		require.NoError(f, os.WriteFile(filepath.Join(mounts[0].Path, path), []byte("work"), 0o644))
		_, err := f.executor.Client.Commit(f.Context(), mounts[0].Path, client.CommitOptions{})
		require.NoError(f, err)
		status, hashedPaths := f.RunGitStatus(f, f.Mount(f.executor, "git", f.onDemand).Path)
		require.Equal(f, " M "+path+"\n", status)
		require.Empty(f, hashedPaths)
		require.Equal(f, 1.0, f.executor.ReadMetric(conversionsMetric))
	})
}

func TestUnreadGitIndexSurvivesRestart(t *testing.T) {
	forEachAttachment(t, []injection{withoutBackgroundDownloads}, nil, func(f *fixture) {
		f.createRepository("git")
		mount := f.Mount(f.executor, "git", f.onDemand)
		f.executor.Restart()
		status, _ := f.RunGitStatus(f, mount.Path)
		require.Empty(f, status)
		require.NoError(f, f.commitFile(mount, client.CommitOptions{}))
	})
}

func TestCompleteLazyMountReadsItsGitIndexWithoutTheExecutor(t *testing.T) {
	f := startWithWrappers(t)
	f.createRepository("git")
	fills := f.executor.DelayAt("device.after-generated-fill", 0)
	mount := f.Mount(f.executor, "git", client.MountOptions{Lazy: true})
	f.downloads.Disable()
	fills.WaitForHits(1)
	f.executor.Kill()
	status, _ := f.RunGitStatus(f, mount.Path)
	require.Empty(t, status)
}

// mountWithFailedIndexRead mounts the new workspace "git", and reads its index while the executor is paused.
func (f *fixture) mountWithFailedIndexRead() client.Mount {
	f.createRepository("git")
	mount := f.Mount(f.executor, "git", f.onDemand)
	f.executor.Pause()
	_, err := os.ReadFile(filepath.Join(mount.Path, ".git/index"))
	f.executor.Resume()
	require.Error(f, err)
	return mount
}

func TestFailedReadOfGitIndexPreventsCommit(t *testing.T) {
	forEachAttachment(t, []injection{withoutBackgroundDownloads}, []string{"--read-timeout", "1s"}, func(f *fixture) {
		mount := f.mountWithFailedIndexRead()
		require.ErrorIs(f, f.commitFile(mount, client.CommitOptions{}), client.ErrBaseReadFailed)
	})
}
