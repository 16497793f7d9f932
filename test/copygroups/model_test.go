// Package copygroups tests the executor's rules for copy groups against storage's state machine, in one process.
package copygroups

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// A mount holds work items, and commits each under a new path, so that no conflict of paths can detect a duplicate.
type mount struct {
	pin                            statetest.Mount
	publicID                       string
	groups                         *pb.CopyGroups
	baseGeneration, lastGeneration uint64
	items                          []int
	// mayDuplicate is set once the user has accepted that the mount is superseded.
	mayDuplicate bool
	// family is the specification's view: the commit count that the mount shares with its copies. knownCount is its own value.
	family     *int
	knownCount int
}

type model struct {
	*statetest.Cluster
	t           *testing.T
	workspaceID []byte
	mounts      []*mount
	isCommitted map[int]bool
}

func (m *model) checkGroups(r *mount) *pb.CheckCopyGroupsResponse {
	report, err := m.GetView().CheckCopyGroups(&pb.CheckCopyGroupsRequest{
		WorkspaceId: m.workspaceID, CopyGroupIds: r.groups.GetIds(), CopyEpoch: commitfsm.GetCopyEpoch(r.groups, r.baseGeneration, r.lastGeneration),
	})
	require.NoError(m.t, err)
	require.Equal(m.t, r.knownCount != *r.family, commitfsm.IsSuperseded(report))
	return report
}

func (m *model) resumeCheckpoint(r *mount, publicID string) {
	resumed := *r
	r.groups, resumed.groups = commitfsm.PlanCheckpointGroups(r.groups, r.publicID, len(r.items) > 0)
	resumed.pin, resumed.publicID, resumed.items = m.Open("ws", r.baseGeneration), publicID, slices.Clone(r.items)
	if len(r.items) == 0 {
		resumed.family, resumed.knownCount = new(0), 0
	}
	m.mounts = append(m.mounts, &resumed)
}

func (m *model) commitFirstItem(r *mount, path string) {
	command := r.pin.NewCommit(statetest.NewDelta(path + "=1"))
	command.GetCommit().ChangeSetIds = r.groups.GetIds()
	command.GetCommit().CopyEpoch = commitfsm.GetCopyEpoch(r.groups, r.baseGeneration, r.lastGeneration)
	result := m.Apply(command)
	if r.knownCount != *r.family {
		require.EqualValues(m.t, apierror.Superseded, result.GetError().GetCode())
		return
	}
	require.Nil(m.t, result.GetError())
	require.False(m.t, m.isCommitted[r.items[0]] && !r.mayDuplicate, "item %d was committed twice", r.items[0])
	m.isCommitted[r.items[0]], r.items, r.lastGeneration = true, r.items[1:], result.GetGeneration().GetGeneration()
	r.knownCount++
	*r.family++
	if len(r.items) == 0 { // A whole commit.
		r.groups, r.family, r.knownCount = commitfsm.LeaveCopyGroups(r.groups), new(0), 0
	}
}

func TestOnlyTheFirstCopyToCommitGoesOn(t *testing.T) {
	for seed := range uint64(20) {
		random, m := rand.New(rand.NewPCG(seed, 0)), &model{Cluster: statetest.New(t), t: t, isCommitted: map[int]bool{}}
		m.workspaceID = m.Create("ws", "base=0")
		m.mounts = []*mount{{pin: m.Open("ws", 1), publicID: "original", baseGeneration: 1, family: new(0)}}
		for step := range 300 {
			r := m.mounts[len(m.mounts)-1-random.IntN(min(len(m.mounts), 4))]
			switch choice := random.IntN(10); {
			case choice == 0:
				m.resumeCheckpoint(r, fmt.Sprint(step))
			case choice == 1:
				if report := m.checkGroups(r); !commitfsm.IsSuperseded(report) { // A rebase.
					r.pin, r.baseGeneration, r.lastGeneration = m.Open("ws", 0), report.GetHeadGeneration(), 0
				}
			case choice == 2:
				if report := m.checkGroups(r); commitfsm.IsSuperseded(report) {
					r.groups, r.knownCount, r.mayDuplicate = commitfsm.AcceptSuperseded(r.groups, report), *r.family, true
					require.False(t, commitfsm.MayMergeFiles(r.groups))
				}
			case choice < 6 && len(r.items) > 0:
				m.commitFirstItem(r, fmt.Sprint(step))
			default:
				r.items = append(r.items, step)
			}
		}
		require.NotEmpty(t, m.isCommitted, "seed %d", seed)
	}
}
