package client

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
)

// A new wrapper hides that a failed upload has consumed its source. So a Client records what that upload has read for each file,
// and rejects the next content that cannot seek if it may be the remainder.

const (
	maxFailedUploadCount = 1024
	maxRecordedBytes     = 4096
)

type uploadTarget struct{ workspace, path string }

// A readRecord describes what an upload has read from a content.
type readRecord struct {
	prefix []byte
	size   int64
	// hasEnded says that a read has returned io.EOF or another error.
	hasEnded bool
}

// failedUploads has the record of the last failed upload of each file. A pending read can still replace a record. The zero value is empty.
type failedUploads struct {
	once    sync.Once
	records *lru.Cache[uploadTarget, *atomic.Pointer[readRecord]]
}

// trackRemainder returns the reader that an upload uses in place of content, which is a result of trackOffset. The caller passes the upload's error to end.
func (f *failedUploads) trackRemainder(target uploadTarget, content io.Reader) (_ io.Reader, end func(uploadErr error)) {
	f.once.Do(func() { f.records, _ = lru.New[uploadTarget, *atomic.Pointer[readRecord]](maxFailedUploadCount) }) // It fails only for a size below 1.
	var published *atomic.Pointer[readRecord]
	if _, isOnePass := content.(*onePassReader); isOnePass {
		published = new(atomic.Pointer[readRecord])
		previous, exists := f.records.Get(target)
		if !exists {
			previous = new(atomic.Pointer[readRecord])
		}
		published.Store(previous.Load()) // It holds until this upload has read a byte.
		content = &recordingReader{content: content, path: target.path, published: published, previous: previous}
	}
	return content, func(uploadErr error) {
		if uploadErr == nil {
			f.records.Remove(target)
		} else if published != nil {
			f.records.Add(target, published)
		}
	}
}

// A recordingReader fails in place of io.EOF if its content may be the remainder of previous.
type recordingReader struct {
	content             io.Reader
	path                string
	record              readRecord
	published, previous *atomic.Pointer[readRecord]
}

func (r *recordingReader) Read(buffer []byte) (int, error) {
	count, err := r.content.Read(buffer)
	prefix := append(r.record.prefix, buffer[:min(count, maxRecordedBytes-len(r.record.prefix))]...)
	if r.record = (readRecord{prefix, r.record.size + int64(count), err != nil}); r.record.size > 0 {
		r.published.Store(new(r.record))
	}
	switch previous := r.previous.Load(); {
	case err != io.EOF || previous == nil: //nolint:errorlint // A wrapped EOF is a failure of the reader.
	case r.record.size == 0:
		err = remainderError{newError(ErrInvalidArgument, "the content of %q is empty, and a failed call has read %d bytes for that path from a reader that "+
			"cannot seek; nothing was changed: repeat this call with a new reader of the whole content, or with nil for an empty file", r.path, previous.size)}
	case !previous.hasEnded && (r.record.size < previous.size || !bytes.HasPrefix(r.record.prefix, previous.prefix)):
		err = remainderError{newError(ErrUnavailable, "the content of %q does not start with the %d bytes that an interrupted call has read for that path, so "+
			"it may be the remainder; nothing was changed: repeat this call with a new reader of the whole content", r.path, previous.size)}
	}
	return count, err
}

// A remainderError tells the rejection by a recordingReader from a failure of its content.
type remainderError struct{ rejection *Error }

func (e remainderError) Error() string { return e.rejection.Error() }

// getUploadTarget returns the file that part writes. first is the first part of its upload.
func getUploadTarget(first, part uploadPart) uploadTarget {
	if put := first.message.GetPut(); put != nil {
		return uploadTarget{put.GetWorkspace(), string(put.GetPath())}
	}
	return uploadTarget{first.message.GetCommitFiles().GetWorkspace(), string(part.message.GetFile().GetPath())}
}
