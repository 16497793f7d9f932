package tracker

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

var workspaceID = id.Workspace{1}.Bytes()

// fixture calls a Tracker as executors whose zone is the first letter of their name.
type fixture struct {
	*testing.T
	tracker  *Tracker
	now      time.Time
	sequence uint64
}

func newFixture(t *testing.T) *fixture { return &fixture{T: t, tracker: New(), now: time.Unix(1, 0)} }

func (f *fixture) newCaller(name string) (identity.Subject, *pb.TrackerCaller) {
	f.sequence++
	return identity.Subject{Name: name, Zone: name[:1]}, &pb.TrackerCaller{Session: 1, Sequence: f.sequence, Address: name + ":1"}
}

func (f *fixture) announce(name string, request *pb.AnnounceRequest) *pb.AnnounceResponse {
	subject, caller := f.newCaller(name)
	if request.Caller == nil {
		request.Caller = caller
	}
	response, err := f.tracker.announce(subject, request, f.now)
	require.NoError(f, err)
	return response
}

func (f *fixture) hold(name string, generation uint64) {
	f.announce(name, &pb.AnnounceRequest{Full: true, Holdings: []*pb.Holding{{WorkspaceId: workspaceID, Generation: generation, Complete: true}}})
}

func (f *fixture) findSource(name string, generation, rank uint64, request *pb.FindSourceRequest) *pb.FindSourceResponse {
	var subject identity.Subject
	subject, request.Caller = f.newCaller(name)
	request.Transfer = &pb.PeerTransfer{WorkspaceId: workspaceID, Generation: generation, Rank: rank}
	response, err := f.tracker.findSource(subject, request, f.now)
	require.NoError(f, err)
	return response
}

func (f *fixture) start(name string, generation uint64) *pb.FindSourceResponse {
	return f.findSource(name, generation, 0, &pb.FindSourceRequest{})
}

func (f *fixture) listHolders() (names []string) {
	response, err := f.tracker.listHolders(&pb.ListHoldersRequest{WorkspaceId: workspaceID}, f.now)
	require.NoError(f, err)
	for _, holder := range response.GetHolders() {
		names = append(names, holder.GetName())
	}
	return names
}

func TestColdZonesFormOneChainEach(t *testing.T) {
	f := newFixture(t)
	for index := range 50 {
		for _, zone := range "abc" {
			response := f.start(fmt.Sprintf("%c%d", zone, index), 7)
			if index == 0 {
				require.Nil(t, response.GetSource())
				continue
			}
			require.Equal(t, fmt.Sprintf("%c%d", zone, index-1), response.GetSource().GetName())
		}
	}
}

func TestChainClosesOverAFailedPeer(t *testing.T) {
	f := newFixture(t)
	var ranks []uint64
	for index := range 8 {
		ranks = append(ranks, f.start(fmt.Sprint("a", index), 1).GetRank())
	}
	// a7 serves nobody either, but waits for a4.
	response := f.findSource("a4", 1, ranks[4], &pb.FindSourceRequest{Excluded: []string{"a3"}, Failed: "a3"})
	require.Equal(t, "a2", response.GetSource().GetName())
	require.Equal(t, ranks[4], response.GetRank())
	require.Nil(t, f.findSource("a1", 1, ranks[1], &pb.FindSourceRequest{Excluded: []string{"a0"}, Failed: "a0"}).GetSource())
}

func TestHoldersAreUsedByLoadAndDistance(t *testing.T) {
	f := newFixture(t)
	f.hold("a-old", 3)
	f.hold("a-near", 9)
	f.hold("b-exact", 10)
	require.Nil(t, f.findSource("a-stale", 10, 0, &pb.FindSourceRequest{CachedGeneration: 9}).GetSource())
	f.announce("a-stale", &pb.AnnounceRequest{})
	require.Equal(t, "a-near", f.start("a1", 10).GetSource().GetName())
	require.Equal(t, "a1", f.start("a2", 10).GetSource().GetName())
	f.hold("a-exact", 10)
	require.Equal(t, "a-exact", f.start("a3", 10).GetSource().GetName())
}

func TestLateAnnouncementKeepsANewerTransfer(t *testing.T) {
	f := newFixture(t)
	_, late := f.newCaller("a1")
	f.start("a1", 1)
	f.announce("a1", &pb.AnnounceRequest{Caller: late})
	require.Equal(t, []string{"a1"}, f.listHolders())
	f.announce("a1", &pb.AnnounceRequest{})
	require.Empty(t, f.listHolders())
}

func TestStateIsSoft(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.announce("a1", &pb.AnnounceRequest{}).GetNeedsFull())
	f.hold("a1", 1)
	f.hold("a2", 1)
	require.False(t, f.announce("a1", &pb.AnnounceRequest{}).GetNeedsFull())
	require.True(t, f.announce("a2", &pb.AnnounceRequest{Caller: &pb.TrackerCaller{Session: 2}}).GetNeedsFull())
	require.Equal(t, []string{"a1"}, f.listHolders())

	f.start("b1", 1)
	f.now = f.now.Add(transferTimeout + time.Second)
	require.Nil(t, f.start("b2", 1).GetSource())
	f.now = f.now.Add(2 * executorTimeout)
	f.announce("c1", &pb.AnnounceRequest{})
	require.Len(t, f.tracker.executors, 1)
	require.Empty(t, f.tracker.byWorkspace)
}

func listSourceNames(response *pb.FindSourceResponse) (names []string) {
	for _, source := range response.GetSources() {
		names = append(names, source.GetName())
	}
	return names
}

func TestTransfersStripeOverHoldersAndEarlierTransfers(t *testing.T) {
	f := newFixture(t)
	f.hold("a-first", 7)
	f.hold("a-second", 7)
	f.hold("b-other", 7)
	first := f.start("a0", 7)
	require.ElementsMatch(t, []string{"a-first", "a-second"}, listSourceNames(first))
	for index := 1; index < 5; index++ {
		f.start(fmt.Sprint("a", index), 7)
	}
	require.ElementsMatch(t, []string{"a-first", "a-second", "a4", "a3", "a2"}, listSourceNames(f.start("a5", 7)))
	f.start("a6", 7)
	f.start("a7", 7)
	require.ElementsMatch(t, []string{"a7", "a6", "a5", "a4", "a3"}, listSourceNames(f.start("a8", 7)))
	require.ElementsMatch(t, []string{"a-first", "a-second"}, listSourceNames(f.findSource("a0", 7, first.GetRank(), &pb.FindSourceRequest{})))
}

func TestReadHintsAreBoundedAndListRepeatedChunksFirst(t *testing.T) {
	f := newFixture(t)
	report := func(name string, keys ...uint64) *pb.ReadHints {
		f.announce(name, &pb.AnnounceRequest{ReadHints: []*pb.ReadHints{{WorkspaceId: workspaceID, Keys: keys}}})
		return f.findSource("b1", 1, 0, &pb.FindSourceRequest{NeedsReadHints: true}).GetReadHints()
	}
	report("a1", 1, 2, 3, 3)
	require.Zero(t, report("a1", 1).GetRepeatedCount(), "one reader's reports")
	hints := report("a2", 3, 4)
	require.Equal(t, []uint64{3, 4, 1, 2}, hints.GetKeys())
	require.EqualValues(t, 1, hints.GetRepeatedCount())
	keys := make([]uint64, 2*maxHintCount)
	for index := range keys {
		keys[index] = uint64(100 + index)
	}
	hints = report("a2", keys...)
	require.Len(t, hints.GetKeys(), maxHintCount)
	require.EqualValues(t, 3, hints.GetKeys()[0])
}

func TestHolderThatMissedAnAnnouncementIsNoSource(t *testing.T) {
	f := newFixture(t)
	f.hold("a-holder", 7)
	f.now = f.now.Add(sourceTimeout)
	require.Equal(t, "a-holder", f.start("a1", 7).GetSource().GetName())
	f.now = f.now.Add(time.Second)
	require.Nil(t, f.start("a1", 7).GetSource())
	require.Contains(t, f.listHolders(), "a-holder")
}
