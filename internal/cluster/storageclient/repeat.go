package storageclient

import (
	"context"
	"sync"

	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// minPipelinedBatchCount is the size from which a staged commit gains more than its repetitions cost.
	minPipelinedBatchCount = 4
	// extraRepetitionCount hides the round trips and fsyncs behind apply. Other commits may wait for as many more batches.
	extraRepetitionCount = 1
)

// startRepeating proposes a staged commit beside its caller, until it has a result or stop is called. Each repetition
// prepares the next batch, whoever sends it, and those after the last return the recorded result (I5). The caller handles every failure.
func (c *Client) startRepeating(ctx context.Context, request *pb.ProposeRequest) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for range extraRepetitionCount {
		group.Go(func() {
			for isInProgress := true; isInProgress; {
				response, _ := CallLeader(ctx, c, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.ProposeResponse, error) {
					return api.Propose(ctx, request)
				})
				isInProgress = response.GetResult().GetInProgress()
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}
