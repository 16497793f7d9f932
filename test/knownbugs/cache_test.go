package knownbugs

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRebasedMountPinsDeadSegments(t *testing.T) {
	const fileBytes = 2_000_000
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay, ExecutorCount: 2, ExecutorFlags: []string{"--cache-size=20000000"}})
	f.createWorkspace("ws", map[string]string{"index": generateContent(0, fileBytes)})
	directory := f.mountWorkspace("ws")
	writer := f.Executors[1].Client
	expectedfailure.Run(t, "cache-and-limit-refusals", `^rebase with 4 MB of live content: no_space`, func() error {
		// Ten generations within the rewriter's grace period of a minute fill the cache.
		for generation := uint64(1); generation < 60; generation++ {
			content := strings.NewReader(generateContent(byte(generation), fileBytes))
			_, err := writer.Put(t.Context(), "ws", "index", content, client.PutOptions{BaseGeneration: generation})
			require.NoError(t, err)
			if _, err := f.client.Rebase(t.Context(), directory, client.RebaseOptions{}); err != nil {
				return fmt.Errorf("rebase with 4 MB of live content: %w: %w", client.GetCode(err), err)
			}
		}
		return nil
	})
}
