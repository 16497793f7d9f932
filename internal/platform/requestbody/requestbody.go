// Package requestbody lets net/http send a small request in one write.
package requestbody

import (
	"bytes"
	"errors"
	"io"
	"net/http"
)

// maxBufferedBytes is the size of http.Transport's write buffer.
const maxBufferedBytes = 4 << 10

// Buffer replaces a small, repeatable body with a type that net/http knows to be in memory. Before a body
// of any other type, such as Connect's, it flushes the header, which wakes the server a second time.
func Buffer(request *http.Request) error {
	if request.GetBody == nil || request.ContentLength <= 0 || request.ContentLength > maxBufferedBytes {
		return nil
	}
	data := make([]byte, request.ContentLength)
	_, err := io.ReadFull(request.Body, data)
	err = errors.Join(err, request.Body.Close())
	request.Body = io.NopCloser(bytes.NewReader(data))
	return err
}
