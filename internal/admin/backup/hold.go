package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const holdInterval = packstore.HoldDuration / 6

// A hold is a lease from a majority of the storage nodes. It keeps them from deleting pack files, and other backups from starting.
//
// It ends here no later than on the nodes, because it is counted from before each request. Once it has expired it is
// never renewed: another backup may have run meanwhile.
type hold struct {
	backupName string
	cluster    *storageclient.Client
	getService func(*pb.Member) pbconnect.BackupServiceClient

	mutex  sync.Mutex
	expiry time.Time
	// lostMemberIDs has the members that any node reported as declared lost.
	lostMemberIDs map[uint64]bool
}

// acquire keeps the hold until release is called. The returned context ends if the hold expires.
func (h *hold) acquire(parent context.Context) (ctx context.Context, release func(), err error) {
	h.lostMemberIDs = map[uint64]bool{}
	if err := h.requestFirst(parent); err != nil {
		return nil, nil, err
	}
	startTime := time.Now()
	if err := h.requestAll(parent, false); err != nil {
		_ = h.requestAll(parent, true)
		return nil, nil, err
	}
	h.expiry = startTime.Add(packstore.HoldDuration)
	ctx, cancel := context.WithCancelCause(parent)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for {
			select {
			case <-ctx.Done():
				_ = h.requestAll(parent, true) // The hold also ends by itself.
				return
			case <-time.After(holdInterval):
				if err := h.renew(ctx); err != nil {
					cancel(err)
				}
			}
		}
	}()
	return ctx, func() { cancel(nil); <-done }, nil
}

// requestFirst asks the reachable member with the lowest ID alone, so that simultaneous backups do not split the members among them.
func (h *hold) requestFirst(ctx context.Context) error {
	members := slices.SortedFunc(slices.Values(h.cluster.GetMembership().GetMembers()), func(a, b *pb.Member) int { return cmp.Compare(a.GetId(), b.GetId()) })
	for _, member := range members {
		err := h.requestMember(ctx, member, false)
		if refusal, ok := apierror.FromConnect(err); ok {
			return refusal
		} else if err == nil {
			break
		}
	}
	return nil
}

func (h *hold) requestMember(ctx context.Context, member *pb.Member, isRelease bool) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), holdInterval)
	defer cancel()
	response, err := h.getService(member).HoldPacks(ctx, &pb.HoldPacksRequest{BackupName: h.backupName, Release: isRelease})
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, memberID := range response.GetLostMemberIds() {
		h.lostMemberIDs[memberID] = true
	}
	return err
}

// requestAll fails unless a majority of the members agrees.
func (h *hold) requestAll(ctx context.Context, isRelease bool) error {
	members := h.cluster.GetMembership().GetMembers()
	errs := make([]error, len(members))
	var requests sync.WaitGroup
	for index, member := range members {
		requests.Go(func() { errs[index] = h.requestMember(ctx, member, isRelease) })
	}
	requests.Wait()
	if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); 2*len(errs) < len(members) {
		return nil
	}
	for _, err := range errs {
		if refusal, ok := apierror.FromConnect(err); ok {
			return refusal
		}
	}
	if len(errs) == len(members) { // The members may be those of members.json, which keeps removed nodes.
		return apierror.New(apierror.Unavailable, "a backup requires a majority of the storage nodes, and none answers: %w", errs[0])
	}
	return apierror.New(apierror.Unavailable, "a backup requires a majority of the %d storage nodes, and %d do not answer: %w", len(members), len(errs), errs[0])
}

// renew fails if the hold has expired, or if another backup has it. It outlasts nodes that are unreachable for a while.
func (h *hold) renew(ctx context.Context) error {
	startTime := time.Now()
	if err := h.checkValid(); err != nil {
		return err
	}
	if err := h.requestAll(ctx, false); apierror.HasCode(err, apierror.Busy) {
		return err
	} else if err != nil || h.checkValid() != nil {
		return h.checkValid()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.expiry = startTime.Add(packstore.HoldDuration)
	return nil
}

func (h *hold) checkValid() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Now().Before(h.expiry) {
		return nil
	}
	return apierror.New(apierror.Unavailable, "the hold of backup %q was not renewed for %s; run the backup again", h.backupName, packstore.HoldDuration)
}

func (h *hold) isMemberLost(memberID uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.lostMemberIDs[memberID]
}
