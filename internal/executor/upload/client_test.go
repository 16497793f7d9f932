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

type congestibleStorage struct {
	Storage
	isLogCongested bool
}

func (s congestibleStorage) IsLogCongested() bool { return s.isLogCongested }

func TestMemoryLimitAndCongestionBoundTheNumberOfSmallUploads(t *testing.T) {
	for isLogCongested, expectedCount := range map[bool]int{false: 16, true: maxConcurrentParts} {
		synctest.Test(t, func(t *testing.T) {
			packs, previousLimit := &stalledPacks{}, debug.SetMemoryLimit(512<<20)
			client := NewClient(congestibleStorage{isLogCongested: isLogCongested}, packs, nil, nil)
			debug.SetMemoryLimit(previousLimit)
			for range 150 {
				uploader := client.NewUploader(id.Workspace{}, nil)
				uploader.IsCheckpoint = true
				go func() { _ = uploader.uploadPart(t.Context(), &part{missingBytes: 1000, upload: &PackSet{}}, nil) }()
			}
			synctest.Wait()
			require.EqualValues(t, expectedCount, packs.startedCount.Load())
		})
	}
}
