package progress

import (
	"log/slog"
	"slices"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// The phases that no transfer begins. docs/timings.md lists them all.
const (
	PhaseQueue       = "queue"
	PhaseReceive     = "receive"
	PhasePin         = "pin"
	PhaseManifest    = "manifest"
	PhaseCache       = "cache"
	PhaseMount       = "mount"
	PhaseScan        = "scan"
	PhasePersist     = "persist"
	PhaseStorage     = "storage"
	PhaseReservation = "reservation"
	PhaseMerge       = "merge"
)

// maxConflictGenerations bounds the conflicts that one call reports.
const maxConflictGenerations = 8

// report is what a call tells of itself at its end. Each instant belongs to one phase, so the durations add up to the call's.
type report struct {
	timedPhase string
	phaseStart time.Time
	durations  map[string]time.Duration
	conflicts  []*pb.Conflict
	attributes []slog.Attr
}

func (r *report) enterPhase(phase string) (previous string) {
	now := time.Now()
	r.durations[r.timedPhase] += now.Sub(r.phaseStart)
	previous, r.timedPhase, r.phaseStart = r.timedPhase, phase, now
	return previous
}

// Enter counts the time from now on for phase, and returns the phase that it ends.
func (t *Tracker) Enter(phase string) (previous string) {
	if t == nil {
		return ""
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.enterPhase(phase)
}

// GetTimings returns the milliseconds spent so far, by phase.
func (t *Tracker) GetTimings() map[string]float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.enterPhase(t.timedPhase)
	timings := make(map[string]float64, len(t.durations))
	for phase, duration := range t.durations {
		timings[phase] = ToMilliseconds(duration)
	}
	return timings
}

// ToMilliseconds keeps whole microseconds.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// AddConflicts keeps one conflict for each of the first generations that the call conflicted with, even if a merge resolves them.
func (t *Tracker) AddConflicts(conflicts []*pb.Conflict) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, conflict := range conflicts {
		isKnown := slices.ContainsFunc(t.conflicts, func(known *pb.Conflict) bool { return known.GetGeneration() == conflict.GetGeneration() })
		if !isKnown && len(t.conflicts) < maxConflictGenerations {
			t.conflicts = append(t.conflicts, conflict)
		}
	}
}

// AddUploadedBytes counts content that the call sent to storage.
func (t *Tracker) AddUploadedBytes(byteCount int64) {
	if t != nil {
		t.uploadedBytes.Add(byteCount)
	}
}

// GetUploadedBytes returns the sum of AddUploadedBytes.
func (t *Tracker) GetUploadedBytes() int64 { return t.uploadedBytes.Load() }

// SetPayloadBytes records how much of the uploaded content the call's last payload names.
func (t *Tracker) SetPayloadBytes(byteCount int64) {
	if t != nil {
		t.payloadBytes.Store(byteCount)
	}
}

// GetPayloadBytes returns the last argument of SetPayloadBytes.
func (t *Tracker) GetPayloadBytes() int64 { return t.payloadBytes.Load() }

// Describe adds attributes to the call's log line.
func (t *Tracker) Describe(attributes ...slog.Attr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.attributes = append(t.attributes, attributes...)
}

// GetReport returns what Describe and AddConflicts received.
func (t *Tracker) GetReport() ([]slog.Attr, []*pb.Conflict) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.attributes), slices.Clone(t.conflicts)
}
