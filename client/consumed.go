package client

import (
	"io"
	"os"
	"reflect"
	"runtime"
	"sync"
	"sync/atomic"
	"weak"
)

// consumedReaders has the identity of each reader that a failed upload has read and could not rewind, until the reader is garbage.
// A repeat of that upload would save only the remaining bytes.
var consumedReaders sync.Map

// findIdentity returns the address that a reader shares with its copies: its own, or that of the reader that it wraps, as io.NopCloser does.
// It returns nil if there is none.
func findIdentity(reader reflect.Value) *byte {
	switch reader.Kind() {
	case reflect.Pointer:
		return (*byte)(reader.UnsafePointer())
	case reflect.Interface:
		return findIdentity(reader.Elem())
	case reflect.Struct:
		for _, field := range reader.Fields() {
			if field.Type().Implements(reflect.TypeFor[io.Reader]()) {
				return findIdentity(field)
			}
		}
	}
	return nil
}

// checkContents refuses an upload that would send less than the whole of a content: one that a failed call has consumed, or that two parts share.
func checkContents(parts []uploadPart) error {
	paths := map[io.Reader][]byte{}
	for _, part := range parts {
		content := reflect.ValueOf(part.content)
		if _, isConsumed := consumedReaders.Load(weak.Make(findIdentity(content))); isConsumed {
			return newError(ErrInvalidArgument, "a failed call has read from this %T, which cannot seek, so it would send only the remaining bytes; "+
				"this call sent nothing: repeat it with a new reader of the whole content", part.content)
		}
		// A reader without state, such as http.NoBody, can serve any number of parts. So can a file, of which each part reads its own section.
		if findIdentity(content) != nil && content.Comparable() && !isSeekableFile(part.content) {
			path := part.message.GetFile().GetPath()
			if firstPath, isShared := paths[part.content]; isShared {
				return newError(ErrInvalidArgument, "%q and %q have the same %T, which can be read only once: give each its own reader", firstPath, path, part.content)
			}
			paths[part.content] = path
		}
	}
	return nil
}

func isSeekableFile(content io.Reader) bool {
	file, isFile := content.(*os.File)
	if !isFile {
		return false
	}
	_, err := file.Seek(0, io.SeekCurrent)
	return err == nil
}

// trackConsumption is trackOffset for content that cannot seek.
func trackConsumption(content io.Reader) (io.Reader, func(uploadErr error)) {
	reader := &onePassReader{content: content}
	return reader, func(uploadErr error) {
		identity := findIdentity(reflect.ValueOf(content))
		if uploadErr == nil || identity == nil || reader.state.CompareAndSwap(readerUnread, readerAbandoned) {
			return
		}
		key := weak.Make(identity)
		consumedReaders.Store(key, true)
		runtime.AddCleanup(identity, func(key weak.Pointer[byte]) { consumedReaders.Delete(key) }, key)
	}
}

const (
	readerUnread int32 = iota
	readerStarted
	// readerAbandoned refuses a first read that was still waiting for its goroutine when the upload failed.
	readerAbandoned
)

type onePassReader struct {
	content io.Reader
	state   atomic.Int32
}

func (r *onePassReader) Read(buffer []byte) (int, error) {
	if r.state.CompareAndSwap(readerUnread, readerStarted); r.state.Load() == readerAbandoned {
		return 0, os.ErrClosed
	}
	return r.content.Read(buffer)
}
