package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMajorityOverrulesTheLeadersClock(t *testing.T) {
	const unknown, day = time.Duration(-1), 24 * time.Hour
	for name, test := range map[string]struct {
		offsets     []time.Duration
		isWrong     bool
		excludedIDs []uint64
	}{
		"alone":                {},
		"all agree":            {offsets: []time.Duration{0, time.Second, -time.Second, 0}},
		"two others are wrong": {offsets: []time.Duration{day, day, 0, 0}},
		"no majority agrees":   {offsets: []time.Duration{day, 2 * day, 3 * day, day}},
		"too few answer":       {offsets: []time.Duration{day, day, unknown, unknown}},
		"jumped forward":       {offsets: []time.Duration{-day, -day + time.Second}, isWrong: true},
		"jumped back":          {offsets: []time.Duration{0, day, day, day}, isWrong: true, excludedIDs: []uint64{0}},
	} {
		conditions := make([]memberCondition, len(test.offsets))
		for index, offset := range test.offsets {
			if conditions[index].id = uint64(index); offset != unknown {
				conditions[index].clockOffset = &offset
			}
		}
		excludedIDs, err := checkClock(conditions)
		require.Equal(t, test.isWrong, err != nil, name)
		require.Equal(t, test.excludedIDs, excludedIDs, name)
	}
}
