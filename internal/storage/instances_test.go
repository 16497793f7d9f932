package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyInterleavedInstancesAreDuplicates(t *testing.T) {
	table, start := newInstanceTable(), time.Now()
	for _, step := range []struct {
		elapsed                       time.Duration
		name, instance, expectedOther string
		isDuplicate                   bool
	}{
		{0, "a", "first", "", false},
		{time.Second, "b", "unrelated", "", false},
		{2 * time.Second, "a", "second", "first", false},
		{3 * time.Second, "a", "second", "first", false},
		{4 * time.Second, "a", "first", "second", true},
		{5 * time.Second, "a", "second", "first", true},
		{5*time.Second + instanceTimeout, "a", "second", "", false},
	} {
		response := table.recordReport(step.name, step.instance, start.Add(step.elapsed))
		require.Equal(t, step.expectedOther, response.GetOtherInstance(), step)
		require.Equal(t, step.isDuplicate, response.GetIsDuplicate(), step)
	}
}
