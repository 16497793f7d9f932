//go:build integration

package knownbugs

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// commitFile commits one file of the workspace ws through a new mount.
func (f *fixture) commitFile(path, content string) {
	f.t.Helper()
	directory := f.mountWorkspace("ws")
	f.writeFile(directory, path, content)
	f.commitMount(directory)
}

// tryCommit reports whether the commit of directory was saved. The test fails unless it was saved or conflicted.
func (f *fixture) tryCommit(directory string, options client.CommitOptions) bool {
	f.t.Helper()
	_, err := f.client.Commit(f.t.Context(), directory, options)
	if !errors.Is(err, client.ErrConflict) {
		require.NoError(f.t, err)
	}
	return err == nil
}

func TestFileThatWasConvertedIntoAnOutputIsLost(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"report": "the only copy"})
	_, exitCode := f.RunCLI(f.executor, "config", "ws", "--regenerable", "dist/")
	require.Zero(t, exitCode)
	directory := f.mountWorkspace("ws")
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; mkdir dist; base64 report > dist/report.txt; rm report`, directory)
	f.commitFile("unrelated", "content")
	expectedfailure.Run(t, "converted-file-is-lost", `^the head has neither`, func() error {
		f.tryCommit(directory, client.CommitOptions{})
		if testcluster.RunTool(t, "find", f.mountWorkspace("ws"), "-name", "report*") == "" {
			return errors.New("the head has neither report nor dist/report.txt")
		}
		return nil
	})
}

// mountWithExactTracking mounts the workspace ws at directory, and skips the test if the kernel cannot report its reads.
func (f *fixture) mountWithExactTracking(directory, glob string) {
	f.t.Helper()
	mount, err := f.client.Mount(f.t.Context(), "ws", directory, client.MountOptions{TrackReads: []string{glob}})
	require.NoError(f.t, err)
	if mount.ReadTracking == "all" {
		f.t.Skip("this kernel has no exact read tracking")
	}
	require.Equal(f.t, "exact", mount.ReadTracking)
}

func TestReadThroughARemovedLinkIsNotTracked(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	f.createWorkspace("ws", map[string]string{"versions/limit": "500"})
	directory := f.NewPath()
	f.mountWithExactTracking(directory, "/policy")
	f.executor.Pause() // It must not scan the mount while the link exists.
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; ln -s versions policy; cat policy/limit > refund; rm policy`, directory)
	f.executor.Resume()
	f.commitFile("versions/limit", "50")
	expectedfailure.Run(t, "link-to-the-root-is-not-tracked", `^the commit was saved`, func() error {
		if f.tryCommit(directory, client.CommitOptions{}) {
			return errors.New("the commit was saved after a stale read of policy/limit")
		}
		return nil
	})
}

func TestTooManyReplacedDirectoriesInTheRootRefuseACommit(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	source := f.NewDirectory()
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; mkdir $(seq 8193); touch $(seq -f %g/old 8193)`, source)
	f.Create("ws", source)
	directory := f.mountWorkspace("ws")
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; rm -r ./*; mkdir $(seq 8193)`, directory)
	expectedfailure.Run(t, "replaced-directories-refuse-a-commit", `the number of preconditions is 8193`, func() error {
		_, err := f.client.Commit(t.Context(), directory, client.CommitOptions{})
		return err
	})
	require.True(t, f.tryCommit(directory, client.CommitOptions{Paths: []string{"1"}}))
	f.commitMount(directory)
}

func TestPartialMergesOfAReplacedDirectoryConflict(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"d/a": "1", "d/b": "1"})
	directory := f.mountWorkspace("ws")
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; mkdir new; echo 2 | tee new/a new/b; rm -r d; mv new d`, directory)
	proposal, err := f.client.Checkpoint(t.Context(), directory, client.CheckpointOptions{Propose: true})
	require.NoError(t, err)
	mergePath := func(path string) error {
		_, err := f.client.Merge(t.Context(), "ws", client.MergeOptions{Checkpoint: proposal.ID, Commit: client.CommitOptions{Paths: []string{path}}})
		return err
	}
	require.NoError(t, mergePath("d/a"))
	expectedfailure.Run(t, "partial-merges-conflict-with-each-other", `^other commits changed`, func() error { return mergePath("d/b") })
}

func TestTouchedFileWithTheContentOfADeletedOneConflicts(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"own/note": "equal", "other/note": "equal"})
	directory := f.mountWorkspace("ws")
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; rm own/note; touch -d 2001-01-01 other/note`, directory)
	f.commitFile("other/note", "changed")
	expectedfailure.Run(t, "equal-content-counts-as-a-move", `"other/note": changed by`, func() error {
		_, err := f.client.Commit(t.Context(), directory, client.CommitOptions{})
		return err
	})
}
