package packclient

import "context"

// Pacer delays a transfer of byteCount bytes.
type Pacer func(ctx context.Context, byteCount int) error

type pacerKey struct{}

// WithPacer makes ReadPack and PutShard call pacer before each piece that they transfer.
func WithPacer(ctx context.Context, pacer Pacer) context.Context {
	return context.WithValue(ctx, pacerKey{}, pacer)
}

func waitForPacer(ctx context.Context, byteCount int) error {
	if pacer, ok := ctx.Value(pacerKey{}).(Pacer); ok {
		return pacer(ctx, byteCount)
	}
	return nil
}
