package writeback

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/diskmonitor"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	reservationRenewalInterval = 500 * time.Millisecond
	reservationReleaseTimeout  = time.Second
)

var errDiskOutage = errors.New("the executor's disk does not respond")

// Reservation is a writer's advisory lock on some paths. Losing it costs another attempt, and nothing else.
type Reservation struct {
	ID id.Reservation

	writer      *Writer
	stopRenewal func()
	done        <-chan struct{}
	end         sync.Once
}

// Reserve waits in the workspace's queue, and returns the current entries of the paths. It sets the request's reservation_id.
// The reservation is renewed until ctx ends, Release is called or the disk stops responding, and for format.MaxReservationDuration at most.
func (w *Writer) Reserve(ctx context.Context, request *pb.ReserveRequest) (*Reservation, *pb.ReadEntriesResponse, error) {
	diskOutage := &w.disk.Stalled
	if request.GetKind() == pb.ReservationKind_RESERVATION_KIND_RERUN {
		// A rerun is costly to repeat, and its waiters expect a long wait.
		request.Globs, diskOutage = w.conflictGlobs.listGlobs(request.GetRead()), &w.disk.Hung
	}
	start := time.Now()
	progress.From(ctx).Enter(progress.PhaseReservation)
	defer progress.From(ctx).Enter(progress.PhaseMerge)
	for {
		if err := diskOutage.WaitFor(ctx, false); err != nil {
			return nil, nil, apierror.New(apierror.Unavailable, "the call ended while the executor's disk did not respond: %w", err)
		}
		r, response, err := w.reserveUntilOutage(ctx, request, diskOutage)
		if err == nil {
			reservationWaitSeconds.Observe(time.Since(start).Seconds())
			return r, response, nil
		} else if ctx.Err() != nil {
			return nil, nil, apierror.New(apierror.Busy, "the call ended while it waited behind other writers of the same paths: %w", err)
		} else if !errors.Is(err, errDiskOutage) {
			return nil, nil, err
		}
	}
}

// reserveUntilOutage leaves the queue with errDiskOutage once diskOutage is set. A reservation that is granted by then ends.
func (w *Writer) reserveUntilOutage(
	ctx context.Context, request *pb.ReserveRequest, diskOutage *diskmonitor.Condition,
) (*Reservation, *pb.ReadEntriesResponse, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	r := &Reservation{ID: id.New[id.Reservation](), writer: w, stopRenewal: func() { cancel(nil) }, done: ctx.Done()}
	request.ReservationId = r.ID.Bytes()
	go func() {
		if diskOutage.WaitFor(ctx, true) == nil {
			cancel(errDiskOutage)
		}
	}()
	response, err := w.callReserve(ctx, request)
	if err != nil {
		if ctx.Err() != nil {
			go r.sendRelease() // The reservation may have been granted as the call ended.
		}
		cancel(err)
		if errors.Is(context.Cause(ctx), errDiskOutage) {
			err = errDiskOutage
		}
		return nil, nil, err
	}
	w.reservations.Store(string(r.ID.Bytes()), r)
	renewal := proto.CloneOf(request)
	renewal.IsRenewal, renewal.Append = true, nil
	go r.renewUntilDone(ctx, renewal)
	return r, response, nil
}

func (r *Reservation) renewUntilDone(ctx context.Context, renewal *pb.ReserveRequest) {
	defer r.writer.reservations.Delete(string(r.ID.Bytes()))
	defer r.stopRenewal()
	ctx, cancel := context.WithTimeout(ctx, format.MaxReservationDuration) // A new leader would start that duration again.
	defer cancel()
	for ticks := time.Tick(reservationRenewalInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticks:
			_, _ = r.writer.callReserve(ctx, renewal) // A lost reservation shows as a conflict.
		}
	}
	// The leader revokes a short merge's reservation by itself, which costs the commit no attempt.
	if errors.Is(context.Cause(ctx), errDiskOutage) && renewal.GetKind() != pb.ReservationKind_RESERVATION_KIND_SHORT_MERGE {
		r.Release()
	}
}

func (w *Writer) callReserve(ctx context.Context, request *pb.ReserveRequest) (*pb.ReadEntriesResponse, error) {
	return storageclient.CallLeader(ctx, w.storage, func(ctx context.Context, client pbconnect.StorageServiceClient) (*pb.ReadEntriesResponse, error) {
		return client.Reserve(ctx, request)
	})
}

// Done is closed when the reservation is no longer renewed.
func (r *Reservation) Done() <-chan struct{} { return r.done }

func (r *Reservation) isRenewed() bool {
	select {
	case <-r.done:
		return false
	default:
		return true
	}
}

// selectReservationID returns the reservation that a commit of payload names. The leader ends it with the commit's first
// log entry, and a stage takes several to publish. So a staged commit names none, and its reservation is released afterwards.
func selectReservationID(payload *pb.Payload, reservationID []byte) []byte {
	if len(payload.GetStageId()) > 0 {
		return nil
	}
	return reservationID
}

// endReservation follows the verdict on a commit that had the reservation, which may be nil.
func (w *Writer) endReservation(reservationID []byte, wasStaged bool) {
	value, ok := w.reservations.Load(string(reservationID))
	if !ok {
		return
	}
	if r := value.(*Reservation); wasStaged {
		r.Release()
	} else {
		r.end.Do(r.stopRenewal)
	}
}

// Release lets the next writer proceed. It may be called more than once.
func (r *Reservation) Release() {
	r.end.Do(func() {
		r.stopRenewal()
		r.sendRelease()
	})
}

func (r *Reservation) sendRelease() {
	ctx, cancel := context.WithTimeout(context.Background(), reservationReleaseTimeout)
	defer cancel()
	// After a failure the reservation times out.
	_, _ = storageclient.CallLeader(ctx, r.writer.storage, func(
		ctx context.Context, client pbconnect.StorageServiceClient,
	) (*pb.ReleaseReservationResponse, error) {
		return client.ReleaseReservation(ctx, &pb.ReleaseReservationRequest{ReservationId: r.ID.Bytes()})
	})
}
