package pack

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPacksOfOneProcessHaveConsecutiveSequences(t *testing.T) {
	first, second := Layout{PackID: newPackID()}, Layout{PackID: newPackID()}
	require.Equal(t, uint16(first.GetSequence()+1), uint16(second.GetSequence()))
	require.NotEqual(t, first.PackID[:sequenceOffset], second.PackID[:sequenceOffset])
}
