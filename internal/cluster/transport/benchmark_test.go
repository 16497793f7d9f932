package transport

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/quillfern/snapws/internal/cluster/identity"
)

func BenchmarkCommand(b *testing.B) {
	authority := createAuthority(b)
	url := startServer(b, issueIdentity(b, authority, "s", identity.Storage))
	for _, callerCount := range []int{1, 150} {
		b.Run(fmt.Sprint("callers=", callerCount), func(b *testing.B) {
			client := NewClient(issueIdentity(b, authority, "e", identity.Executor), identity.Storage)
			var count atomic.Int64
			var callers sync.WaitGroup
			for range callerCount {
				callers.Go(func() {
					for count.Add(1) <= int64(b.N) {
						_, err := postCommand(b.Context(), client, url)
						assert.NoError(b, err)
					}
				})
			}
			callers.Wait()
		})
	}
}

// BenchmarkResumedConnection measures the work of both ends. Use -benchtime 200x, which stays within acceptBurst.
func BenchmarkResumedConnection(b *testing.B) {
	authority := createAuthority(b)
	url := startServer(b, issueIdentity(b, authority, "s", identity.Storage))
	client := NewClient(issueIdentity(b, authority, "e", identity.Executor), identity.Storage)
	for b.Loop() {
		_, err := postCommand(b.Context(), client, url)
		assert.NoError(b, err)
		client.CloseIdleConnections()
	}
}
