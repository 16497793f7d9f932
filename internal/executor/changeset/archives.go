package changeset

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"context"
	"errors"
	"io"
	"math"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/renames"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// An archive is a copy of each deleted source that it contains. Only a file with a known extension is opened, so other outputs cost nothing.
// If the content of an archive cannot be read to its end, its name decides (indexByName).

const (
	// spareArchiveBytes is what one search may decode beyond twice the size of the deleted sources.
	spareArchiveBytes = 32 << 20
	// archiveOpenBytes is the cost of opening an archive, in decoded bytes.
	archiveOpenBytes = 16 << 10
	// maxZipDirectoryBytes and maxZstdWindowBytes bound the memory of a decoder.
	maxZipDirectoryBytes = 4 << 20
	maxZstdWindowBytes   = 32 << 20
	tarBlockBytes        = 512
)

// The extensions of the formats that are decoded, and of those that are not.
var (
	decodedExtensions = []string{".gz", ".tgz", ".bz2", ".tbz", ".tbz2", ".zst", ".tzst", ".tar", ".zip"}
	opaqueExtensions  = []string{".xz", ".txz", ".lzma", ".lz", ".lz4", ".7z", ".gpg", ".age"}
)

var errArchiveNotRead = errors.New("the archive was not read")

func getLowerCaseExtension(filePath string) string { return strings.ToLower(path.Ext(filePath)) }

func hasArchiveExtension(filePath string) bool {
	extension := getLowerCaseExtension(filePath)
	return slices.Contains(decodedExtensions, extension) || slices.Contains(opaqueExtensions, extension)
}

// trimArchiveExtensions returns the name of filePath without its trailing extensions of archives.
func trimArchiveExtensions(filePath string) string {
	name := path.Base(filePath)
	for hasArchiveExtension(name) {
		name = strings.TrimSuffix(name, path.Ext(name))
	}
	return name
}

// indexByName returns the sources by the names that their archives may have. own is the tree in which they are deleted.
func (d deletedSources) indexByName(own manifest.Tree) map[string][]manifest.Entry {
	sourcesByName := map[string][]manifest.Entry{}
	for _, sources := range d {
		for _, source := range sources {
			name := trimArchiveExtensions(source.Path)
			names := []string{name, strings.TrimSuffix(name, path.Ext(name))}
			for directory := range manifest.Ancestors(source.Path) {
				if directory != "" && !own.Get(directory).Exists() {
					names = append(names, path.Base(directory))
				}
			}
			for _, name := range slices.Compact(names) {
				sourcesByName[name] = append(sourcesByName[name], source)
			}
		}
	}
	return sourcesByName
}

type archiveSearch struct {
	sources      deletedSources
	isSourceSize map[int64]bool
	maxSize      int64
	// budget counts the bytes that may still be decoded.
	budget int64
	// found has the sources in the current archive.
	found []manifest.Entry
}

// findArchivedCopies returns the moves of the sources to archives, which are files of capture or excluded ones. It reads the smallest first.
func (d deletedSources) findArchivedCopies(ctx context.Context, capture *snapshot.Capture, archives []manifest.Entry) (moves Moves) {
	if len(archives) == 0 {
		return nil
	}
	s := archiveSearch{sources: d, isSourceSize: map[int64]bool{}, budget: spareArchiveBytes}
	getSourcesByName := sync.OnceValue(func() map[string][]manifest.Entry { return d.indexByName(capture.Tree) })
	for _, sources := range d {
		for _, source := range sources {
			s.isSourceSize[source.Size], s.maxSize, s.budget = true, max(s.maxSize, source.Size), s.budget+2*(source.Size+archiveOpenBytes)
		}
	}
	slices.SortStableFunc(archives, func(a, b manifest.Entry) int { return cmp.Compare(a.Size, b.Size) })
	for _, archive := range archives {
		err := errArchiveNotRead
		search := func(content io.ReaderAt) { err = s.searchArchive(io.NewSectionReader(content, 0, archive.Size)) }
		switch s.found = nil; {
		case s.budget <= 0, ctx.Err() != nil, slices.Contains(opaqueExtensions, getLowerCaseExtension(archive.Path)):
		case archive.Chunks == nil:
			capture.InspectExcludedFile(archive.Path, search)
		default:
			search(&entryReader{entry: archive, readChunk: func(index int, buffer []byte) ([]byte, error) { return capture.ReadChunk(ctx, archive, index, buffer) }})
		}
		if err != nil {
			s.found = append(s.found, getSourcesByName()[trimArchiveExtensions(archive.Path)]...)
		}
		for _, source := range s.found {
			moves = append(moves, renames.Move{Source: source.Path, Target: archive.Path})
		}
	}
	return moves
}

// searchArchive tells the format by its first bytes. It returns nil only if found is complete.
func (s *archiveSearch) searchArchive(archive *io.SectionReader) (err error) {
	s.budget -= archiveOpenBytes
	var header [tarBlockBytes]byte
	_, _ = archive.ReadAt(header[:], 0) // After a failure, no signature matches.
	switch signature := header[:4]; {
	case isTarHeader(header[:]): // It starts with a name, which can look like any signature.
	case bytes.HasPrefix(signature, []byte("PK")):
		return s.searchZip(archive)
	case bytes.HasPrefix(signature, []byte("BZh")):
		return s.searchStream(bzip2.NewReader(archive))
	case bytes.HasPrefix(signature, []byte("\x1f\x8b")):
		decoder, err := gzip.NewReader(archive)
		if err != nil {
			return err
		}
		return s.searchStream(decoder)
	case string(signature) == "\x28\xb5\x2f\xfd":
		decoder, err := zstd.NewReader(archive, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))
		if err != nil {
			return err
		}
		defer decoder.Close()
		return s.searchStream(decoder)
	}
	return s.searchStream(archive)
}

// searchStream compares the whole of stream, and its members if it is a tar archive.
func (s *archiveSearch) searchStream(stream io.Reader) error {
	whole := chunk.NewSplitter()
	buffered := bufio.NewReader(io.TeeReader(budgetReader{stream, &s.budget}, whole))
	if header, _ := buffered.Peek(tarBlockBytes); isTarHeader(header) {
		if err := s.searchTar(tar.NewReader(buffered)); err != nil {
			return err
		}
	}
	_, err := io.Copy(io.Discard, io.LimitReader(buffered, s.maxSize+1))
	s.addFile(whole)
	return err
}

// isTarHeader reports whether block has the checksum of a tar header, in any format. An extended header needs further blocks.
func isTarHeader(block []byte) bool {
	if len(block) < tarBlockBytes || block[0] == 0 {
		return false
	}
	_, err := tar.NewReader(bytes.NewReader(block)).Next()
	return !errors.Is(err, tar.ErrHeader)
}

func (s *archiveSearch) searchTar(archive *tar.Reader) error {
	for {
		header, err := archive.Next()
		if err == nil && s.isSourceSize[header.Size] {
			err = s.searchMember(archive, header.Size)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (s *archiveSearch) searchZip(content *io.SectionReader) error {
	remainingBytes := int64(maxZipDirectoryBytes)
	archive, err := zip.NewReader(readerAtFunc(func(buffer []byte, offset int64) (int, error) {
		if remainingBytes -= int64(len(buffer)); remainingBytes < 0 {
			return 0, errArchiveNotRead
		}
		return content.ReadAt(buffer, offset)
	}), content.Size())
	if s.budget, remainingBytes = s.budget-(maxZipDirectoryBytes-remainingBytes), math.MaxInt64; err != nil {
		return err
	}
	for _, file := range archive.File {
		if size := int64(file.UncompressedSize64); s.isSourceSize[size] {
			member, err := file.Open()
			if err != nil {
				return err
			}
			if err := errors.Join(s.searchMember(budgetReader{member, &s.budget}, size), member.Close()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *archiveSearch) searchMember(content io.Reader, size int64) error {
	splitter := chunk.NewSplitter()
	_, err := io.CopyN(splitter, content, size)
	s.addFile(splitter)
	return err
}

func (s *archiveSearch) addFile(content *chunk.Splitter) {
	if size := content.GetSize(); s.isSourceSize[size] {
		s.found = append(s.found, s.sources.listOriginals(manifest.Entry{Size: size, Chunks: content.ListHashes()})...)
	}
}

// A budgetReader subtracts what it reads from budget, and fails once that is used up.
type budgetReader struct {
	reader io.Reader
	budget *int64
}

func (r budgetReader) Read(buffer []byte) (int, error) {
	if *r.budget <= 0 {
		return 0, errArchiveNotRead
	}
	count, err := r.reader.Read(buffer)
	*r.budget -= int64(count)
	return count, err
}

type readerAtFunc func(buffer []byte, offset int64) (int, error)

func (f readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) { return f(buffer, offset) }

// An entryReader is the content of a captured file. It caches one chunk.
type entryReader struct {
	entry      manifest.Entry
	readChunk  func(index int, buffer []byte) ([]byte, error)
	chunkIndex int
	data       []byte
}

func (r *entryReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for ; count < len(buffer); count += copy(buffer[count:], r.data[(offset+int64(count))%chunk.MaxSize:]) {
		if offset+int64(count) >= r.entry.Size {
			return count, io.EOF
		}
		if index := int((offset + int64(count)) / chunk.MaxSize); index != r.chunkIndex || r.data == nil {
			if r.data, err = r.readChunk(index, r.data); err != nil {
				r.data = nil
				return count, err
			}
			r.chunkIndex = index
		}
	}
	return count, nil
}
