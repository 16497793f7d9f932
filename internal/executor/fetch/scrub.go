package fetch

import (
	"cmp"
	"context"
	"time"

	"github.com/quillfern/snapws/internal/executor/cache"
)

// RunScrub hashes the whole cache once in each period until ctx ends. A period of 0 is the default.
func (f *Fetcher) RunScrub(ctx context.Context, period time.Duration) {
	f.cache.RunScrub(ctx, cmp.Or(period, cache.DefaultScrubPeriod))
}
