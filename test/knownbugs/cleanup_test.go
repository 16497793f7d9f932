package knownbugs

import (
	"context"
	"fmt"
	"testing"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCleanupUnmountsALiveRunWithoutATTL(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.Create("ws", "")
	options := client.RunOptions{ScratchDirectory: f.NewDirectory(), Mount: client.MountOptions{TTL: client.NoTTL}}
	expectedfailure.Run(t, "cleanup-unmounts-a-run-without-a-ttl", `^cleanup unmounted the mount of a live run`, func() error {
		_, err := f.client.Run(t.Context(), "ws", options, func(ctx context.Context, _ client.Mount) error {
			result, err := f.client.Cleanup(ctx, client.CleanupOptions{})
			if err == nil && len(result.Unmounted) > 0 {
				return fmt.Errorf("cleanup unmounted the mount of a live run: %q", result.Unmounted)
			}
			return err
		})
		return err
	})
}
