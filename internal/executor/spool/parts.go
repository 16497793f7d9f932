package spool

import (
	"context"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// partReporter collects the full chunks that the spool has stored since the last report.
type partReporter struct {
	// report may be nil.
	report    func(manifest.Entry, snapshot.ChunkReader)
	partBytes int64
	entry     manifest.Entry
	offsets   []int64
}

// ReportParts makes AddFile call report for each partBytes of new chunks that have chunk.MaxSize, as one entry.
// The reader serves only that entry. It is safe for concurrent use until Close, also during AddFile.
func (s *Spool) ReportParts(partBytes int64, report func(manifest.Entry, snapshot.ChunkReader)) {
	s.parts = partReporter{report: report, partBytes: partBytes}
}

func (s *Spool) addToPart(ref chunk.Ref) error {
	p := &s.parts
	if p.report == nil || ref.Size < chunk.MaxSize {
		return nil
	}
	p.entry.Size, p.entry.Chunks, p.offsets = p.entry.Size+chunk.MaxSize, append(p.entry.Chunks, ref.Hash), append(p.offsets, s.offsets[ref.Hash])
	if p.entry.Size < p.partBytes {
		return nil
	}
	if err := s.Flush(); err != nil {
		return err
	}
	offsets := p.offsets
	p.report(p.entry, func(_ context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
		return s.readChunkAt(entry.GetChunk(index), offsets[index], buffer)
	})
	p.entry, p.offsets = manifest.Entry{}, nil
	return nil
}
