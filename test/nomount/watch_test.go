package nomount

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// startWatch returns the function that waits for the next event on the reader.
func (f *fixture) startWatch(afterGeneration uint64, path string) func() (client.WatchEvent, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.WaitTimeout)
	listing, err := f.reader.ListFiles(ctx, f.workspace, "", client.ListOptions{})
	require.NoError(f.t, err)
	next, stop := iter.Pull2(f.reader.Watch(ctx, f.workspace,
		client.WatchOptions{After: &afterGeneration, WorkspaceID: listing.WorkspaceID, GenerationID: f.getGenerationID(afterGeneration), Path: path}))
	f.t.Cleanup(func() { cancel(); stop() })
	return func() (client.WatchEvent, error) {
		event, err, _ := next()
		return event, err
	}
}

func (f *fixture) requireEventIsDiff(next func() (client.WatchEvent, error), generation uint64) {
	f.t.Helper()
	event, err := next()
	require.NoError(f.t, err)
	expected, err := f.reader.Diff(f.t.Context(), f.workspace, generation-1, generation)
	require.NoError(f.t, err)
	require.Equal(f.t, generation, event.Generation)
	require.Equal(f.t, expected, event.Changes)
}

func TestWatch(t *testing.T) {
	runSubtests(t, testcluster.Config{StorageCount: 3}, map[string]func(*testing.T, *fixture){
		"ChangesAsInDiff": func(t *testing.T, f *fixture) {
			f.create("mkdir d; echo 1 >d/a; echo 1 >d.b")
			next := f.startWatch(0, "")
			first, err := next()
			require.NoError(t, err)
			assert.Equal(t, []client.Change{{Path: "d", Kind: "added"}, {Path: "d.b", Kind: "added"}, {Path: "d/a", Kind: "added"}}, first.Changes)
			for index, script := range []string{
				"echo 2 >d/a; echo 2 >d/c", "touch -d 2001-01-01 d.b", "rm -r d; ln -s d.b d; chmod +x d.b",
				"mkdir many; cd many; seq -f '%0250g' 4500 | xargs touch", // It is staged, and exceeds a page.
			} {
				f.commit(script)
				f.requireEventIsDiff(next, uint64(index+2))
			}
			next = f.startWatch(1, "")
			for generation := uint64(2); generation <= 5; generation++ {
				f.requireEventIsDiff(next, generation)
			}
		},
		"CommandLine": func(t *testing.T, f *fixture) {
			f.create("mkdir d")
			f.commit("touch d/a dd", "touch e", "touch d/b")
			lines := strings.Split(strings.TrimSpace(f.runScript("/", "snapws watch $WS --after $(with_id 1) --path ./d/ --count 2")), "\n")
			require.Len(t, lines, 2)
			assert.Regexp(t, `^{"generation":2,"author":"[^"]+","message":"edit","time":"[^"]+Z",.*`+
				`"changes":\[{"path":"d/a","kind":"added"}\],"workspace_id":"[0-9a-f]{32}","generation_id":"[0-9a-f]{32}"}$`, lines[0])
			assert.Contains(t, lines[1], `{"generation":4,`)
			// Without --after it omits the existing generations.
			assert.Equal(t, "75", strings.TrimSpace(f.runScript("/", "snapws watch $WS --count 1 --timeout 200ms 2>/dev/null || echo $?")))
		},
		"DeletedWorkspace": func(t *testing.T, f *fixture) {
			f.create("true")
			next := f.startWatch(0, "")
			_, err := next()
			require.NoError(t, err)
			testcluster.WaitUntil(t, "the workspace is deleted", func() bool { _, err := f.writer.Delete(t.Context(), f.workspace); return err == nil })
			f.create("true")
			f.commit("touch other")
			_, err = next()
			assert.ErrorIs(t, err, client.ErrNotFound)
		},
	})
}

func TestWatchersFollowFailovers(t *testing.T) {
	t.Parallel()
	const watcherCount, lastGeneration = 150, 7
	f := newFixture(t, testcluster.Start(t, testcluster.Config{}))
	f.create("true")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	var watchers errgroup.Group
	started := make(chan struct{}, watcherCount)
	for range watcherCount {
		watchers.Go(func() error {
			expected := uint64(1)
			for event, err := range f.reader.Watch(ctx, f.workspace, client.WatchOptions{After: new(uint64(0))}) {
				if expected == 1 {
					started <- struct{}{}
				}
				if err != nil || event.Generation != expected {
					return fmt.Errorf("received generation %d and error %w, expected generation %d", event.Generation, err, expected)
				}
				if expected++; expected > lastGeneration {
					break
				}
			}
			return nil
		})
	}
	for range watcherCount {
		<-started
	}
	f.commit("touch a", "touch b")
	leader := f.WaitForLeader()
	leader.Kill()
	f.commit("touch c", "touch d")
	leader.Start()
	leader.WaitReady()
	f.WaitForLeader().Pause()
	f.commit("touch e", "touch f")
	require.NoError(t, watchers.Wait())
}
