package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/internal/storage/state"
)

// A damaged pack's content was committed again, in a smaller pack or inline.
func TestCollectionKeepsTheOnlyReadableCopyOfAChunk(t *testing.T) {
	for name, isInline := range map[string]bool{"pack": false, "inline": true} {
		t.Run(name, func(t *testing.T) {
			cluster := packtest.Start(t, 1, packstore.Config{})
			node, content, padding := cluster.Nodes[0], packtest.GenerateContent(1, 1000), packtest.GenerateContent(2, 1<<20)
			larger := packtest.Content{Refs: append(content.Refs, padding.Refs...), Data: append(content.Data, padding.Data...)}
			records, err := larger.Upload(t.Context(), cluster.Client)
			require.NoError(t, err)
			node.FlipBit(0.0001) // The first frame has the shared chunks.
			inlineCount := len(content.Refs)
			if !isInline {
				copies, err := content.Upload(t.Context(), cluster.Client)
				require.NoError(t, err)
				records, inlineCount = append(records, copies...), 0
			}
			workspace, err := cluster.Publish(larger, inlineCount, records)
			require.NoError(t, err)

			_, _ = gc.New(node.ID, cluster, node.Client, node.Store).CollectWorkspace(t.Context(), workspace.ID) // It may fail to read the damaged pack.
			require.NoError(t, cluster.ReadState(func(view *state.View) error {
				inline, err := view.GetInlineChunk(workspace.ID, content.Refs[0].Hash)
				require.Equal(t, isInline, inline != nil)
				return err
			}))
			require.Len(t, cluster.ListPacks(), len(records))
		})
	}
}
