package workspaceapi

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestConcurrentArchiveChargesDeadlock(t *testing.T) {
	expectedfailure.Run(t, "concurrent-imports-wait-for-each-other", `running imports of archives hold the server's memory`, func() (err error) {
		synctest.Test(t, func(t *testing.T) {
			const capacity = 32 << 20
			memory := &archiveMemory{keyedsemaphore.NewShared(capacity, capacity), capacity, capacity}
			charges := []*archiveCharge{{memory: memory}, {memory: memory}}
			for _, charge := range charges {
				require.NoError(t, charge.growTo(t.Context(), capacity*3/8))
			}
			results := make(chan error, len(charges))
			for _, charge := range charges {
				go func() {
					defer charge.release()
					results <- charge.growTo(t.Context(), capacity*3/4)
				}()
			}
			err = errors.Join(<-results, <-results)
		})
		return err
	})
}
