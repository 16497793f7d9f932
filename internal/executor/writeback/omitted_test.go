package writeback

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// commitAfterAnother commits mount as storage would after an unrelated commit, and returns the new head.
func commitAfterAnother(t *testing.T, l *CommitState, mount *directoryMount, head manifest.Tree, request *pb.CommitRequest) manifest.Tree {
	c := &commit{CommitState: l, request: request, capture: captureMount(t, mount)}
	c.capture.Included = changeset.NewOverrides(request)
	var err error
	c.changes, c.skipped, c.private, err = l.findCommittedChanges(t.Context(), c.capture)
	require.NoError(t, err)
	c.optional = l.findOptionalChanges(c.capture, c.changes, nil)
	require.NoError(t, c.planTimes(t.Context()))
	p, err := c.addTimes(c.newVerbatimProposal())
	require.NoError(t, err)
	require.NoError(t, c.checkDispositions(p))
	var entries []manifest.Entry
	for w := range p.writes {
		if w.Role != changeset.RoleRegenerable {
			entries = append(entries, w.Entry)
		}
	}
	result := &pb.Result{Generation: &pb.GenerationInfo{Generation: 3}, Omissions: &pb.Omissions{OmitsRegenerable: true}}
	require.NoError(t, l.addSaved(applyResult(slices.Collect(p.savedPaths), result, &pb.CommitResponse{})))
	l.state.OmitsOutputs = true
	return head.Apply(entries)
}

// `commit; commit --save P` must leave the mount's content at P, as `commit --save P` does.
func TestRandomOmissionsHideNothingFromALaterSave(t *testing.T) {
	edits := []string{
		"mkdir -p build/d; echo 1 > build/d/new", "mkdir -p build; echo 1 > build/old", "rm -f build/gone", "rm -rf build", "mkdir -p out; echo 1 > out/new",
		"echo 1 >> note", "mkdir -p build; cp note build/copy", "mkdir -p build; ln -sf ../note build/link", "rm -rf build/d; mkdir -p build/d",
	}
	omissionCount := 0
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 2))
		var script []string
		for range 4 {
			script = append(script, edits[random.IntN(len(edits))])
		}
		path := []string{"build", "build/d", "build/old", "build/gone", "build/link", "out"}[random.IntN(6)]
		for _, commitsTwice := range []bool{false, true} {
			l, mount := editDirectory(t, &pb.PathRules{Regenerable: []string{"build/", "out/"}},
				"mkdir -p build/d; echo 0 | tee note build/old build/gone build/d/old", strings.Join(script, "; "))
			l.Writer, l.record, l.saved = &Writer{}, &pb.LocalMount{Generation: 1}, map[string]savedPath{}
			head, own := mount.tree, captureMount(t, mount).Tree
			listUnsaved := func() changeset.List {
				return slices.DeleteFunc(changeset.ListContentChanges(head, own), func(c changeset.ListedChange) bool { return !manifest.IsWithin(c.GetPath(), path) })
			}
			if commitsTwice {
				head = commitAfterAnother(t, l, mount, head, &pb.CommitRequest{})
				omissionCount += min(len(listUnsaved()), 1)
			}
			head = commitAfterAnother(t, l, mount, head, &pb.CommitRequest{SavedPaths: encodePaths(path)})
			description := fmt.Sprintf("seed %d, --save %s: %q", seed, path, script)
			require.NoError(t, head.ValidateSince(mount.tree), description)
			require.Empty(t, listUnsaved(), description)
		}
	}
	require.Greater(t, omissionCount, 10)
}
