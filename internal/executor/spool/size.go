package spool

import (
	"io"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// A compressed archive, a sparse file and a deep path all expand far beyond the bytes that were received. This file measures the result.

const (
	entryOverheadBytes = 256
	// memoryWeight is how many bytes of disk one byte of memory counts as. The content is on disk, and the entries are in memory.
	memoryWeight = 8
)

// unpackedSize measures what an upload has expanded to.
type unpackedSize struct {
	// check may be nil.
	check func(byteCount int64) error
	// An archive exceeds its content by its headers, and content exceeds its archive by the holes of sparse files.
	archiveBytes, contentBytes, entryBytes int64
	// hasDirectory has the ancestors that entryBytes includes.
	hasDirectory map[string]bool
}

// LimitSize makes the spool fail with the error of check, which gets the unpacked size of the upload before the spool grows to it.
func (s *Spool) LimitSize(check func(byteCount int64) error) {
	s.unpacked.check, s.unpacked.hasDirectory = check, map[string]bool{}
}

// addBytes increases counter, which is a field of u.
func (u *unpackedSize) addBytes(counter *int64, byteCount int) error {
	if *counter += int64(byteCount); u.check == nil {
		return nil
	}
	return u.check(max(u.archiveBytes, u.contentBytes) + memoryWeight*u.entryBytes)
}

// CountEntry adds an entry, and the directories that its path implies, to the unpacked size.
func (s *Spool) CountEntry(path, target string) error {
	u, byteCount := &s.unpacked, entryOverheadBytes+len(path)+len(target)
	if u.check == nil {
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
