package cpuload

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// simulate returns the cores that background work gets on average, if it could use ownDemand of them and other processes otherDemand.
func simulate(t *testing.T, coreCount int, ownDemand, otherDemand float64) (ownCores float64) {
	synctest.Test(t, func(*testing.T) {
		const stepCount = 1000
		current, step := sample{coreCount: coreCount}, SampleInterval.Seconds()
		m := &Monitor{readSample: func() (sample, error) { return current, nil }}
		for range stepCount {
			demand := ownDemand
			if m.ExceedsShare() {
				demand = 0
			}
			scale := min(1, float64(coreCount)/(demand+otherDemand))
			current.total += float64(coreCount) * step
			current.idle += (float64(coreCount) - scale*(demand+otherDemand)) * step
			current.own += scale * demand * step
			time.Sleep(SampleInterval)
		}
		ownCores = current.own / (stepCount * step)
	})
	return ownCores
}

func TestBackgroundWorkGetsIdleCoresOrTheMinimumShare(t *testing.T) {
	require.InEpsilon(t, 1, simulate(t, 1, 1, 0), 0.01, "alone")
	require.InEpsilon(t, 0.8, simulate(t, 1, 1, 0.25), 0.01, "beside its own writeback")
	require.InEpsilon(t, 2, simulate(t, 4, 2, 1), 0.01, "beside a process that leaves idle cores")
	require.InEpsilon(t, minShare, simulate(t, 1, 1, 1), 0.15, "beside one busy thread")
	require.InEpsilon(t, 2*minShare, simulate(t, 2, 2, 8), 0.3, "beside many")
	require.InEpsilon(t, 32*2.0/102, simulate(t, 32, 2, 100), 0.01, "within the share of a large machine")
}

func TestFailedSampleReportsIdleCores(t *testing.T) {
	m := &Monitor{readSample: func() (sample, error) { return sample{}, errors.New("no /proc") }, isContended: true, debt: 1}
	require.False(t, m.ExceedsShare())
	require.False(t, m.IsContended())
	require.False(t, (*Monitor)(nil).ExceedsShare())
}

func TestSampleCoversTheAllowedCores(t *testing.T) {
	current, err := readSample()
	require.NoError(t, err)
	require.Positive(t, current.coreCount)
	require.Greater(t, current.total, current.idle)
	require.Positive(t, current.own)
}
