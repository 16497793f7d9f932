package spool

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

const (
	// maxZstdWindowBytes is the limit of the zstd command, and covers its --long.
	maxZstdWindowBytes = 128 << 20
	zstdMagic          = "\x28\xb5\x2f\xfd"
	// maxTrailerBytes bounds what is read after the archive's end to reach the checksum of its compression.
	maxTrailerBytes = 16 << 20
	tarBlockBytes   = 512
	gzipHeaderBytes = 10
	// GNU tar writes these types for --listed-incremental and --label.
	typeGNUDirectory = 'D'
	typeGNULabel     = 'V'
)

var specialMemberReasons = map[byte]string{tar.TypeFifo: "FIFO", tar.TypeChar: "character device", tar.TypeBlock: "block device"}

// archiveReader builds a tree in memory, and never gives a member's name to the kernel.
type archiveReader struct {
	spool      *Spool
	entries    map[string]manifest.Entry
	totalBytes int64
	skipped    []snapshot.Skipped
	// specialReasons has the type of each name whose last member is a FIFO or a device.
	specialReasons map[string]string
	// globalTime is the modification time that a global header gives the members without one in their own extended header.
	globalTime time.Time
}

// ReadTar returns the content of a tar archive, which may be compressed with gzip or zstd. Of two members with one name the later stands.
func (s *Spool) ReadTar(input io.Reader) (*snapshot.Capture, error) {
	stream, closeStream, err := decompress(bufio.NewReader(input), &s.unpacked)
	if err != nil {
		return nil, newArchiveError(err)
	}
	defer closeStream()
	a := &archiveReader{spool: s, entries: map[string]manifest.Entry{}, specialReasons: map[string]string{}}
	if err := a.readMembers(measuredArchive{stream, &s.unpacked}); err != nil {
		return nil, err
	}
	// bsdtar pads a compressed archive with zeros.
	trailer := io.LimitReader(stream, maxTrailerBytes)
	if _, err := io.Copy(io.Discard, trailer); err != nil && !errors.Is(err, gzip.ErrHeader) && !errors.Is(err, zstd.ErrMagicMismatch) {
		return nil, newArchiveError(err)
	}
	if err := cmp.Or(a.addParents(), s.Flush()); err != nil {
		return nil, err
	}
	entries := slices.SortedFunc(maps.Values(a.entries), func(a, b manifest.Entry) int { return strings.Compare(a.Path, b.Path) })
	for name, reason := range a.specialReasons {
		a.addSkipped(name, reason)
	}
	slices.SortStableFunc(a.skipped, func(a, b snapshot.Skipped) int { return strings.Compare(a.Path, b.Path) })
	return snapshot.NewCapture(manifest.Tree{}.Apply(entries), a.skipped, s.ReadChunk), nil
}

func decompress(input *bufio.Reader, size *unpackedSize) (stream io.Reader, closeStream func(), _ error) {
	magic, _ := input.Peek(4) // The next read repeats the error.
	isSkippableFrame := bytes.HasSuffix(magic, []byte("\x2a\x4d\x18")) && magic[0]&0xf0 == 0x50
	switch {
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		// With a header's length of zeros, padding of any length gives gzip.ErrHeader, and only a cut stream gives io.ErrUnexpectedEOF.
		reader, err := gzip.NewReader(io.MultiReader(input, bytes.NewReader(make([]byte, gzipHeaderBytes))))
		return reader, func() {}, err
	case string(magic) == zstdMagic, isSkippableFrame:
		reader, err := zstd.NewReader(zstdWindowMeter{input, size}, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))
		return reader, reader.Close, err
	}
	return input, func() {}, nil
}

// newArchiveError blames the archive for an error that has no code.
func newArchiveError(err error) error {
	if !apierror.HasCode(err, apierror.Internal) {
		return err
	}
	return apierror.New(apierror.InvalidArgument, "the input is not a complete tar archive, plain or compressed with gzip or zstd: %w", err)
}

// countingReader counts the bytes of the archive.
type countingReader struct {
	source io.Reader
	count  int64
	// nonzeroEnd is the offset after the last byte that is not zero.
	nonzeroEnd int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if length := len(bytes.TrimRight(buffer[:count], "\x00")); length > 0 {
		r.nonzeroEnd = r.count + int64(length)
	}
	r.count += int64(count)
	return count, err
}

func (a *archiveReader) readMembers(stream io.Reader) error {
	filter := &sparseFilter{source: stream}
	input := &countingReader{source: filter}
	for archive := tar.NewReader(input); ; {
		memberEnd := input.count + -input.count&(tarBlockBytes-1)
		if err := filter.readHeaders(memberEnd - input.count); err != nil {
			return newArchiveError(err)
		}
		header, err := archive.Next()
		hasEndMarker := input.count > memberEnd && input.nonzeroEnd <= memberEnd
		if isEnd := err == io.EOF; isEnd && hasEndMarker { //nolint:errorlint // A wrapped EOF is a failure of the reader.
			return nil
		} else if isEnd { // Package tar accepts an archive that was cut between two members, or after an extended header.
			err = errors.New("it lacks the end-of-archive marker")
		}
		var content io.Reader
		if err == nil {
			content, err = filter.openMember(header, archive)
		}
		if err == nil {
			err = a.addMember(header, content)
		}
		if err == nil {
			_, err = io.Copy(io.Discard, archive)
		}
		if err != nil {
			return newArchiveError(err)
		}
	}
}

// resolveName returns the path of a member in the workspace, or "" for the root.
func resolveName(name string) (string, error) {
	if path.IsAbs(name) || slices.Contains(strings.Split(name, "/"), "..") {
		return "", apierror.New(apierror.InvalidArgument, `the archive's member %q escapes the workspace root: a name must be relative, without ".."`, name)
	}
	if name = path.Clean(name); name == "." {
		return "", nil
	}
	return name, manifest.ValidatePath(name)
}

// addGlobalHeader applies the records that hold for all later members.
func (a *archiveReader) addGlobalHeader(records map[string]string) error {
	for key, value := range records {
		switch {
		case key == "mtime":
			age, err := time.ParseDuration(value + "s")
			if err != nil {
				return apierror.New(apierror.InvalidArgument, "the archive's global header has the invalid mtime %.100q", value)
			}
			a.globalTime = time.Unix(0, age.Nanoseconds())
		case key == "path", key == "linkpath", key == "size", strings.HasPrefix(key, sparseRecordPrefix):
			return apierror.New(apierror.InvalidArgument, "the archive's global header has the unsupported record %.100q", key)
		}
	}
	return nil
}

func (a *archiveReader) addMember(header *tar.Header, content io.Reader) error {
	switch header.Typeflag {
	case tar.TypeXGlobalHeader:
		return a.addGlobalHeader(header.PAXRecords)
	case typeGNULabel:
		return nil
	case typeGNUDirectory:
		header.Typeflag = tar.TypeDir
	case tar.TypeReg, tar.TypeCont:
		if strings.HasSuffix(header.Name, "/") && header.Size > 0 {
			return apierror.New(apierror.InvalidArgument, "the archive's member %q has the name of a directory and %d bytes of data", header.Name, header.Size)
		} else if strings.HasSuffix(header.Name, "/") {
			header.Typeflag = tar.TypeDir
		}
	}
	if !a.globalTime.IsZero() && header.PAXRecords["mtime"] == "" {
		header.ModTime = a.globalTime
	}
	name, err := resolveName(header.Name)
	if err != nil || name == "" && header.Typeflag == tar.TypeDir {
		return err
	} else if err := a.spool.CountEntry(name, header.Linkname); err != nil {
		return err
	}
	modifiedNanos, timeReason := snapshot.ConvertTime(header.ModTime)
	entry := manifest.Entry{Path: name, Kind: manifest.File, Mode: uint32(header.Mode & manifest.ModeMask), ModifiedNanos: modifiedNanos}
	switch header.Typeflag {
	case tar.TypeDir:
		entry.Kind = manifest.Directory
	case tar.TypeSymlink:
		entry.Kind, entry.Mode, entry.Target = manifest.Symlink, 0, header.Linkname
	case tar.TypeReg, tar.TypeCont, tar.TypeGNUSparse:
		if err = manifest.ValidateTotals(1, header.Size); err == nil {
			entry, err = a.spool.AddFile(entry, content)
		}
	case tar.TypeLink:
		if reason := a.specialReasons[path.Clean(header.Linkname)]; reason != "" {
			return a.addSpecialMember(name, reason)
		}
		entry, err = a.copyLinkTarget(name, header.Linkname)
	case tar.TypeFifo, tar.TypeChar, tar.TypeBlock:
		return a.addSpecialMember(name, specialMemberReasons[header.Typeflag])
	default:
		err = apierror.New(apierror.InvalidArgument, "the archive's member %q has the unsupported type %q", header.Name, header.Typeflag)
	}
	if err = cmp.Or(err, entry.Validate()); err != nil {
		return err
	}
	a.addSkipped(name, timeReason)
	a.addSkippedAttributes(name, header.PAXRecords)
	a.totalBytes += entry.Size - a.entries[name].Size
	a.entries[name] = entry
	delete(a.specialReasons, name)
	return a.validateTotals()
}

// addSpecialMember omits a FIFO or a device, and the earlier member of its name.
func (a *archiveReader) addSpecialMember(name, reason string) error {
	a.totalBytes -= a.entries[name].Size
	delete(a.entries, name)
	a.specialReasons[name] = reason
	return a.validateTotals()
}

func (a *archiveReader) validateTotals() error {
	return manifest.ValidateTotals(int64(max(len(a.entries), len(a.skipped)+len(a.specialReasons))), a.totalBytes)
}

func (a *archiveReader) copyLinkTarget(name, linkName string) (manifest.Entry, error) {
	target, err := resolveName(linkName)
	entry := a.entries[target]
	if err != nil || !entry.Exists() || entry.Kind == manifest.Directory {
		return entry, apierror.New(apierror.InvalidArgument, "the archive's member %q is a hard link to %q, which is no earlier file of the archive", name, linkName)
	}
	if entry.Path = name; name != target {
		a.addSkipped(name, snapshot.ReasonHardLink)
	}
	return entry, a.spool.unpacked.addBytes(&a.spool.unpacked.contentBytes, int(entry.Size)) // It becomes a separate file.
}

func (a *archiveReader) addSkipped(name, reason string) {
	if reason != "" {
		a.skipped = append(a.skipped, snapshot.Skipped{Path: name, Reason: reason})
	}
}

func (a *archiveReader) addSkippedAttributes(name string, records map[string]string) {
	var aclReason, attributeReason string
	for key := range records {
		if strings.HasPrefix(key, "SCHILY.acl.") {
			aclReason = snapshot.ReasonACL
		} else if strings.HasPrefix(key, "SCHILY.xattr.") || strings.HasPrefix(key, "LIBARCHIVE.xattr.") {
			attributeReason = snapshot.ReasonAttributes
		}
	}
	a.addSkipped(name, aclReason)
	a.addSkipped(name, attributeReason)
}

// addParents adds the directories that the archive omits, and refuses a member whose parent is of another kind.
func (a *archiveReader) addParents() error {
	nowNanos := time.Now().UnixNano()
	names := slices.AppendSeq(slices.Collect(maps.Keys(a.entries)), maps.Keys(a.specialReasons))
	slices.Sort(names)
	for _, name := range names {
		for ancestor := range manifest.Ancestors(name) {
			kind := a.entries[ancestor].Kind
			if ancestor == "" || kind == manifest.Directory {
				break
			} else if kind == manifest.Symlink {
				return apierror.New(apierror.InvalidArgument, "the archive's member %q escapes its directory through the symbolic link %q", name, ancestor)
			} else if kind == manifest.File {
				return apierror.New(apierror.InvalidArgument, "the archive's member %q is below the file %q", name, ancestor)
			} else if reason := a.specialReasons[ancestor]; reason != "" {
				return apierror.New(apierror.InvalidArgument, "the archive's member %q is below the %s %q", name, reason, ancestor)
			}
			a.entries[ancestor] = manifest.Entry{Path: ancestor, Kind: manifest.Directory, Mode: 0o755, ModifiedNanos: nowNanos}
		}
		if err := manifest.ValidateTotals(int64(len(a.entries)), 0); err != nil {
			return err
		}
	}
	return nil
}
