package upload

import (
	"context"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// stalledPacks counts uploads, none of which ends before its context.
type stalledPacks struct {
	Packs
	startedCount atomic.Int64
}

func (p *stalledPacks) UploadStriped(ctx context.Context, _ []chunk.Ref, _ packclient.ReadFunc) ([]*pb.Pack, error) {
	p.startedCount.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestMemoryLimitBoundsTheNumberOfSmallUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		packs, previousLimit := &stalledPacks{}, debug.SetMemoryLimit(512<<20)
		client := NewClient(nil, packs, nil, nil)
		debug.SetMemoryLimit(previousLimit)
		for range 150 {
			uploader := client.NewUploader(id.Workspace{}, nil)
			uploader.IsCheckpoint = true
			go func() { _ = uploader.uploadPart(t.Context(), &part{missingBytes: 1000, upload: &PackSet{}}, nil) }()
		}
		synctest.Wait()
		require.EqualValues(t, 16, packs.startedCount.Load())
	})
}
