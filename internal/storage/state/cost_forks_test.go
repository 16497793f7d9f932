package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/state/statetest"
)

func measureState(c *statetest.Cluster) (byteCount int) {
	for key, value := range c.ReadRecords() {
		byteCount += len(key) + len(value)
	}
	return byteCount
}

// Each fork commits 20 new files. A copy of the template's rows would take over 1 MB.
func TestForksAddLittleState(t *testing.T) {
	t.Parallel()
	const forkCount = 200
	for shape, maxBytes := range map[string]int{"fan": 10_000, "chain": 100_000} {
		c, parent := statetest.New(t), "w"
		c.Create(parent, listFiles(20_000, 10)...)
		before := measureState(c)
		for index := range forkCount {
			name := fmt.Sprint("f", index)
			require.LessOrEqual(t, c.CountBases(c.Fork(parent, 0, name)), 4)
			var texts []string
			for file := range 20 {
				texts = append(texts, fmt.Sprintf("%s-%d=%[1]s %[2]d", name, file))
			}
			if c.Commit(name, statetest.NewDelta(texts...)); shape == "chain" {
				parent = name
			}
		}
		addedBytes := (measureState(c) - before) / forkCount
		t.Logf("%s: %d bytes for each fork", shape, addedBytes)
		require.Less(t, addedBytes, maxBytes, shape)
	}
}
