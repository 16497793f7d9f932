package packtest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/state"
)

func TestCleanupWaitsForReadersOfTheState(t *testing.T) {
	result := make(chan error, 1)
	t.Run("cluster", func(t *testing.T) {
		c, started := Start(t, 1, packstore.Config{}), make(chan struct{})
		go func() {
			result <- c.ReadState(func(view *state.View) error {
				close(started)
				for c.ReadState(func(*state.View) error { return nil }) == nil { // Until the cleanup has begun.
					time.Sleep(time.Millisecond)
				}
				_, err := view.GetGlobal()
				return err
			})
		}()
		<-started
	})
	require.NoError(t, <-result)
}
