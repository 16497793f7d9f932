package storageclient

import (
	"context"
	"io"

	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// ReadPath returns the pages of a part of a manifest, of which there is at least one.
func (c *Client) ReadPath(ctx context.Context, request *pb.ReadPathRequest) ([]*pb.ReadPathResponse, error) {
	options := newStreamOptions()
	read := func(ctx context.Context, api pbconnect.StorageServiceClient) (pages []*pb.ReadPathResponse, _ error) {
		stream, err := api.ReadPath(ctx, request)
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		for stream.Receive() {
			pages = append(pages, stream.Msg())
			options.reportProgress()
		}
		if len(pages) == 0 && stream.Err() == nil {
			return nil, io.ErrUnexpectedEOF
		}
		return pages, stream.Err()
	}
	return readWithOptions(ctx, c, options, read)
}
