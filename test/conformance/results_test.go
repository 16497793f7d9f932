package conformance

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/test/testcluster"
)

// TestResults runs against a real cluster.
func TestResults(t *testing.T) {
	t.Parallel()
	testResults(t, "")
}

// testResults uses the nodes of binary, or those of this checkout for "".
func testResults(t *testing.T, binary string) {
	cluster := testcluster.Start(t, testcluster.Config{Binary: binary, StorageCount: 1, ExecutorCount: 1, GatewayCount: 1})
	gateway, socket := cluster.Gateways[0], client.Options{Socket: cluster.Executors[0].GetOperatorSocket()}
	grant := access.Grant{Subject: "back-end", Prefix: "gateway/", Rights: []access.Right{access.Read, access.Write, access.Admin}}
	remote := client.Options{Endpoint: gateway.URL, CAFile: gateway.CAFile, Token: cluster.IssueToken(grant, time.Hour)}
	run := func(name string, options client.Options, test func(d driver, workspace string)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(startDriver(t, options), name)
		})
	}
	for server, options := range map[string]client.Options{"socket": socket, "gateway": remote} {
		run(server+"/commits", options, testFileCommits)
		run(server+"/contents", options, testContents)
		run(server+"/listing", options, testListing)
	}
	run("socket/mounts", socket, func(d driver, workspace string) { testMounts(d, workspace, cluster.NewPath(), cluster.NewPath()) })
	run("socket/saved-output", socket, func(d driver, workspace string) { testSavedOutput(d, workspace, cluster) })
	run("gateway/oversized", remote, func(d driver, workspace string) {
		labels := map[string]string{"key": strings.Repeat("x", 5<<20)}
		d.requireCode(client.ErrLimitExceeded, call{Operation: "update_labels", Workspace: workspace, Labels: labels})
		d.requireCode(client.ErrLimitExceeded, call{Operation: "list_workspaces", Labels: labels})
	})
	run("socket/quota", socket, func(d driver, workspace string) {
		d.requireCode("", call{Operation: "set_quota", Prefix: workspace + "/", Limit: 1})
		d.requireCode("", call{Operation: "create", Workspace: workspace + "/first"})
		d.requireCode(client.ErrLimitExceeded, call{Operation: "create", Workspace: workspace + "/second"})
	})
	run("gateway/denials", remote, func(d driver, workspace string) {
		d.requireCode(client.ErrPermissionDenied, call{Operation: "create", Workspace: "other/workspace"})
		d.requireCode(client.ErrPermissionDenied, call{Operation: "set_quota", Prefix: "gateway/", Limit: 1})
		d.requireCode(client.ErrPermissionDenied, call{Operation: "mount", Workspace: workspace, Directory: cluster.NewPath()})
		base := d.requireCode("", call{Operation: "create", Workspace: workspace})
		d.requireCode(client.ErrPermissionDenied, newCommit("other/workspace", base, newWrite("file", "content")))
		// The gateway rejects this one while the client is still sending.
		d.requireCode(client.ErrPermissionDenied, newCommit("other/workspace", base, change{Path: []byte("file"), Content: "content", RepeatCount: 10_000_000}))
	})
	remote.Token = "not-a-token"
	run("gateway/token", remote, func(d driver, workspace string) {
		for _, c := range []call{{Operation: "create", Workspace: workspace}, {Operation: "list_files", Workspace: workspace}, newUpload()} {
			if denial := d.requireCode(client.ErrPermissionDenied, c); binary == "" {
				require.Contains(d.t, denial.Message, "decides no earlier call")
			}
		}
	})
}

func newWrite(path, content string) change { return change{Path: []byte(path), Content: content} }

func newCommit(workspace string, base reply, changes ...change) call {
	return call{Operation: "commit_files", Workspace: workspace, Generation: base.Generation, GenerationID: base.GenerationID, Changes: changes}
}

func (d driver) readFile(workspace, path string) reply {
	d.t.Helper()
	return d.requireCode("", call{Operation: "read_file", Workspace: workspace, Path: []byte(path)})
}

func testFileCommits(d driver, workspace string) {
	created := d.requireCode("", call{Operation: "create", Workspace: workspace})
	first := newCommit(workspace, created, newWrite("a", "1\n"), newWrite("d/b", "2\n"), newWrite("c", "3\n"))
	first.RequestID = "first"
	for _, isReplayed := range []bool{false, true} {
		result := d.requireCode("", first)
		require.Equal(d.t, []any{uint64(2), isReplayed}, []any{result.Generation, result.Replayed})
	}
	base := d.readFile(workspace, "d/b")
	require.Equal(d.t, "2\n", string(base.Data))
	require.True(d.t, d.requireCode("", newCommit(workspace, base, newWrite("a", "1\nother\n"), change{Path: []byte("c"), Delete: true})).Changed)

	stale := newCommit(workspace, base, newWrite("new", ""), newWrite("a", "1\nown\n"))
	require.Equal(d.t, []string{"a"}, d.requireCode(client.ErrConflict, stale).listNames())
	stale.Merge, stale.RequireUnchanged = "union", []string{"c"}
	require.Contains(d.t, d.requireCode(client.ErrConflict, stale).listNames(), "c")
	require.Equal(d.t, []string{"a", "d", "d/b"}, d.requireCode("", call{Operation: "list_files", Workspace: workspace}).listNames())
	stale.RequireUnchanged = nil
	merged := d.requireCode("", stale)
	require.Equal(d.t, []string{"a"}, merged.listNames())
	require.Equal(d.t, "1\nother\nown\n", string(d.readFile(workspace, "a").Data))

	last := d.requireCode("", call{Operation: "watch", Workspace: workspace, Generation: base.Generation, GenerationID: base.GenerationID, Limit: 2})
	require.Equal(d.t, []any{merged.Generation, merged.GenerationID, []string{"a", "c", "a", "new"}}, []any{last.Generation, last.GenerationID, last.listNames()})

	d.requireCode(client.ErrBaseExpired, newCommit(workspace, reply{Generation: base.Generation, GenerationID: merged.GenerationID}, newWrite("e", "")))
	d.requireCode(client.ErrInvalidArgument, newCommit(workspace, reply{Generation: base.Generation}, newWrite("e", "")))
	d.requireCode(client.ErrNotFound, call{Operation: "read_file", Workspace: workspace, Path: []byte("c")})
	d.requireCode(client.ErrAlreadyExists, call{Operation: "create", Workspace: workspace})
}

func testContents(d driver, workspace string) {
	base := d.requireCode("", call{Operation: "create", Workspace: workspace})
	failed := d.call(newCommit(workspace, base, newWrite("complete", "1"), change{Path: []byte("partial"), Content: "1", Fails: true}))
	require.Equal(d.t, "invalid_argument", failed.Code, failed.Message)
	shared := []change{{Path: []byte("a"), SharesReader: true}, {Path: []byte("b"), SharesReader: true}}
	d.requireCode(client.ErrInvalidArgument, newCommit(workspace, base, shared...))

	paths := []string{"empty", "large", "é\U0001F600\xff\xe2\x82x\xed\xa0\x80", "\ufeffmarked"}
	large := change{Path: []byte(paths[1]), Content: "0123456", RepeatCount: 300_000}
	result := d.requireCode("", newCommit(workspace, base, newWrite(paths[0], ""), large, newWrite(paths[2], "é"), newWrite(paths[3], "\x00")))
	require.EqualValues(d.t, 2, result.Generation)
	require.Equal(d.t, paths, d.requireCode("", call{Operation: "list_files", Workspace: workspace}).listNames())
	for index, expected := range []string{"", strings.Repeat(large.Content, 1+large.RepeatCount), "é", "\x00"} {
		require.True(d.t, expected == string(d.readFile(workspace, paths[index]).Data), "the content of %q", paths[index])
	}
}

func testListing(d driver, workspace string) {
	prefix, labels := workspace+"/", map[string]string{"plan": "pro"}
	for _, name := range []string{"a", "b", "c", "d"} {
		d.requireCode("", call{Operation: "create", Workspace: prefix + name})
		d.requireCode("", call{Operation: "update_labels", Workspace: prefix + name, Labels: labels})
	}
	d.requireCode("", call{Operation: "update_labels", Workspace: prefix + "b", Labels: map[string]string{"plan": ""}})
	listing := call{Operation: "list_workspaces", Prefix: prefix, Labels: labels}
	require.Equal(d.t, []string{prefix + "a", prefix + "c", prefix + "d"}, d.requireCode("", listing).listNames())
	listing.After, listing.Limit = prefix+"a", 1
	require.Equal(d.t, []string{prefix + "c"}, d.requireCode("", listing).listNames())
}

func testMounts(d driver, workspace string, directories ...string) {
	d.requireCode("", call{Operation: "create", Workspace: workspace})
	for _, directory := range directories {
		require.EqualValues(d.t, 1, d.requireCode("", call{Operation: "mount", Workspace: workspace, Directory: directory}).Generation)
		require.NoError(d.t, os.WriteFile(filepath.Join(directory, "log"), []byte(directory+"\n"), 0o644))
	}
	require.EqualValues(d.t, 2, d.requireCode("", call{Operation: "commit", Directory: directories[0], RequestID: "first"}).Generation)
	require.Equal(d.t, []string{"log"}, d.requireCode(client.ErrConflict, call{Operation: "commit", Directory: directories[1]}).listNames())
	d.requireCode(client.ErrUncommittedChanges, call{Operation: "unmount", Directory: directories[1]})
	require.EqualValues(d.t, 3, d.requireCode("", call{Operation: "commit", Directory: directories[1], Merge: "union"}).Generation)
	for _, directory := range directories {
		d.requireCode("", call{Operation: "unmount", Directory: directory})
	}
	require.Equal(d.t, strings.Join(directories, "\n")+"\n", string(d.readFile(workspace, "log").Data))
}
