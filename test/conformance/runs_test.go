package conformance

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// hasRun is false for the TypeScript client.
func hasRun() bool { return !strings.HasSuffix(os.Getenv("SNAPWS_CONFORMANCE_DRIVER"), ".js") }

// A runFixture is a workspace, and a driver whose calls pass a proxy.
type runFixture struct {
	driver
	executor                 *client.Client
	workspace                string
	scratchDirectory         string
	mountCount, unmountCount atomic.Int32
	// hasConcurrentCommit changes the file before the first commit arrives.
	hasConcurrentCommit, losesSecondUnmount atomic.Bool
	// These patterns match the methods whose requests are lost from the second mount on, and those whose replies are lost.
	lostRerunRequests, lostReplies atomic.Value
}

func startRunFixture(t *testing.T, cluster *testcluster.Cluster, workspace string) *runFixture {
	f := &runFixture{executor: cluster.Executors[0].Client, workspace: workspace, scratchDirectory: cluster.NewDirectory()}
	created, err := f.executor.Create(t.Context(), workspace, client.CreateOptions{})
	require.NoError(t, err)
	matches := func(pattern *atomic.Value, request *http.Request) bool {
		text, _ := pattern.Load().(string)
		isMatch, _ := path.Match(text, path.Base(request.URL.Path))
		return isMatch
	}
	server := httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", cluster.Executors[0].Socket)
		}},
		Rewrite: func(request *httputil.ProxyRequest) {
			isSecondUnmount := path.Base(request.In.URL.Path) == "Unmount" && f.unmountCount.Add(1) == 2
			if isSecondUnmount && f.losesSecondUnmount.Load() || f.mountCount.Load() == 2 && matches(&f.lostRerunRequests, request.In) {
				panic(http.ErrAbortHandler)
			} else if path.Base(request.In.URL.Path) == "Commit" && f.hasConcurrentCommit.Swap(false) {
				_, err := f.executor.Put(t.Context(), workspace, "file", strings.NewReader("concurrent"),
					client.PutOptions{BaseGeneration: created.Generation, GenerationID: created.GenerationID})
				assert.NoError(t, err)
			}
			request.Out.URL.Scheme, request.Out.URL.Host = "http", "executor"
		},
		ModifyResponse: func(response *http.Response) error {
			if path.Base(response.Request.URL.Path) == "Mount" {
				f.mountCount.Add(1)
			} else if matches(&f.lostReplies, response.Request) {
				return http.ErrAbortHandler
			}
			return nil
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	})
	require.NoError(t, server.Listener.Close())
	socket := cluster.NewPath()
	server.Listener, err = new(net.ListenConfig).Listen(t.Context(), "unix", socket)
	require.NoError(t, err)
	server.Start()
	t.Cleanup(server.Close)
	f.driver = startDriver(t, client.Options{Socket: socket})
	return f
}

func (f *runFixture) newRun(scripts ...string) call {
	return call{Operation: "run", Workspace: f.workspace, Directory: f.scratchDirectory, Scripts: scripts}
}

// readMounts returns the path of each of the workspace's mounts by the content of its file.
func (f *runFixture) readMounts() map[string]string {
	mounts, err := f.executor.ListMounts(f.t.Context())
	require.NoError(f.t, err)
	paths := map[string]string{}
	for _, mount := range mounts {
		if mount.Workspace == f.workspace {
			content, _ := os.ReadFile(filepath.Join(mount.Path, "file"))
			paths[strings.TrimSpace(string(content))] = mount.Path
		}
	}
	return paths
}

// requireMounts checks that the run has kept the mount whose file is keptContent, and has named the only other one.
func (f *runFixture) requireMounts(result reply, keptContent, leftContent string) {
	f.t.Helper()
	paths := f.readMounts()
	require.Len(f.t, paths, 2)
	require.Equal(f.t, paths[keptContent], result.KeptPath)
	require.Contains(f.t, paths, leftContent)
	require.Contains(f.t, result.Message, paths[leftContent])
}

func TestRuns(t *testing.T) {
	if !hasRun() {
		t.Skip("this client has no run")
	}
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	for name, test := range map[string]func(*runFixture){
		"complete-rerun-is-kept": func(f *runFixture) {
			f.hasConcurrentCommit.Store(true)
			f.lostRerunRequests.Store("*")
			run := f.newRun("echo first > file", "echo rerun > file")
			run.Save = []string{"file"} // The commit then starts with a call whose loss is unavailable.
			f.requireMounts(f.requireCode(client.ErrUnavailable, run), "rerun", "first")
		},
		"failed-rerun-supersedes-nothing": func(f *runFixture) {
			f.hasConcurrentCommit.Store(true)
			f.requireMounts(f.requireCode(client.ErrCommandFailed, f.newRun("echo first > file", "echo partial > file; false")), "first", "partial")
		},
		"failed-rerun-is-discarded-too": func(f *runFixture) {
			f.hasConcurrentCommit.Store(true)
			run := f.newRun("echo first > file", "echo partial > file; false")
			run.DiscardOnFailure = true
			require.Empty(f.t, f.requireCode(client.ErrCommandFailed, run).KeptPath)
			require.Empty(f.t, f.readMounts())
		},
		"superseded-execution-is-not-kept": func(f *runFixture) {
			f.hasConcurrentCommit.Store(true)
			f.losesSecondUnmount.Store(true)
			result := f.requireCode("", f.newRun("echo first > file", "echo rerun > file"))
			require.Empty(f.t, result.KeptPath)
			require.Equal(f.t, []string{f.readMounts()["first"]}, result.listNames())
		},
		"lost-proposal-has-an-unknown-outcome": func(f *runFixture) {
			f.lostReplies.Store("Checkpoint")
			run := f.newRun("echo proposed > file")
			run.Propose, run.DiscardOnFailure = true, true
			keptPath := f.requireCode(client.ErrOutcomeUnknown, run).KeptPath
			require.Equal(f.t, map[string]string{"proposed": keptPath}, f.readMounts())
			_, err := f.executor.Checkpoint(f.t.Context(), keptPath, client.CheckpointOptions{Propose: true})
			require.NoError(f.t, err)
			proposals, err := f.executor.ListCheckpoints(f.t.Context(), f.workspace)
			require.NoError(f.t, err)
			var codes []client.Code
			for _, proposal := range proposals {
				_, err := f.executor.Merge(f.t.Context(), f.workspace, client.MergeOptions{Checkpoint: proposal.ID})
				codes = append(codes, client.GetCode(err))
			}
			require.Equal(f.t, []client.Code{"", client.ErrSuperseded}, codes)
		},
		"discarded-mount-is-not-offered": func(f *runFixture) {
			f.hasConcurrentCommit.Store(true)
			run := f.newRun("echo first > file")
			run.DiscardOnFailure = true
			message := f.requireCode(client.ErrConflict, run).Message
			require.Contains(f.t, message, `"file": changed`)
			require.Contains(f.t, message, "has discarded the mount")
			require.NotContains(f.t, message, "snapws commit")
			require.NotContains(f.t, message, "keeps")
		},
		"read-only-run-refuses-preconditions": func(f *runFixture) {
			run := f.newRun("true")
			run.ReadOnly, run.RequireUnchanged = true, []string{"file"}
			f.requireCode(client.ErrInvalidArgument, run)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(startRunFixture(t, cluster, name))
		})
	}
}

// testSavedOutput saves an excluded file, with an option that not every release has.
func testSavedOutput(d driver, workspace string, cluster *testcluster.Cluster) {
	operator := client.New(cluster.Executors[0].GetOperatorSocket())
	defer operator.Close()
	d.requireCode("", call{Operation: "create", Workspace: workspace})
	_, err := operator.SetRules(d.t.Context(), workspace, client.PathRules{Exclude: []string{"*.out"}})
	require.NoError(d.t, err)
	directory, expected := cluster.NewPath(), []string{"commit.out"}
	d.requireCode("", call{Operation: "mount", Workspace: workspace, Directory: directory})
	require.NoError(d.t, os.WriteFile(filepath.Join(directory, "commit.out"), nil, 0o644))
	d.requireCode("", call{Operation: "commit", Directory: directory, Save: expected})
	if hasRun() {
		d.requireCode("", call{
			Operation: "run", Workspace: workspace, Directory: cluster.NewDirectory(), Scripts: []string{"touch run.out"}, Save: []string{"run.out"},
		})
		expected = append(expected, "run.out")
	}
	require.Equal(d.t, expected, d.requireCode("", call{Operation: "list_files", Workspace: workspace}).listNames())
}
