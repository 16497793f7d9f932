// Package verify rereads workspaces from storage and reports what is wrong with them:
// manifest digests, chunk hashes, shard checksums and redundancy.
//
// Commits, collection and repair continue meanwhile. Manifests are judged within one
// snapshot, and a finding about a pack counts only if its record has not changed since.
package verify

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxProblemCount bounds the problems that a response lists.
	maxProblemCount         = 200
	maxConcurrentWorkspaces = 4
	// maxConcurrentPacks bounds the packs in memory, across all calls.
	maxConcurrentPacks = 4
)

// Replica is this node's copy of the replicated state.
type Replica interface {
	GetMembership() *pb.Membership
	ReadIndex(context.Context) (uint64, error)
	ReadState(func(*state.View) error) error
}

// Verifier is safe for concurrent use.
type Verifier struct {
	replica                   Replica
	store                     *packstore.Store
	client                    *packclient.Client
	workspaceSlots, packSlots *semaphore.Weighted
}

// New returns a Verifier for the node that has replica and store.
func New(replica Replica, store *packstore.Store, client *packclient.Client) *Verifier {
	return &Verifier{
		replica: replica, store: store, client: client,
		workspaceSlots: semaphore.NewWeighted(maxConcurrentWorkspaces), packSlots: semaphore.NewWeighted(maxConcurrentPacks),
	}
}

// verification is one call of Verify.
type verification struct {
	*Verifier
	// intactPacks has the id.Pack of each pack without problems, because forks share packs.
	intactPacks sync.Map
	// silentNodes maps the IDs of nodes that timed out to that error, so each costs one timeout.
	silentNodes sync.Map

	mutex        sync.Mutex
	problems     []string
	omittedCount int
}

// Verify checks one live workspace, or all that are live or can be undeleted. An error means that the check did not finish.
func (v *Verifier) Verify(ctx context.Context, request *pb.VerifyRequest) (*pb.VerifyResponse, error) {
	if _, err := v.replica.ReadIndex(ctx); err != nil {
		return nil, err
	}
	var workspaces []*pb.WorkspaceInfo
	err := v.replica.ReadState(func(view *state.View) (err error) {
		workspaces, err = listWorkspaces(view, request.GetWorkspace())
		return err
	})
	if err != nil {
		return nil, err
	}
	run := &verification{Verifier: v}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentWorkspaces)
	for _, workspace := range workspaces {
		group.Go(func() error {
			if err := v.workspaceSlots.Acquire(ctx, 1); err != nil {
				return err
			}
			defer v.workspaceSlots.Release(1)
			return run.verifyWorkspace(ctx, workspace)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if run.omittedCount > 0 {
		run.problems = append(run.problems, fmt.Sprintf("%d more problems are not listed", run.omittedCount))
	}
	return &pb.VerifyResponse{Problems: run.problems}, nil
}

// listWorkspaces returns the workspace with name, or all that are live or can be undeleted, and the holders of their checkpoints.
func listWorkspaces(view *state.View, name string) (workspaces []*pb.WorkspaceInfo, _ error) {
	addWorkspaces := func(page ...*pb.WorkspaceInfo) error {
		holders, err := view.ListCheckpointHolders(page)
		workspaces = append(append(workspaces, holders...), page...)
		return err
	}
	if name != "" {
		workspace, err := view.GetWorkspace(&pb.GetWorkspaceRequest{Workspace: name})
		if err == nil {
			err = addWorkspaces(workspace)
		}
		return workspaces, err
	}
	for after := ""; ; after = workspaces[len(workspaces)-1].GetName() {
		page, err := view.ListWorkspaces(&pb.ListWorkspacesRequest{After: after})
		if err = cmp.Or(err, addWorkspaces(page.GetWorkspaces()...)); err != nil {
			return nil, err
		} else if !page.GetMore() {
			break
		}
	}
	for afterID := []byte(nil); ; afterID = workspaces[len(workspaces)-1].GetId() {
		page, err := view.ListDeletedWorkspaces("", afterID, time.Now())
		for _, workspace := range page.GetWorkspaces() {
			workspace.Name = fmt.Sprintf("%s, deleted, ID %x", workspace.GetName(), workspace.GetId())
		}
		if err = cmp.Or(err, addWorkspaces(page.GetWorkspaces()...)); err != nil || !page.GetMore() {
			return workspaces, err
		}
	}
}

func (r *verification) reportProblems(workspace *pb.WorkspaceInfo, problems ...string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, problem := range problems {
		if len(r.problems) == maxProblemCount {
			r.omittedCount++
		} else {
			r.problems = append(r.problems, fmt.Sprintf("workspace %q: %s", workspace.GetName(), problem))
		}
	}
}

// verifyWorkspace works in rounds. If compaction drops a pack under a round, the next one looks
// for the chunks that are still unconfirmed and still needed. That set only shrinks.
func (r *verification) verifyWorkspace(ctx context.Context, workspace *pb.WorkspaceInfo) error {
	var unconfirmed chunkUses
	isReported := map[id.Pack]bool{}
	for {
		var snapshot *workspaceSnapshot
		err := r.replica.ReadState(func(view *state.View) (err error) {
			snapshot, err = readSnapshot(ctx, view, id.Workspace(workspace.GetId()), unconfirmed)
			return err
		})
		if apierror.HasCode(err, apierror.NotFound) {
			return nil // The workspace was deleted meanwhile.
		} else if err != nil {
			return err
		}
		if unconfirmed == nil {
			r.reportProblems(workspace, snapshot.manifestProblems...)
		}
		r.reportProblems(workspace, snapshot.chunkProblems...)
		unconfirmed = snapshot.packedChunks

		results, err := r.checkPacks(ctx, snapshot.packs)
		if err != nil {
			return err
		}
		hasLostPack := false
		for position, result := range results {
			hasLostPack = hasLostPack || result.isDropped
			if packID := id.Pack(snapshot.packs[position].GetId()); !isReported[packID] {
				isReported[packID] = true
				r.reportProblems(workspace, result.problems...)
			}
			for entry := 0; result.index != nil && entry < result.index.Len(); entry++ {
				delete(unconfirmed, result.index.GetRef(entry))
			}
		}
		if !hasLostPack || len(unconfirmed) == 0 {
			for ref, use := range unconfirmed {
				r.reportProblems(workspace, fmt.Sprintf("%s: chunk %s of %d bytes cannot be read", use, ref.Hash, ref.Size))
			}
			return nil
		}
	}
}
