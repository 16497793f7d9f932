package writeback

import (
	"context"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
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

// Reservation is a writer's advisory lock on some paths. Losing it costs another attempt, and nothing else.
type Reservation struct {
	ID id.Reservation

	writer      *Writer
	stopRenewal func()
	done        <-chan struct{}
	end         sync.Once
}

// Reserve waits in the workspace's queue, and returns the current entries of the paths.
// It sets the request's reservation_id. The reservation is renewed until ctx ends or Release is called, and for format.MaxReservationDuration at most.
func (w *Writer) Reserve(ctx context.Context, request *pb.ReserveRequest) (*Reservation, *pb.ReadEntriesResponse, error) {
	r := &Reservation{ID: id.New[id.Reservation](), writer: w}
	request.ReservationId = r.ID.Bytes()
	if request.GetKind() == pb.ReservationKind_RESERVATION_KIND_RERUN {
		request.Globs = w.conflictGlobs.listGlobs(request.GetRead())
	}
	start := time.Now()
	progress.From(ctx).Enter(progress.PhaseReservation)
	response, err := w.callReserve(ctx, request)
	if progress.From(ctx).Enter(progress.PhaseMerge); err != nil {
		if ctx.Err() != nil {
			go r.sendRelease() // The reservation may have been granted as the call ended.
			err = apierror.New(apierror.Busy, "the call ended while it waited behind other writers of the same paths: %w", err)
		}
		return nil, nil, err
	}
	reservationWaitSeconds.Observe(time.Since(start).Seconds())
	ctx, r.stopRenewal = context.WithTimeout(ctx, format.MaxReservationDuration) // A new leader would start that duration again.
	r.done = ctx.Done()
	w.reservations.Store(string(r.ID.Bytes()), r)
	request.IsRenewal = true
	go func() {
		defer w.reservations.Delete(string(r.ID.Bytes()))
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(reservationRenewalInterval):
				_, _ = w.callReserve(ctx, request) // A lost reservation shows as a conflict.
			}
		}
	}()
	return r, response, nil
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
