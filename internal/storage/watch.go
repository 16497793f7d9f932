package storage

import (
	"context"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// A page of changes beyond smallChangePageLength takes up to a tenth of a second, and needs one of changePageSlots.
	smallChangePageLength = 128
	// maxChangePageWait is well below the timeout of a poll, so that no page is built for a caller that has left.
	maxChangePageWait = 2 * time.Second
)

// changeNotifier wakes the polls of a workspace when a command of this leader has changed it.
type changeNotifier struct {
	mutex sync.Mutex
	// subscriptions is by workspace ID, and has only the workspaces that are being polled.
	subscriptions map[string]*subscription
}

type subscription struct {
	changed   chan struct{}
	pollCount int
}

// subscribe returns a channel that the next notify of the workspace closes.
func (n *changeNotifier) subscribe(workspaceID []byte) (changed <-chan struct{}, unsubscribe func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.subscriptions == nil {
		n.subscriptions = map[string]*subscription{}
	}
	key := string(workspaceID)
	current := n.subscriptions[key]
	if current == nil {
		current = &subscription{changed: make(chan struct{})}
		n.subscriptions[key] = current
	}
	current.pollCount++
	return current.changed, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if current.pollCount--; current.pollCount == 0 && n.subscriptions[key] == current {
			delete(n.subscriptions, key)
		}
	}
}

// notify ignores a result that cannot have made a generation or deleted a workspace.
func (n *changeNotifier) notify(command *pb.Command, result *pb.Result) {
	if result.GetWorkspace() == nil || command.GetCommit() == nil && !result.GetWorkspace().GetDeleted() {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	key := string(result.GetWorkspace().GetId())
	if current := n.subscriptions[key]; current != nil {
		close(current.changed)
		delete(n.subscriptions, key)
	}
}

// PollChanges runs on the leader, because a follower learns of a commit only with the next entry or heartbeat.
// Applied generations are final, so only an empty answer needs a read barrier, which covers the commits of earlier leaders.
func (s *service) PollChanges(ctx context.Context, request *pb.PollChangesRequest) (*pb.PollChangesResponse, error) {
	// A lower fence index means that this node is catching up, or that an older backup was restored. A linearizable read excludes the former.
	if s.replica.getGlobal().GetFenceIndex() < request.GetFenceIndex() {
		if err := s.replica.waitForRead(ctx, 0); err != nil {
			return nil, err
		}
	}
	if err := s.checkLeader(); err != nil {
		return nil, err
	}
	changed, unsubscribe := s.changes.subscribe(request.GetWorkspaceId())
	defer unsubscribe()
	for _, minIndex := range []uint64{1, 0} {
		response, err := s.readChangePage(ctx, minIndex, request)
		if len(response.GetGenerations()) > 0 || err != nil && minIndex == 0 {
			return response, err
		}
	}
	select {
	case <-changed:
		return s.readChangePage(ctx, 1, request)
	case <-time.After(storageclient.ChangePollPeriod):
	case <-ctx.Done():
	}
	return &pb.PollChangesResponse{}, nil
}

// readChangePage builds large pages for one poll of a namespace at a time. The others get whole generations of a small page, or are busy.
func (s *service) readChangePage(ctx context.Context, minIndex uint64, request *pb.PollChangesRequest) (response *pb.PollChangesResponse, err error) {
	if err := s.replica.waitForRead(ctx, minIndex); err != nil {
		return nil, err
	}
	var name string
	isFull := len(request.GetAfterPath()) > 0 // The search for that path is not small.
	if err := s.replica.ReadState(func(view *state.View) (err error) {
		if !isFull {
			response, isFull, err = view.ReadChanges(request, smallChangePageLength)
		}
		if isFull {
			name, _ = view.GetWorkspaceName(request.GetWorkspaceId()) // ReadChanges reports a missing workspace.
		}
		return err
	}); err != nil || !isFull {
		return response, err
	}
	waitContext, cancel := context.WithTimeout(ctx, maxChangePageWait)
	defer cancel()
	release, err := s.changePageSlots.Acquire(waitContext, manifest.GetNamespace(name)+"/", 1)
	if err != nil && response != nil && !response.GetIsIncomplete() {
		return response, nil
	} else if err != nil {
		failpoint.Reach("storage.change-page-busy")
		return nil, apierror.New(apierror.Busy, "other watches are reading large generations: %w", err)
	}
	defer release()
	_ = failpoint.Inject(ctx, "storage.before-large-change-page", name) // A test only delays it.
	return scanState(ctx, s.replica, func(view *state.View) (*pb.PollChangesResponse, error) {
		response, _, err := view.ReadChanges(request, state.MaxChangePageLength)
		return response, err
	})
}
