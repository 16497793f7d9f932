package spool

import (
	"bufio"
	"bytes"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// A compressed archive, a sparse file and a deep path all expand far beyond the bytes that were received. This file measures the result.

const (
	entryOverheadBytes = 256
	// memoryWeight is how many bytes of disk one byte of memory counts as. The content is on disk, and the entries are in memory.
	memoryWeight = 8
	// An archive's entries are in a map and then in a tree, and each chunk has a hash and an offset.
	entryCopyCount, contentBytesPerMemoryByte = 2, 2048
)

// unpackedSize measures what an upload has expanded to.
type unpackedSize struct {
	// check and checkMemory may be nil.
	check, checkMemory func(byteCount int64) error
	// An archive exceeds its content by its headers, and content exceeds its archive by the holes of sparse files.
	archiveBytes, contentBytes, entryBytes int64
	// windowBytes is the largest window of the archive's zstd frames.
	windowBytes int64
	// hasDirectory has the ancestors that entryBytes includes.
	hasDirectory map[string]bool
}

// LimitSize makes the spool fail with the error of check, which gets the unpacked size of the upload before the spool grows to it.
func (s *Spool) LimitSize(check func(byteCount int64) error) {
	s.unpacked.check, s.unpacked.hasDirectory = check, map[string]bool{}
}

// LimitMemory is LimitSize for the memory of the entries, and of an archive's decompression.
func (s *Spool) LimitMemory(check func(byteCount int64) error) {
	s.unpacked.checkMemory, s.unpacked.hasDirectory = check, map[string]bool{}
}

// addBytes increases counter, which is a field of u.
func (u *unpackedSize) addBytes(counter *int64, byteCount int) error {
	if *counter += int64(byteCount); u.check != nil {
		if err := u.check(max(u.archiveBytes, u.contentBytes) + memoryWeight*u.entryBytes); err != nil {
			return err
		}
	}
	if u.checkMemory == nil {
		return nil
	}
	return u.checkMemory(entryCopyCount*u.entryBytes + u.contentBytes/contentBytesPerMemoryByte + u.windowBytes)
}

// CountEntry adds an entry, and the directories that its path implies, to the unpacked size.
func (s *Spool) CountEntry(path, target string) error {
	u, byteCount := &s.unpacked, entryOverheadBytes+len(path)+len(target)
	if u.hasDirectory == nil {
		return nil
	}
	for ancestor := range manifest.Ancestors(path) {
		if ancestor == "" || u.hasDirectory[ancestor] {
			break
		}
		u.hasDirectory[ancestor], byteCount = true, byteCount+entryOverheadBytes+len(ancestor)
	}
	return u.addBytes(&u.entryBytes, byteCount)
}

// measuredArchive adds a decompressed archive to size.
type measuredArchive struct {
	source io.Reader
	size   *unpackedSize
}

func (r measuredArchive) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if limitErr := r.size.addBytes(&r.size.archiveBytes, count); limitErr != nil {
		return 0, limitErr
	}
	return count, err
}

// zstdWindowMeter adds the window of each zstd frame in source to size, before the decoder reads the frame's header and allocates it.
// It takes every magic number for the start of a frame, so it can only overestimate.
type zstdWindowMeter struct {
	source *bufio.Reader
	size   *unpackedSize
}

func (r zstdWindowMeter) Read(buffer []byte) (int, error) {
	buffer = buffer[:min(len(buffer), r.source.Size()-zstd.HeaderMaxSize)]
	next, _ := r.source.Peek(len(buffer) + zstd.HeaderMaxSize) // The source repeats the error.
	for ; bytes.Contains(next, []byte(zstdMagic)); next = next[1:] {
		next = next[bytes.Index(next, []byte(zstdMagic)):]
		var header zstd.Header
		if header.Decode(next) != nil {
			continue
		} else if header.SingleSegment {
			header.WindowSize = header.FrameContentSize
		}
		if windowBytes := int64(min(header.WindowSize, maxZstdWindowBytes)); windowBytes > r.size.windowBytes {
			if err := r.size.addBytes(&r.size.windowBytes, int(windowBytes-r.size.windowBytes)); err != nil {
				return 0, err
			}
		}
	}
	return r.source.Read(buffer)
}
