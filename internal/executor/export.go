package executor

import (
	"archive/tar"
	"bufio"
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/internal/progress"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// exportWindowBytes is how much of a workspace an export reads at a time. It bypasses the cache, so any size fits.
	exportWindowBytes    = 32 << 20
	exportMessageBytes   = 256 << 10
	maxConcurrentExports = 8
)

func (s *service) Export(ctx context.Context, request *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
	if err := s.exports.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.exports.Release(1)
	p, err := s.openPin(ctx, &pb.OpenMount{Workspace: request.GetWorkspace(), Generation: request.GetGeneration()})
	if err != nil {
		return err
	}
	defer s.session.CloseMount(p.mountID)
	tree, err := s.fetcher.ReadTree(ctx, p.request)
	if err != nil {
		return err
	}
	var unread []chunk.Ref
	for entry := range tree.All() {
		for _, ref := range entry.AllChunks() {
			unread = append(unread, ref)
		}
	}
	progress.From(ctx).Begin("export", tree.TotalBytes())
	output := bufio.NewWriterSize(exportWriter{stream}, exportMessageBytes)
	archive := tar.NewWriter(output)
	var window map[chunk.Hash][]byte
	for entry := range tree.All() {
		if err := archive.WriteHeader(newTarHeader(entry, p.result.GetGeneration().GetTimeNs())); err != nil {
			return err
		}
		for _, hash := range entry.Chunks {
			if window[hash] == nil {
				count := 0
				for byteCount := 0; count < len(unread) && byteCount < exportWindowBytes; count++ {
					byteCount += unread[count].Size
				}
				if window, err = s.writer.ReadChunks(ctx, p.request.WorkspaceID, p.request.MinIndex, unread[:count]); err != nil {
					return err
				}
			}
			if _, err := archive.Write(window[hash]); err != nil {
				return err
			}
			progress.From(ctx).Add(int64(len(window[hash])))
			unread = unread[1:]
		}
	}
	if err := archive.Close(); err != nil {
		return err
	}
	return output.Flush()
}

// newTarHeader uses PAX, which keeps nanoseconds and long names. Directories get directoryNanos, since they store no time.
func newTarHeader(entry manifest.Entry, directoryNanos int64) *tar.Header {
	header := &tar.Header{Typeflag: tar.TypeReg, Name: entry.Path, Mode: int64(entry.Mode), Size: entry.Size, ModTime: time.Unix(0, entry.ModifiedNanos), Format: tar.FormatPAX}
	switch entry.Kind {
	case manifest.Directory:
		header.Typeflag, header.Name, header.ModTime = tar.TypeDir, entry.Path+"/", time.Unix(0, directoryNanos)
	case manifest.Symlink:
		header.Typeflag, header.Linkname, header.Mode = tar.TypeSymlink, entry.Target, 0o777
	}
	return header
}

type exportWriter struct {
	stream *connect.ServerStream[pb.ExportResponse]
}

func (w exportWriter) Write(data []byte) (int, error) {
	return len(data), w.stream.Send(&pb.ExportResponse{Data: data})
}
