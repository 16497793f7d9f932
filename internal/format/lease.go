package format

import "time"

// GetRenewalInterval returns the longest time between two renewals of a lease. All replicas must agree on it.
// Its upper bound is how long an abandoned pin or stage stays in storage.
func GetRenewalInterval(leaseTTL time.Duration) time.Duration { return min(leaseTTL/4, time.Minute) }

// MaxReservationDuration ends a reservation even if it is renewed.
const MaxReservationDuration = 15 * time.Minute
