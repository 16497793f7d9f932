package mount

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestUnfinishedMountsCannotNest(t *testing.T) {
	for _, directories := range [][2]string{{"/run/outer", "/run/outer/a/inner"}, {"/run/outer/a/inner", "/run/outer"}} {
		var table Table[*Lifecycle]
		_, _, err := table.FindOrAdd(directories[0], &Lifecycle{})
		require.NoError(t, err)
		_, _, err = table.FindOrAdd(directories[1], &Lifecycle{})
		require.True(t, apierror.HasCode(err, apierror.InvalidArgument), "%v after %s", err, directories[0])
		_, _, err = table.FindOrAdd("/run/outer-sibling", &Lifecycle{})
		require.NoError(t, err)
	}
}

func TestNewMountIsAcquiredAndRemovalIsFinal(t *testing.T) {
	var table Table[*Lifecycle]
	created, isNew, err := table.FindOrAdd("/a", &Lifecycle{})
	require.NoError(t, err)
	require.True(t, isNew)
	require.False(t, created.Lock.TryAcquire())
	require.Equal(t, Creating, created.GetPhase())
	created.MarkMounted()
	require.Panics(t, func() { created.MarkUnrecovered(io.EOF) })

	table.IsDraining.Store(true)
	found, _, err := table.FindOrAdd("/a", &Lifecycle{})
	require.NoError(t, err)
	require.Same(t, created, found)
	finish := created.BeginEnding()
	table.Remove(created)
	finish()
	created.BeginEnding()()
	require.Equal(t, Removed, created.GetPhase())
	require.Panics(t, created.MarkMounted)
	_, _, err = table.FindOrAdd("/a", &Lifecycle{})
	require.ErrorIs(t, err, ErrDraining)
}

func TestEndingReturnsToThePhaseThatRecoveryReached(t *testing.T) {
	var table Table[*Lifecycle]
	stored := &Lifecycle{}
	table.AddStored("/a", stored, io.EOF)
	stored.BeginEnding()()
	require.Equal(t, Unrecovered, stored.GetPhase())
	require.Equal(t, io.EOF, stored.GetRecoveryError())

	finish := stored.BeginEnding()
	stored.BeginEnding()()
	stored.MarkMounted()
	require.Equal(t, Ending, stored.GetPhase())
	finish()
	require.Equal(t, Mounted, stored.GetPhase())
	require.NoError(t, stored.GetRecoveryError())
}
