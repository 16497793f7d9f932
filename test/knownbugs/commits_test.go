//go:build integration

package knownbugs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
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
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; mkdir dist; gzip -c report > dist/report.gz; rm report`, directory)
	f.commitFile("unrelated", "content")
	expectedfailure.Run(t, "converted-file-is-lost", `^the head has neither`, func() error {
		f.tryCommit(directory, client.CommitOptions{})
		if testcluster.RunTool(t, "find", f.mountWorkspace("ws"), "-name", "report*") == "" {
			return errors.New("the head has neither report nor dist/report.gz")
		}
		return nil
	})
}

func TestMergeOfATemplateDuplicatesAKey(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	const template = "{{- if .enabled }}\nname: a\n%sport: 1\nhost: b\n%s{{- end }}\n"
	f.createWorkspace("ws", map[string]string{"service.yaml": fmt.Sprintf(template, "", "")})
	directory := f.mountWorkspace("ws")
	f.writeFile(directory, "service.yaml", fmt.Sprintf(template, "replicas: 1\n", ""))
	f.commitFile("service.yaml", fmt.Sprintf(template, "", "replicas: 2\n"))
	expectedfailure.Run(t, "merged-template-has-a-duplicated-key", `^the head has the key "replicas" 2 times`, func() error {
		f.tryCommit(directory, client.CommitOptions{Merge: client.MergeText})
		if keyCount := strings.Count(f.readHeadFile("ws", "service.yaml"), "replicas:"); keyCount > 1 {
			return fmt.Errorf(`the head has the key "replicas" %d times`, keyCount)
		}
		return nil
	})
}

func TestReadThroughAnAbsoluteLinkToTheRootIsNotTracked(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	source, directory := f.NewDirectory(), f.NewPath()
	f.writeFile(source, "limit", "500")
	require.NoError(t, os.Symlink(directory, filepath.Join(source, "policy")))
	f.Create("ws", source)
	_, err := f.client.Mount(t.Context(), "ws", directory, client.MountOptions{TrackReads: []string{"/policy"}})
	require.NoError(t, err)
	mounts, err := f.client.ListMounts(t.Context())
	require.NoError(t, err)
	if mounts[0].ReadTracking != "exact" {
		t.Skipf("read tracking is %q on this kernel", mounts[0].ReadTracking)
	}
	f.writeFile(directory, "refund", f.readFile(directory, "policy", "limit"))
	f.commitFile("limit", "50")
	expectedfailure.Run(t, "link-to-the-root-is-not-tracked", `^the commit was saved`, func() error {
		if f.tryCommit(directory, client.CommitOptions{}) {
			return errors.New("the commit was saved after a stale read of policy/limit")
		}
		return nil
	})
}
