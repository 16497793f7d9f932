package writeback

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCanceledCommitWaitsForAStalledAcknowledgement(t *testing.T) {
	t.Parallel()
	const cleanupTimeout = 5 * time.Second
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	r := newWorkspace(t, cluster, "").mount(0, "echo 1 > a")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	replyTime := make(chan time.Time, 1)
	stalledClient := newProxiedClient(t, cluster, func(response *http.Response) error {
		if strings.HasSuffix(response.Request.URL.Path, "/Commit") {
			replyTime <- time.Now()
			return nil
		}
		cancel()
		<-t.Context().Done()
		return context.Canceled
	})
	_, err := stalledClient.Commit(ctx, r.Path, plain)
	require.NoError(t, err)
	delay := time.Since(<-replyTime)
	expectedfailure.Run(t, "commands-outlast-their-bounds", `^the canceled commit waited`, func() error {
		if delay >= cleanupTimeout {
			return fmt.Errorf("the canceled commit waited %v", delay)
		}
		return nil
	})
}
