//go:build integration

// Package forks tests on real processes that forks share rows, cache files and layers with their relatives.
package forks

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

const template = "template"

type fixture struct {
	testing.TB
	*testcluster.Cluster
	// writer has imported the template, and reader has nothing cached.
	writer, reader *testcluster.Node
	spec           tree.Spec
	source         string
}

func startFixture(t testing.TB, config testcluster.Config, spec tree.Spec) *fixture {
	cluster := testcluster.Start(t, config)
	f := &fixture{TB: t, Cluster: cluster, writer: cluster.Executors[0], reader: cluster.Executors[1], spec: spec, source: cluster.NewPath()}
	require.NoError(t, tree.Generate(f.source, spec))
	cluster.Create(template, f.source)
	return f
}

func (f *fixture) fork(source, name string) {
	_, err := f.writer.Client.Fork(f.Context(), source, name, client.ForkOptions{})
	require.NoError(f, err)
}

func (f *fixture) unmount(executor *testcluster.Node, mount client.Mount) {
	require.NoError(f, executor.Client.Unmount(f.Context(), mount.Path, client.UnmountOptions{Discard: true}))
}

// change commits the effects of script from the writer, and returns the listing of the result.
func (f *fixture) change(workspace, script string, options client.CommitOptions) tree.Listing {
	mount := f.Mount(f.writer, workspace, client.MountOptions{Lazy: true})
	defer f.unmount(f.writer, mount)
	testcluster.RunTool(f, "sh", "-ec", fmt.Sprintf("cd %q; %s", mount.Path, script))
	_, err := f.writer.Client.Commit(f.Context(), mount.Path, options)
	require.NoError(f, err)
	listing, err := tree.Scan(mount.Path)
	require.NoError(f, err)
	return listing
}

func (f *fixture) requireContent(mount client.Mount, expected tree.Listing) {
	actual, err := tree.Scan(mount.Path)
	require.NoError(f, err)
	require.NoError(f, tree.CompareListings(expected, actual))
}

// readWork returns the executor's fetched bytes of chunks, those of manifests, and the entries that it wrote to images.
func readWork(executor *testcluster.Node) [3]float64 {
	return [3]float64{
		executor.ReadMetric("snapws_fetch_bytes_total"), executor.ReadMetric("snapws_fetch_manifest_bytes_total"),
		executor.ReadMetric("snapws_overlay_image_entries_total"),
	}
}

func (f *fixture) locate(workspace string) (locations []string) {
	found, err := f.writer.Client.Locate(f.Context(), workspace)
	require.NoError(f, err)
	for _, location := range found {
		locations = append(locations, fmt.Sprint(location.Name, " ", location.Generation, " ", location.Complete))
	}
	return locations
}

func TestRelativesMountWarm(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		f := startFixture(t, testcluster.Config{Backend: backend}, tree.NewSpec(1, 2000, 20e6))
		listings := map[string]tree.Listing{}
		for index, name := range []string{"child", "sibling"} {
			f.fork(template, name)
			listings[name] = f.change(name, fmt.Sprintf("rm %q; echo %s > own", f.spec.GetFile(index).Path, name), client.CommitOptions{})
		}
		listings["grandchild"] = f.change("child", fmt.Sprintf("mv %q moved", f.spec.GetFile(1999).Path), client.CommitOptions{ToFork: "grandchild"})
		listings[template] = f.change(template, "echo template > own", client.CommitOptions{})
		require.Less(t, f.writer.ReadMetric("snapws_upload_bytes_total"), float64(f.spec.TotalBytes)*1.01)

		mounts := map[string]client.Mount{"child": f.Mount(f.reader, "child", client.MountOptions{Complete: true})}
		cold := readWork(f.reader)
		testcluster.WaitUntil(t, "the reader is listed", func() bool { return slices.Contains(f.locate("child"), f.reader.Name+" 2 true") })
		testcluster.WaitUntil(t, "the reader is listed as a relative", func() bool { return slices.Contains(f.locate("sibling"), f.reader.Name+" 0 false") })
		for _, name := range []string{"sibling", template, "grandchild"} {
			mounts[name] = f.Mount(f.reader, name, client.MountOptions{Lazy: true})
			require.True(t, mounts[name].Complete)
		}
		for index, work := range readWork(f.reader) {
			require.LessOrEqual(t, work-cold[index], cold[index]/50, "measure %d", index)
		}

		// Three of the four have generation 2.
		f.reader.Kill()
		f.reader.Restart()
		for name, mount := range mounts {
			f.requireContent(mount, listings[name])
			f.requireContent(f.Mount(f.reader, name, client.MountOptions{Lazy: true}), listings[name])
			require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "later"), nil, 0o644))
			_, err := f.reader.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
			require.NoError(t, err)
		}
		require.Less(t, readWork(f.reader)[0]+readWork(f.reader)[1], cold[1]/50)

		f.Create("unrelated", f.source)
		f.Mount(f.reader, "unrelated", client.MountOptions{Complete: true})
		require.Greater(t, readWork(f.reader)[0], cold[0]*0.9)
	})
}

func TestPeerServesAForkFromItsSibling(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Config{ExecutorCount: 5, ExecutorFlags: []string{"--prefer-peers"}}, tree.NewSpec(1, 200, 20e6))
	peer := f.Executors[slices.IndexFunc(f.Executors, func(node *testcluster.Node) bool { return node != f.reader && node.Zone == f.reader.Zone })]
	f.fork(template, "first")
	f.fork(template, "second")
	expected := f.change("second", "head -c 500000 /dev/urandom > own", client.CommitOptions{})
	f.Mount(peer, "first", client.MountOptions{Complete: true})
	testcluster.WaitUntil(t, "the peer is listed", func() bool { return slices.Contains(f.locate("second"), peer.Name+" 0 false") })
	f.requireContent(f.Mount(f.reader, "second", client.MountOptions{Complete: true}), expected)
	require.Positive(t, f.reader.ReadMetric("snapws_fetch_bytes_total", "source=peer"))
}

func TestChainSurvivesTheDeletionOfEveryAncestor(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Config{StorageFlags: []string{"--retention", "1s"}}, tree.NewSpec(1, 100, 1e6))
	var expected tree.Listing
	parent := template
	for index := range 12 {
		name, script := fmt.Sprint("fork", index), fmt.Sprintf("rm %q; mkdir -p d; echo %d > d/%[2]d", f.spec.GetFile(index).Path, index)
		if index%5 == 4 {
			script += "; rm -r d"
		}
		if index%2 == 0 {
			expected = f.change(parent, script, client.CommitOptions{ToFork: name})
		} else {
			f.fork(parent, name)
			expected = f.change(name, script, client.CommitOptions{})
		}
		testcluster.WaitUntil(t, "the parent is deleted", func() bool { _, err := f.writer.Client.Delete(t.Context(), parent); return err == nil })
		parent = name
	}
	testcluster.WaitUntil(t, "no ancestor is recoverable", func() bool {
		output, _ := f.RunCLI(f.writer, "list", "--deleted")
		return !strings.Contains(output, "fork")
	})
	_, err := f.writer.Client.Collect(t.Context(), "")
	require.NoError(t, err)
	problems, err := f.writer.Client.Verify(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, problems)
	f.requireContent(f.Mount(f.reader, parent, client.MountOptions{Lazy: true}), expected)
}
