package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/proto/pb"
)

// maxReserveRoundBytes bounds the compressed bytes of a round in the reserve, unless one pack has more.
const maxReserveRoundBytes = 8 << 20

// errCompactionPostponed ends a pass on full disks that has freed all that it can. A later pass does the other rewrites.
var errCompactionPostponed = errors.New("the remaining rewrites free no space")

// A ReserveUploader is an IndexLoader that can also write packs to full disks, like packstore.Store.
type ReserveUploader interface {
	UploadToReserve(ctx context.Context, refs []chunk.Ref, read packclient.ReadFunc) ([]*pb.Pack, error)
	CheckUploadSpace() error
	HasFullMember() bool
}

type uploadFunc = func(context.Context, []chunk.Ref, packclient.ReadFunc) ([]*pb.Pack, error)

// compactRounds compacts each round. If the disks are full, it first rewrites the packs that free space, sparsest first.
func (p *pass) compactRounds(ctx context.Context, rounds [][]*source) error {
	reserve, hasReserve := p.indexes.(ReserveUploader)
	upload := func(ctx context.Context, refs []chunk.Ref, read packclient.ReadFunc) ([]*pb.Pack, error) {
		if hasReserve {
			if err := reserve.CheckUploadSpace(); err != nil {
				return nil, err
			}
		}
		return p.chunks.Upload(ctx, refs, read)
	}
	for len(rounds) > 0 {
		err := p.compact(ctx, rounds[0], upload)
		if err == nil {
			rounds = rounds[1:]
			continue
		}
		var sparse []*source
		for index, round := range rounds {
			rounds[index] = slices.DeleteFunc(round, func(s *source) bool {
				// Rewriting a shared pack frees nothing until every fork has done so.
				freesSpace := s.pack != nil && !s.isShared() && s.getLiveFraction() < minLiveFraction
				if freesSpace {
					sparse = append(sparse, s)
				}
				return freesSpace
			})
		}
		if !apierror.HasCode(err, apierror.NoSpace) || !hasReserve {
			return err
		} else if len(sparse) == 0 {
			return fmt.Errorf("%w: %w", errCompactionPostponed, err)
		}
		slices.SortStableFunc(sparse, func(a, b *source) int { return cmp.Compare(a.getLiveFraction(), b.getLiveFraction()) })
		for _, round := range splitBySize(sparse, maxReserveRoundBytes, func(s *source) int { return int(s.liveBytes) }) {
			if err := p.compactInReserve(ctx, round, reserve); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *pass) compactInReserve(ctx context.Context, round []*source, reserve ReserveUploader) error {
	if err := p.reserveSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.reserveSlot.Release(1)
	return p.compact(ctx, round, reserve.UploadToReserve)
}

func (s *source) getLiveFraction() float64 { return s.liveBytes / float64(s.storedBytes) }
