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

func checkUnconsumed(content io.Reader) error {
	if _, isConsumed := consumedReaders.Load(weak.Make(findIdentity(reflect.ValueOf(content)))); isConsumed {
		return newError(ErrInvalidArgument, "a failed call has read from this %T, which cannot seek, so it would send only the remaining bytes; "+
			"this call sent nothing: repeat it with a new reader of the whole content", content)
	}
	return nil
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
