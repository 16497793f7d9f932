package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManyExecutorsGetTheSmallestAllocatedHeadroom(t *testing.T) {
	headroomBytes, err := computePoolHeadroom(t.TempDir(), 1<<20)
	require.NoError(t, err)
	require.EqualValues(t, 256<<20, headroomBytes)
}
