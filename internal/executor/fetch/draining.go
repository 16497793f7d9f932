package fetch

import (
	"context"
	"time"
)

// drainAnnounceTimeout bounds the wait for the trackers, which a later announcement also reaches.
const drainAnnounceTimeout = 2 * time.Second

// SetDraining is peer.Network.SetDraining.
func (f *Fetcher) SetDraining(ctx context.Context, isDraining bool) {
	if f.network != nil {
		ctx, cancel := context.WithTimeout(ctx, drainAnnounceTimeout)
		defer cancel()
		f.network.SetDraining(ctx, isDraining)
	}
}

// SetDiskHung is peer.Network.SetDiskHung.
func (f *Fetcher) SetDiskHung(isHung bool) {
	if f.network != nil {
		f.network.SetDiskHung(isHung)
	}
}
