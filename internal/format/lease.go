package format

import "time"

// GetRenewalInterval returns the longest time between two renewals of a lease. All replicas must agree on it.
// Its upper bound is how long an abandoned pin or stage stays in storage.
func GetRenewalInterval(leaseTTL time.Duration) time.Duration { return min(leaseTTL/4, time.Minute) }
