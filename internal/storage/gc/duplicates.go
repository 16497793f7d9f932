package gc

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
)

// keepNeededDuplicates returns selected without the sources that have a second copy of a retained chunk whose kept copy cannot be read.
// During a purge it fails instead, because those sources may have purged content.
func (p *pass) keepNeededDuplicates(ctx context.Context, packs, selected []*source) ([]*source, error) {
	holders := map[chunk.Hash][]*source{}
	for _, s := range selected {
		for _, hash := range s.duplicates {
			holders[hash] = append(holders[hash], s)
		}
	}
	if len(holders) == 0 {
		return selected, nil
	}
	isNeeded := map[*source]bool{}
	for _, s := range packs {
		index, err := p.indexes.LoadIndex(ctx, s.pack.Pack)
		if err != nil {
			return nil, err
		}
		var positions []int
		for position, isKept := range s.isKept {
			if isKept && holders[index.GetRef(position).Hash] != nil {
				positions = append(positions, position)
			}
		}
		if err = p.chunks.CheckChunks(ctx, s.pack.Pack, index, positions); err == nil {
			continue
		} else if p.inventory.PurgeIndex != 0 || ctx.Err() != nil {
			return nil, fmt.Errorf("check the remaining copy of a chunk: %w", err)
		}
		slog.Warn("collection keeps the other copies of a pack's chunks", "workspace_id", p.workspaceID, "error", err)
		for _, position := range positions {
			for _, holder := range holders[index.GetRef(position).Hash] {
				isNeeded[holder] = true
			}
		}
	}
	return slices.DeleteFunc(selected, func(s *source) bool { return isNeeded[s] }), nil
}
