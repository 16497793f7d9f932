package storageclient

import (
	"context"
	"io"

	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// ReadPath returns the pages of a part of a manifest, of which there is at least one.
func (c *Client) ReadPath(ctx context.Context, request *pb.ReadPathRequest) ([]*pb.ReadPathResponse, error) {
	return c.FilterPath(ctx, request, func(*pb.ReadPathResponse) bool { return true })
}

// FilterPath is ReadPath, but a page that retain rejects as it arrives loses its descendants. retain may run concurrently with itself.
func (c *Client) FilterPath(ctx context.Context, request *pb.ReadPathRequest, retain func(*pb.ReadPathResponse) bool) ([]*pb.ReadPathResponse, error) {
	options := newStreamOptions()
	read := func(ctx context.Context, api pbconnect.StorageServiceClient) (pages []*pb.ReadPathResponse, _ error) {
		stream, err := api.ReadPath(ctx, request)
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		for stream.Receive() {
			if pages = append(pages, stream.Msg()); !retain(stream.Msg()) {
				stream.Msg().Descendants = nil
			}
			options.reportProgress()
		}
		if len(pages) == 0 && stream.Err() == nil {
			return nil, io.ErrUnexpectedEOF
		}
		return pages, stream.Err()
	}
	return readWithOptions(ctx, c, options, read)
}
