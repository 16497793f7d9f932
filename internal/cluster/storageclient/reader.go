package storageclient

import (
	"context"

	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// Call is one attempt of a request, on one storage node.
type Call[T any] = func(context.Context, pbconnect.StorageServiceClient) (T, error)

// Reader chooses the nodes of a request. Client implements it, and the functions of this file give its results their types.
type Reader interface {
	CallReplica(ctx context.Context, call Call[any]) (any, error)
	CallLeader(ctx context.Context, call Call[any]) (any, error)
	ConvertManifest(ctx context.Context, request *pb.ReadManifestRequest, convert func(*pb.ManifestPage) (any, error)) ([]any, error)
}

// Read is Client.CallReplica with a typed result.
func Read[T any](ctx context.Context, reader Reader, call Call[T]) (T, error) {
	return callTyped(ctx, reader.CallReplica, call)
}

// CallLeader is Client.CallLeader with a typed result.
func CallLeader[T any](ctx context.Context, reader Reader, call Call[T]) (T, error) {
	return callTyped(ctx, reader.CallLeader, call)
}

func callTyped[T any](ctx context.Context, send func(context.Context, Call[any]) (any, error), call Call[T]) (T, error) {
	value, err := send(ctx, func(ctx context.Context, api pbconnect.StorageServiceClient) (any, error) { return call(ctx, api) })
	result, _ := value.(T) // value is nil if no attempt returned.
	return result, err
}

// ConvertManifest is Client.ConvertManifest with typed pages.
func ConvertManifest[T any](ctx context.Context, reader Reader, request *pb.ReadManifestRequest, convert func(*pb.ManifestPage) (T, error)) ([]T, error) {
	values, err := reader.ConvertManifest(ctx, request, func(page *pb.ManifestPage) (any, error) { return convert(page) })
	var pages []T
	for _, value := range values {
		pages = append(pages, value.(T))
	}
	return pages, err
}
