package workspaceapi

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	exportMessageBytes = 256 << 10
	tarBlockBytes      = 512
)

// exportPiece is a chunk of an entry, or the entry itself if it has none. The first piece includes the header.
type exportPiece struct {
	entry manifest.Entry
	index int
}

// Export builds its tar stream in windows, several at once. It bypasses the cache, so any size fits.
func (s *Service) Export(ctx context.Context, request *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
	windows, err := s.exports.admitExport(ctx)
	if err != nil {
		return err
	}
	defer windows.close()
	if request.GetCheckpoint() != "" {
		return s.exportCheckpoint(ctx, request, windows, stream)
	}
	p, err := s.OpenPin(ctx, &pb.OpenMount{Workspace: request.GetWorkspace(), Generation: request.GetGeneration()})
	if err != nil {
		return err
	}
	defer s.session.CloseMount(p.MountID)
	access.RecordGeneration(ctx, uint64(p.Request.Generation))
	tree, err := s.manifests.ReadTree(ctx, p.Request)
	if err != nil {
		return err
	}
	source := exportSource{tree, s.newChunkReader(p.Request.WorkspaceID, p.Request.MinIndex), p.Result.GetGeneration().GetTimeNs()}
	return sendArchive(ctx, request, source, windows, stream)
}

// An exportSource is the content of an archive.
type exportSource struct {
	tree manifest.Tree
	read chunkReader
	// directoryNanos is the time of a directory that has none.
	directoryNanos int64
}

func sendArchive(
	ctx context.Context, request *pb.ExportRequest, source exportSource, windows *exportWindows, stream *connect.ServerStream[pb.ExportResponse],
) error {
	progress.From(ctx).Begin("export", source.tree.TotalBytes())
	group, groupContext := errgroup.WithContext(ctx)
	previousSent := make(chan struct{})
	close(previousSent)
	buffer, release := windows.acquireWindow()
	for pieces := range planExportWindows(listExportedEntries(source.tree, request.GetPreserveSetuid()), func() int { return len(buffer) }) {
		if groupContext.Err() != nil {
			break
		}
		window, releaseWindow := buffer[:0], release
		previous, sent := previousSent, make(chan struct{})
		previousSent = sent
		group.Go(func() error {
			defer releaseWindow()
			window, err := buildExportWindow(groupContext, source, pieces, window)
			if err != nil {
				return err
			}
			select {
			case <-previous:
			case <-groupContext.Done():
				return groupContext.Err()
			}
			for data := range slices.Chunk(window, exportMessageBytes) {
				if err := stream.Send(&pb.ExportResponse{Data: data}); err != nil {
					return err
				}
			}
			close(sent)
			return nil
		})
		buffer, release = windows.acquireWindow()
	}
	release()
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	return stream.Send(&pb.ExportResponse{Data: make([]byte, 2*tarBlockBytes)}) // The end of an archive.
}

// listExportedEntries iterates depth first. In path order, d.go would come between d and d/a.go,
// and GNU tar applies a directory's mode and time at the first member outside of it.
func listExportedEntries(tree manifest.Tree, preservesSetuid bool) iter.Seq[manifest.Entry] {
	return func(yield func(manifest.Entry) bool) {
		var visitChildren func(directory string) bool
		visitChildren = func(directory string) bool {
			for entry := range tree.Children(directory) {
				if entry.Kind == manifest.File && !preservesSetuid {
					entry.Mode &^= unix.S_ISUID | unix.S_ISGID // Extracted by root, the file would run as root.
				}
				if !yield(entry) || entry.Kind == manifest.Directory && !visitChildren(entry.Path) {
					return false
				}
			}
			return true
		}
		visitChildren("")
	}
}

// planExportWindows cuts the pieces of entries into runs whose part of the tar stream fits the current window.
func planExportWindows(entries iter.Seq[manifest.Entry], getWindowBytes func() int) iter.Seq[[]exportPiece] {
	return func(yield func([]exportPiece) bool) {
		var pieces []exportPiece
		byteCount := 0
		for entry := range entries {
			// A header, a PAX header, its records and the padding of the content.
			byteCount += 4*tarBlockBytes + len(entry.Path) + len(entry.Target)
			for index := range max(len(entry.Chunks), 1) {
				if pieces = append(pieces, exportPiece{entry, index}); index < len(entry.Chunks) {
					byteCount += entry.GetChunk(index).Size
				}
				if byteCount > getWindowBytes()-2*chunk.MaxSize {
					if !yield(pieces) {
						return
					}
					pieces, byteCount = nil, 0
				}
			}
		}
		yield(pieces)
	}
}

// buildExportWindow appends the tar form of pieces to window. It lays out the headers first, and then reads each chunk into its positions.
func buildExportWindow(ctx context.Context, source exportSource, pieces []exportPiece, window []byte) ([]byte, error) {
	refs, offsets := make([]chunk.Ref, 0, len(pieces)), make(map[chunk.Hash][]int, len(pieces))
	for _, piece := range pieces {
		if piece.index == 0 {
			output := bytes.NewBuffer(window)
			if err := tar.NewWriter(output).WriteHeader(newTarHeader(piece.entry, source.directoryNanos)); err != nil {
				return nil, err
			}
			window = output.Bytes()
		}
		if piece.index < len(piece.entry.Chunks) {
			ref := piece.entry.GetChunk(piece.index)
			refs, offsets[ref.Hash] = append(refs, ref), append(offsets[ref.Hash], len(window))
			window = slices.Grow(window, ref.Size)[:len(window)+ref.Size]
			window = append(window, make([]byte, -ref.Size&(tarBlockBytes-1))...) // Only the last chunk of a file needs padding.
		}
	}
	return window, source.read(ctx, refs, func(hash chunk.Hash, data []byte) error {
		for _, offset := range offsets[hash] {
			progress.From(ctx).Add(int64(copy(window[offset:], data)))
		}
		return nil
	})
}

// newTarHeader uses PAX, which keeps nanoseconds and long names. Directories get directoryNanos, since they store no time.
func newTarHeader(entry manifest.Entry, directoryNanos int64) *tar.Header {
	header := &tar.Header{
		Typeflag: tar.TypeReg, Name: entry.Path, Mode: int64(entry.Mode), Size: entry.Size, ModTime: time.Unix(0, entry.ModifiedNanos), Format: tar.FormatPAX,
	}
	switch entry.Kind {
	case manifest.Directory:
		if header.Typeflag, header.Name = tar.TypeDir, entry.Path+"/"; entry.ModifiedNanos == 0 {
			header.ModTime = time.Unix(0, directoryNanos)
		}
	case manifest.Symlink:
		header.Typeflag, header.Linkname, header.Mode = tar.TypeSymlink, entry.Target, 0o777
	}
	if !utf8.ValidString(header.Name) || !utf8.ValidString(header.Linkname) {
		header.PAXRecords = map[string]string{"hdrcharset": "BINARY"} // PAX names are UTF-8 otherwise, and bsdtar fails to convert them.
	}
	return header
}
