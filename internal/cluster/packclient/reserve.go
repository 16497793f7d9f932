package packclient

import "context"

// ReserveHeader marks an upload that may use the holder's headroom. Only a storage node's upload can.
const ReserveHeader = "Snapws-Use-Reserve"

type reserveKey struct{}

// WithReserve makes PutShard send ReserveHeader. It is for shards that replace larger ones.
func WithReserve(ctx context.Context) context.Context {
	return context.WithValue(ctx, reserveKey{}, true)
}
