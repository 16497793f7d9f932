package requestbody_test

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/platform/requestbody"
)

type writeRecorder []string

func (r *writeRecorder) Write(data []byte) (int, error) {
	*r = append(*r, string(data))
	return len(data), nil
}

func TestBufferedRequestTakesOneWrite(t *testing.T) {
	for isBuffered, expectedCount := range map[bool]int{false: 2, true: 1} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://executor", strings.NewReader("body"))
		require.NoError(t, err)
		request.Body = struct{ io.ReadCloser }{request.Body}
		if isBuffered {
			require.NoError(t, requestbody.Buffer(request))
		}
		var writes writeRecorder
		writer := bufio.NewWriter(&writes)
		require.NoError(t, request.Write(writer))
		require.NoError(t, writer.Flush())
		require.Len(t, writes, expectedCount)
		require.True(t, strings.HasSuffix(strings.Join(writes, ""), "\r\n\r\nbody"))
	}
}
