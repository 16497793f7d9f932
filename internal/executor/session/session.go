// Package session keeps an executor's lease in storage alive, and releases the
// pins, stages and recorded results that the executor no longer needs.
package session

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	retryInterval = time.Second
	submitTimeout = 10 * time.Second
	// closeDelay collects the mounts that one log entry closes, and a busy executor sends one entry each closeInterval.
	closeDelay    = 20 * time.Millisecond
	closeInterval = 200 * time.Millisecond
	// MaxCloseDelay is the time within which a connected executor releases the pin of an ended mount.
	MaxCloseDelay = closeInterval + 3*closeDelay
	// maxQueuedCloses bounds the queue. The next renewal releases the pins that did not fit.
	maxQueuedCloses = 1024
	// A session without IDs renews each maxIdleInterval, once minIdleRenewals have had nothing to release.
	// The first of those can miss a command whose outcome was unknown.
	maxIdleInterval = 10 * time.Minute
	minIdleRenewals = 2
)

// Storage is the part of the storage client that a Session uses.
type Storage interface {
	Submit(context.Context, *pb.Command) (*pb.Result, error)
	GetObservedIndex() uint64
}

// Session tracks the mount, stage and request IDs that are in use.
//
// An ID is held before any command names it, and a renewal reads the observed log index before it
// lists the held IDs. So whatever storage recorded up to that index and is not listed was released.
type Session struct {
	// MayRelease, if set, can keep a renewal from releasing anything. Set it before Run.
	MayRelease func(context.Context) bool
	// ListOpenedMounts, if set, returns mounts that storage has opened. Only those can become expired. Set it before Run.
	ListOpenedMounts func() []id.Mount

	storage Storage
	// syncState makes the state that justifies each release durable.
	syncState func() error
	closes    chan id.Mount
	renewals  chan struct{}

	mutex sync.Mutex
	// held maps each held ID to whether it is a mount that has lost its pin.
	held    map[[id.Size]byte]bool
	erasure *pb.ErasureProgress
	// leaseTTL is the one from which Run has derived its interval, or 0.
	leaseTTL time.Duration
	// idleRenewalCount counts the releasing renewals since the session last held an ID. The last had renewalIndex and renewalTime.
	idleRenewalCount        int
	holdCount, renewalIndex uint64
	renewalTime             time.Time
}

// New returns a Session. The caller holds all recovered IDs before it calls Run.
func New(storage Storage, syncState func() error) *Session {
	return &Session{
		storage: storage, syncState: syncState, held: map[[id.Size]byte]bool{},
		closes: make(chan id.Mount, maxQueuedCloses), renewals: make(chan struct{}, 1),
	}
}

// Hold keeps a pin, a stage or a recorded result alive until Release.
func (s *Session) Hold(liveID [id.Size]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.held[liveID] = false
	s.holdCount, s.idleRenewalCount = s.holdCount+1, 0
}

// Release lets the next renewal drop what Hold kept.
func (s *Session) Release(liveID [id.Size]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.held, liveID)
}

// CloseMount releases a pin in the background. No durable record may still name it.
func (s *Session) CloseMount(mountID id.Mount) {
	s.Release(mountID)
	select {
	case s.closes <- mountID:
	default:
		s.RenewSoon()
	}
}

// RenewSoon starts a renewal without waiting for the interval.
func (s *Session) RenewSoon() {
	select {
	case s.renewals <- struct{}{}:
	default:
	}
}

// ObserveLeaseTTL starts a renewal if leaseTTL is new, because storage then expects the interval that follows from it.
func (s *Session) ObserveLeaseTTL(leaseTTL time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if leaseTTL != s.leaseTTL {
		s.RenewSoon()
	}
}

// SetErasureProgress adds progress to each renewal, and starts one if it has changed. Before version 2 every replica ignores it.
func (s *Session) SetErasureProgress(progress *pb.ErasureProgress) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !proto.Equal(progress, cmp.Or(s.erasure, &pb.ErasureProgress{})) {
		s.RenewSoon()
	}
	s.erasure = progress
}

// IsExpired reports whether storage said that the pin of an opened mount no longer exists.
func (s *Session) IsExpired(mountID id.Mount) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.held[mountID]
}

// Run renews the lease and closes mounts until ctx ends.
func (s *Session) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		for s.sendCloses(ctx) {
		}
	})
	for ctx.Err() == nil {
		interval := retryInterval
		if leaseTTL, err := s.renew(ctx); err == nil && leaseTTL > 0 {
			interval = format.GetRenewalInterval(leaseTTL)
			s.mutex.Lock()
			s.leaseTTL = leaseTTL
			s.mutex.Unlock()
		} else if err != nil && ctx.Err() == nil {
			slog.Warn("cannot renew the session", "error", err)
		}
		s.waitForRenewal(ctx, interval)
	}
}

// waitForRenewal returns when the next renewal is due.
func (s *Session) waitForRenewal(ctx context.Context, interval time.Duration) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.renewals:
			return
		case <-time.After(interval/2 + rand.N(interval/2+1)): // The jitter spreads the renewals of executors that started together.
		}
		if !s.maySkipRenewal(interval) {
			return
		}
	}
}

// maySkipRenewal reports whether a renewal would change nothing but the lease. Any result, and a loss, changes the observed index.
func (s *Session) maySkipRenewal(interval time.Duration) bool {
	observedIndex := s.storage.GetObservedIndex()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.idleRenewalCount >= minIdleRenewals && observedIndex == s.renewalIndex && time.Since(s.renewalTime)+interval < min(s.leaseTTL/4, maxIdleInterval)
}

func (s *Session) renew(ctx context.Context) (leaseTTL time.Duration, err error) {
	observedIndex, renewal := s.storage.GetObservedIndex(), &pb.RenewSession{}
	if s.MayRelease == nil || s.MayRelease(ctx) {
		renewal.ObservedIndex = observedIndex
	}
	// Log indexes cannot order the renewal after an opening, because storage uses them again after a loss.
	isOpened := map[id.Mount]bool{}
	if s.ListOpenedMounts != nil {
		for _, mountID := range s.ListOpenedMounts() {
			isOpened[mountID] = true
		}
	}
	s.mutex.Lock()
	// The count stays 0 if this renewal fails.
	holdCount, idleRenewalCount := s.holdCount, s.idleRenewalCount
	renewal.Erasure, s.idleRenewalCount = s.erasure, 0
	for liveID := range s.held {
		renewal.LiveIds = append(renewal.LiveIds, liveID[:])
	}
	s.mutex.Unlock()
	if err := s.syncState(); err != nil {
		return 0, err
	}
	result, err := s.submit(ctx, &pb.Command{Operation: &pb.Command_RenewSession{RenewSession: renewal}})
	if err != nil {
		return 0, err
	}
	if observedIndex == 0 {
		s.RenewSoon() // The first renewal of a process had no index, so it released nothing.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if renewal.ObservedIndex > 0 && len(renewal.LiveIds) == 0 && s.holdCount == holdCount {
		s.idleRenewalCount, s.renewalIndex, s.renewalTime = idleRenewalCount+1, result.GetIndex(), time.Now()
	}
	for _, data := range result.GetExpiredMountIds() {
		if mountID, err := id.FromBytes[id.Mount](data); err == nil {
			if _, held := s.held[mountID]; held && isOpened[mountID] {
				s.held[mountID] = true
			}
		}
	}
	return time.Duration(result.GetLeaseTtlNs()), nil
}

// sendCloses sends the next batch of closed mounts. It returns false when ctx ends.
func (s *Session) sendCloses(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case mountID := <-s.closes:
		nextTime := time.Now().Add(closeInterval)
		time.Sleep(closeDelay)
		batch := &pb.CloseMounts{MountIds: [][]byte{mountID.Bytes()}}
		for range min(len(s.closes), maxQueuedCloses-1) {
			batch.MountIds = append(batch.MountIds, (<-s.closes).Bytes())
		}
		if _, err := s.submit(ctx, &pb.Command{Operation: &pb.Command_CloseMounts{CloseMounts: batch}}); err != nil {
			s.RenewSoon()
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Until(nextTime)):
		}
		return true
	}
}

// WaitForCloses gives other executors delay to send their queued closes, and releases every pin that this one no longer holds.
func (s *Session) WaitForCloses(ctx context.Context, delay time.Duration) error {
	time.Sleep(delay)
	return s.Renew(ctx)
}

// Renew sends one renewal, and waits for its result.
func (s *Session) Renew(ctx context.Context) error {
	leaseTTL, err := s.renew(ctx)
	if err == nil {
		s.ObserveLeaseTTL(leaseTTL)
	}
	return err
}

func (s *Session) submit(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	return s.storage.Submit(ctx, command)
}
