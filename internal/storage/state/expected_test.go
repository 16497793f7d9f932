package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/state/statetest"
)

func TestChangeWithExpectedContentNeedsThatContent(t *testing.T) {
	for expected, isAccepted := range map[string]bool{"log=12": true, "log=1": false, "log=13": false} {
		c := statetest.New(t)
		c.Create("w", "log=1")
		first, second := c.Open("w", 0), c.Open("w", 0)
		c.Accept(first.NewCommit(statetest.NewDelta("log=12")))
		delta := statetest.NewDelta("log=123")
		delta.Changes[0].Expected = statetest.NewDelta(expected).Changes[0].Entry
		require.Equal(t, isAccepted, c.Apply(second.NewCommit(delta)).GetError() == nil, expected)
	}
}
