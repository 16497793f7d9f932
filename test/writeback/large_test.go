package writeback

import (
	"bytes"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/test/testcluster"
)

// The kill follows the publication as closely as it can, so it usually interrupts the saving of the pending commit's pages.
func TestLargeCommitSurvivesAKill(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	w := newWorkspace(t, cluster, "mkdir d; cd d; seq 9000 | split -l 1 -a 4 -d")
	r := w.mount(0, "mv d e")
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, _ = r.client.Commit(t.Context(), r.Path, plain) // Either outcome is allowed.
	}()
	for isDone := false; !isDone && len(w.readLog()) == 1; {
		select {
		case <-done:
			isDone = true
		default:
		}
	}
	cluster.Executors[0].Kill()
	<-done
	for range 2 {
		cluster.Executors[0].Restart()
		require.Empty(t, r.listChanges())
		require.EqualValues(t, 2, r.commit(plain).Generation)
	}
	// A path that was not saved would look unchanged here, or conflict with the mount's own commit.
	require.EqualValues(t, 3, r.execute("mv e d; echo changed > d/x0000").commit(plain).Generation)
	require.Equal(t, r.readFiles(), w.readHead())
	r.unmount()
}

func TestCommitToForkSharesThePacksOfTheBase(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageFlags: []string{"--retention", "1s"}})
	w := newWorkspace(t, cluster, "mkdir d; cd d; head -c 6000000 /dev/urandom | split -b 4000 -a 4")
	w.change("echo inline > inline")
	r := w.mount(1, "mv d e; head -c 1000000 /dev/urandom > new")
	expected := r.readFiles()
	fork := &workspace{t: t, cluster: cluster, name: r.commit(client.CommitOptions{ToFork: "fork"}).Workspace}
	require.Less(t, cluster.Executors[1].ReadMetric("snapws_upload_bytes_total"), 1.1e6)

	require.NoError(t, r.client.Unmount(t.Context(), r.Path, client.UnmountOptions{Discard: true}))
	w.change("rm -r d inline")
	w.collectUntilLogLength(2) // The head, and the generation that the fork inherits.
	problems, err := r.client.Verify(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, problems)
	require.Equal(t, expected, fork.mount(0, "").readFiles())
}

func TestOversizedContentIsRefusedBeforeItIsHashed(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	const oversize = "for i in $(seq 26); do truncate -s 5G sparse$i; done"
	source := cluster.NewDirectory()
	runShell(t, source, oversize)
	_, err := cluster.Executors[0].Client.Create(t.Context(), "oversized", client.CreateOptions{From: source})
	requireCode(t, err, client.ErrLimitExceeded)

	// The executor hashes finished files in the background while they are within the limit, so it must find all of them finished at once.
	r := newWorkspace(t, cluster, "").mount(0, "")
	prescan := cluster.Executors[0].BlockAt("executor.before-prescan")
	prescan.WaitForHits(1)
	r.execute("echo 1 > a; " + oversize + "; sleep 0.4")
	prescan.Disable()
	r.failCommit(plain, client.ErrLimitExceeded)
	require.Less(t, cluster.Executors[0].ReadMetric("snapws_capture_hashed_bytes_total"), 100.0)
	require.True(t, r.execute("rm sparse*").commit(plain).Changed)
}

func TestExportSpansWindows(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
	w := newWorkspace(t, cluster, `head -c 40000001 /dev/urandom > random; truncate -s 9000000 zeros; cp random same; touch empty
		mkdir d; ln -s ../random d/link; cd d; seq 5000 | split -l 1 -a 4 -d`)
	var archive bytes.Buffer
	require.NoError(t, w.getClient(1).Export(t.Context(), w.name, 0, &archive))
	extract := exec.Command("tar", "--extract", "--preserve-permissions", "--directory", cluster.NewDirectory())
	extract.Stdin = &archive
	output, err := extract.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, tree.Compare(w.mount(1, "").Path, extract.Args[len(extract.Args)-1]))
}

func TestLongestPathIsSavedAndALongerOneIsRefused(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		name := strings.Repeat("n", manifest.MaxNameBytes)
		directory, target := strings.Repeat(name+"/", 14), strings.Repeat("t", manifest.MaxPathBytes)
		// The top directory's name has one byte to spare. The path of the file, and that of the link, has exactly the limit.
		top, file, link := name[1:]+"/", directory+"x/"+name[1:], directory+"x/"+name[2:]+"l"
		require.Len(t, top+file, manifest.MaxPathBytes)
		w := newWorkspace(t, cluster, fmt.Sprintf("mkdir -p %s; echo 1 > %s; ln -s %s %s", top+directory+"x", top+file, target, top+link))
		r := w.mount(0, "echo 2 >> "+top+file)
		r.commit(plain)

		r.execute("mv "+top+" "+name).failCommit(plain, client.ErrLimitExceeded)
		r.execute("mv " + name + " m" + top[1:]).commit(plain)
		top = "m" + top[1:]
		require.Equal(t, "1\n2\n"+target+"\n", runShell(t, w.mount(1, "").Path, "cat "+top+file+"; readlink "+top+link))
		r.unmount()
	})
}
