//go:build integration

package knownbugs

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestParallelWritersReachTheSizeLimitEarly(t *testing.T) {
	// The empty files take under half of the limit. One writer must lose a race, which nearly every round has.
	const sizeLimit, writerCount, filesPerWriter, maxRounds = 1 << 20, 64, 8, 50
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	f.Create("ws", "")
	writeFiles := func(concurrency int) error {
		mount := f.Mount(f.executor, "ws", client.MountOptions{SizeLimit: sizeLimit})
		for writer := range writerCount { // The lock of a common directory would serialize the writers.
			require.NoError(t, os.Mkdir(fmt.Sprint(mount.Path, "/", writer), 0o755))
		}
		var writers errgroup.Group
		writers.SetLimit(concurrency)
		for writer := range writerCount {
			writers.Go(func() (err error) {
				for index := 0; index < filesPerWriter && err == nil; index++ {
					err = os.WriteFile(fmt.Sprint(mount.Path, "/", writer, "/", index), nil, 0o644)
				}
				return err
			})
		}
		return writers.Wait()
	}
	require.NoError(t, writeFiles(1))
	expectedfailure.Run(t, "parallel-writers-reach-the-limit-early", `disk quota exceeded$`, func() error {
		for round := range maxRounds {
			if err := writeFiles(writerCount); err != nil {
				return fmt.Errorf("round %d: %w", round, err)
			}
		}
		return nil
	})
}
