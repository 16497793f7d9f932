package state

import (
	"bytes"
	"iter"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A rowReader looks up the rows of a workspace and, for a path that has none in a generation, those of its bases (see bases.go).
// An inherited row reads as if the import of generation 1 had written it.
type rowReader struct {
	// layerReader reads the workspace's own rows.
	layerReader
	// bases corresponds to workspace.Bases.
	bases []layerReader
	// scannedBaseCount is the number of bases whose iterators follow a scan. The others seek.
	scannedBaseCount int
	// inheritedRows has results of findInherited that are needed again. Bases are immutable.
	inheritedRows map[string]row
}

// openRows returns a reader that the caller closes.
func (s *store) openRows(workspace *pb.WorkspaceRecord) *rowReader {
	r := &rowReader{layerReader: layerReader{store: s, workspace: workspace}}
	for _, base := range workspace.Bases {
		// Without its publish queue, a base's unpublished rows are skipped like those of an aborted stage.
		r.bases = append(r.bases, layerReader{store: s, workspace: &pb.WorkspaceRecord{Id: base.WorkspaceId}})
	}
	return r
}

func (r *rowReader) close() {
	r.layerReader.close()
	for index := range r.bases {
		r.bases[index].close()
	}
}

// findVersion returns the version of path in generation.
func (r *rowReader) findVersion(path string, generation uint64) row {
	version, _ := r.findVersionAndStaged(path, generation)
	return version
}

// findVersionAndStaged also returns the row of the stage that is being published, if it is above that version.
func (r *rowReader) findVersionAndStaged(path string, generation uint64) (version, staged row) {
	r.seekPath(path, generation)
	return r.advance(path, generation)
}

// advance is findVersionAndStaged for the path of the last lookup or of a scan, and for a generation that is not newer than the last one.
func (r *rowReader) advance(path string, generation uint64) (version, staged row) {
	switch version, staged = r.layerReader.advance(path, generation); {
	case version.RowRecord == nil:
		version = r.findInherited(path)
	case version.generation == 1 && version.getKind() == manifest.Absent:
		version = row{} // The path never existed in this workspace.
	}
	return version, staged
}

// findInherited returns the entry that the bases have at path, or the zero value.
func (r *rowReader) findInherited(path string) row {
	if inherited, isKnown := r.inheritedRows[path]; isKnown {
		return inherited
	}
	for index, reference := range r.workspace.Bases {
		base := &r.bases[index]
		if index >= r.scannedBaseCount {
			base.seekPath(path, reference.Generation)
		}
		if version, _ := base.advance(path, reference.Generation); version.getKind() != manifest.Absent {
			return row{&pb.RowRecord{Entry: version.Entry}, 1}
		} else if version.RowRecord != nil {
			break
		}
	}
	return row{}
}

// scanPaths iterates over the paths from start on that have rows in any layer. The loop body may call advance with descending generations.
func (r *rowReader) scanPaths(start []byte) iter.Seq[string] {
	return r.scanUpperPaths(start, 1+len(r.bases))
}

// scanUpperPaths is scanPaths for the paths of the first layerCount layers. Each iterator is at its newest row of a path when that is yielded.
func (r *rowReader) scanUpperPaths(start []byte, layerCount int) iter.Seq[string] {
	return func(yield func(string) bool) {
		r.scannedBaseCount = layerCount - 1
		defer func() { r.scannedBaseCount = 0 }()
		layers := []*layerReader{&r.layerReader}
		for index := range r.scannedBaseCount {
			layers = append(layers, &r.bases[index])
		}
		for _, layer := range layers {
			layer.startScan(start)
		}
		for {
			var first []byte
			for _, layer := range layers {
				if path := layer.getPath(); path != nil && (first == nil || bytes.Compare(path, first) < 0) {
					first = path
				}
			}
			path := string(first)
			if first == nil || !yield(path) {
				return
			}
			for _, layer := range layers {
				layer.skipPath(path)
			}
		}
	}
}
