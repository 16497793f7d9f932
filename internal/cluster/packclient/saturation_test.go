package packclient_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
)

// startExternalWorker returns a function that runs task outside the caller's synctest bubble, whose clock does not advance meanwhile.
func startExternalWorker(t *testing.T) (runTask func(task func())) {
	tasks, done := make(chan func()), make(chan struct{})
	t.Cleanup(func() { close(tasks) })
	go func() {
		for task := range tasks {
			task()
			done <- struct{}{}
		}
	}()
	var mutex sync.Mutex
	return func(task func()) {
		mutex.Lock()
		defer mutex.Unlock()
		tasks <- task
		<-done
	}
}

// pacedTransport delivers each response of next in small pieces, one for each tick of a link that all nodes share.
type pacedTransport struct {
	next    http.RoundTripper
	runTask func(func())
	link    *time.Ticker
}

func (p pacedTransport) RoundTrip(request *http.Request) (response *http.Response, err error) {
	var body []byte
	p.runTask(func() {
		// The channels of the request's context belong to the bubble.
		received, requestErr := p.next.RoundTrip(request.WithContext(context.Background()))
		if err = requestErr; err == nil {
			defer received.Body.Close()
			response = new(*received)
			body, err = io.ReadAll(received.Body)
		}
	})
	if err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	response.Body = reader
	<-p.link.C // The header arrives with the first piece.
	go func() {
		defer writer.Close()
		for index, piece := range slices.Collect(slices.Chunk(body, 64<<10)) {
			if index > 0 {
				<-p.link.C
			}
			if _, err := writer.Write(piece); err != nil {
				return
			}
		}
	}()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
	return response, nil
}

// In real time, a stall of the test's process looks like a silent node and is rightly hedged.
func TestSaturatedLinkCausesFewDuplicateBytes(t *testing.T) {
	cluster := packtest.Start(t, 5, packstore.Config{})
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(1, 12<<20))
	cluster.Maintain()
	transport := pacedTransport{next: cluster.NewHTTPClient("a").Transport, runTask: startExternalWorker(t)}
	before := getFetchedBytes()
	synctest.Test(t, func(t *testing.T) {
		transport.link = time.NewTicker(10 * time.Millisecond)
		require.NoError(t, workspace.Read(t.Context(), packclient.New(&http.Client{Transport: transport}, cluster, "a")))
		time.Sleep(time.Minute) // The canceled responses end.
	})
	require.Less(t, getFetchedBytes()-before, 1.05*float64(cluster.ListPacks()[0].GetSize()))
}
