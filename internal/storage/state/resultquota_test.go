package state_test

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestResultsWithoutAGenerationAreBoundedByTheQuotaSinceVersion5(t *testing.T) {
	const counterKey = "sxacme/"
	c := statetest.NewAtVersion4(t)
	c.Configure(time.Hour, 24*time.Hour)
	workspaceID := c.Create("acme/a", "file=first")
	stale := c.Open("acme/a", 0)
	c.Commit("acme/a", statetest.NewDelta("file=second"))
	applyKeyed := func(key string, command *pb.Command) *pb.Result {
		command.RequestKey = key + strings.Repeat("x", 200)
		return c.Apply(command)
	}
	commitUnchanged := func(key string) *pb.Result {
		return applyKeyed(key, statetest.NewCommand(&pb.Commit{WorkspaceId: workspaceID, UnchangedGeneration: 2}))
	}
	commitConflict := func(key string) *pb.Result {
		delta := statetest.NewDelta("file=third")
		delta.Changes[0].BaseGeneration = 1
		return applyKeyed(key, stale.NewCommit(delta))
	}
	createAgain := func(key string) *pb.Result {
		return applyKeyed(key, statetest.NewCommand(&pb.CreateWorkspace{Name: "acme/a", WorkspaceId: statetest.NewID(), Payload: &pb.Payload{Delta: &pb.Delta{}}}))
	}
	getChargedBytes := func() uint64 { return binary.BigEndian.Uint64([]byte(c.ReadRecords()[counterKey])) }
	requireCode(t, "", commitUnchanged("earlier"))
	require.NotContains(t, c.ReadRecords(), counterKey)
	c.RaiseFormatVersion()
	requireCode(t, "", setQuota(c, "acme/", 1, 0))

	requireCode(t, "", commitUnchanged("unchanged"))
	requireCode(t, apierror.Conflict, commitConflict("conflict"))
	requireCode(t, apierror.AlreadyExists, createAgain("exists"))
	chargedBytes := getChargedBytes()
	require.Greater(t, chargedBytes, uint64(3*2*200))

	// This stands in for several hundred thousand such calls.
	require.NoError(t, c.DB.Set([]byte(counterKey), binary.BigEndian.AppendUint64(nil, chargedBytes+state.MaxQuotaOvershoot), pebble.NoSync))
	keyCount := c.CountRecords()["K"]
	require.Equal(t, 4, keyCount)
	for _, call := range []func(string) *pb.Result{commitUnchanged, commitConflict, createAgain} {
		requireCode(t, apierror.LimitExceeded, call("new"))
	}
	require.Equal(t, keyCount, c.CountRecords()["K"])
	require.True(t, commitUnchanged("unchanged").Replayed)
	deletion := statetest.NewDelta("-file")
	deletion.Changes[0].BaseGeneration = 2
	requireCode(t, "", applyKeyed("deletion", c.Open("acme/a", 0).NewCommit(deletion)))

	c.Advance(2 * time.Hour)
	require.EqualValues(t, state.MaxQuotaOvershoot, getChargedBytes())
	requireCode(t, "", setQuota(c, "acme/", 1<<20, 0))
	requireCode(t, "", commitUnchanged("new"))
}
