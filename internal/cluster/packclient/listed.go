package packclient

import "context"

// ListedHeader marks a shard of a pack that is in the catalog. Its holder refuses it if the pack has left, as in a purge.
const ListedHeader = "Snapws-Listed-Pack"

type listedKey struct{}

// WithListedPack makes PutShard send ListedHeader.
func WithListedPack(ctx context.Context) context.Context {
	return context.WithValue(ctx, listedKey{}, true)
}
