package client

import (
	"bytes"
	"io"
	"math"
	"os"
	"sync"
)

// trackOffset returns the reader that an upload uses in place of content. If content can seek, setOffset leaves it at its
// initial offset after an error, also if a read is still pending, and otherwise after the bytes that were read.
// A bytes.Buffer behaves as if it could seek. After an error, any other content that was read counts as consumed.
func trackOffset(content io.Reader) (_ io.Reader, setOffset func(uploadErr error)) {
	if content == nil {
		return nil, func(error) {}
	} else if buffer, ok := content.(*bytes.Buffer); ok {
		reader, setOffset := trackOffset(bytes.NewReader(buffer.Bytes()))
		return reader, func(uploadErr error) {
			if setOffset(uploadErr); uploadErr == nil {
				buffer.Next(buffer.Len())
			}
		}
	}
	seeker, ok := content.(io.ReadSeeker)
	if !ok {
		return trackConsumption(content)
	}
	offset, err := seeker.Seek(0, io.SeekCurrent)
	if err != nil {
		return trackConsumption(content)
	}
	// A positioned read moves no offset, so a stalled file does not delay the result. Another type's ReadAt may bypass its Read.
	if file, ok := content.(*os.File); ok {
		section := io.NewSectionReader(file, offset, math.MaxInt64)
		return section, func(uploadErr error) {
			if uploadErr == nil {
				byteCount, _ := section.Seek(0, io.SeekCurrent)  // This call cannot fail.
				_, _ = file.Seek(offset+byteCount, io.SeekStart) // A read has reached this offset.
			}
		}
	}
	reader := &rewindableReader{content: seeker}
	return reader, func(uploadErr error) {
		if uploadErr != nil {
			reader.rewindTo(offset)
		}
	}
}

// A rewindableReader orders a rewind after a pending read, and refuses later reads.
type rewindableReader struct {
	mutex     sync.Mutex
	content   io.ReadSeeker
	isRewound bool
}

func (r *rewindableReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRewound {
		return 0, os.ErrClosed
	}
	return r.content.Read(buffer)
}

func (r *rewindableReader) rewindTo(offset int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRewound = true
	_, _ = r.content.Seek(offset, io.SeekStart) // It had this offset before.
}
