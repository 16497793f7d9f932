package packstore

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"strings"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/pack"
)

// sendFrameParts decodes the frame at offset, and sends the parts that packclient.ExtractParameter describes.
func sendFrameParts(header pack.ShardHeader, file io.ReaderAt, offset, length int, parts []string, responseHeader http.Header, body io.Writer) error {
	if length > chunk.MaxEncodedSize || len(parts) > packclient.MaxExtractCount {
		return apierror.New(apierror.InvalidArgument, "cannot extract %d parts from a frame of %d bytes", len(parts), length)
	}
	encodedBuffer, frameBuffer := pool.Get(length), pool.Get(2*chunk.MaxSize)
	defer pool.Put(encodedBuffer)
	defer pool.Put(frameBuffer)
	encoded := bytes.NewBuffer(encodedBuffer[:0])
	if err := header.CopyRange(encoded, file, offset, length); err != nil {
		return err
	}
	frame, err := chunk.Decode(frameBuffer, encoded.Bytes())
	if err != nil {
		// The blocks have matched their checksums, so the shard is not at fault.
		return apierror.New(apierror.InvalidArgument, "offset %d and length %d are not a frame: %v", offset, length, err.Error())
	}
	var extracted []byte
	for _, part := range parts {
		startText, sizeText, _ := strings.Cut(part, "-")
		start, startErr := strconv.Atoi(startText)
		size, sizeErr := strconv.Atoi(sizeText)
		if startErr != nil || sizeErr != nil || start < 0 || size <= 0 || size > len(frame)-max(start, len(extracted)) {
			return apierror.New(apierror.InvalidArgument, "part %q is outside a frame of %d bytes", part, len(frame))
		}
		extracted = append(extracted, frame[start:start+size]...)
	}
	responseHeader.Set(packclient.ExtractedHeader, "1")
	responseHeader.Set("Content-Length", strconv.Itoa(len(extracted)))
	_, err = body.Write(extracted)
	return err
}
