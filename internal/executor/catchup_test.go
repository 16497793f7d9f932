package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestOnlyLargeCommitsAreFetchedInAdvance(t *testing.T) {
	before := &pb.HeadTotals{Generation: 10, TotalBytes: 1 << 30, ChangeCount: 100}
	for after, expected := range map[*pb.HeadTotals]bool{
		{Generation: 11, TotalBytes: 1 << 30, ChangeCount: 105}:    false,
		{Generation: 1010, TotalBytes: 1 << 30, ChangeCount: 5100}: false,
		{Generation: 9, TotalBytes: 1 << 20, ChangeCount: 90}:      false,
		{Generation: 11, TotalBytes: 1 << 30, ChangeCount: 5100}:   true,
		{Generation: 11, TotalBytes: 2 << 30, ChangeCount: 101}:    true,
	} {
		require.Equal(t, expected, hasLargeCommit(before, after), "%v", after)
	}
}
