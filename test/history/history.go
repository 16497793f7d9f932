// Package history records what clients sent to a cluster and got back, and checks
// the record against the promises P1 to P5. It shares no logic with the product.
package history

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// JournalPath is a text file that clients only append to. It is empty in generation 1.
const JournalPath = "_journal"

// Snapshot is a sorted listing whose entries are shared, so that a long history stays small.
type Snapshot []unique.Handle[tree.Entry]

// NewSnapshot drops the modification times that a merge or a put chooses.
func NewSnapshot(listing tree.Listing) Snapshot {
	snapshot := make(Snapshot, 0, len(listing))
	for _, path := range listing.ListPaths() {
		entry := listing[path]
		if hasUnknownTime(path) {
			entry.ModifiedNanos = 0
		}
		snapshot = append(snapshot, unique.Make(entry))
	}
	return snapshot
}

func (s Snapshot) toListing() tree.Listing {
	listing := make(tree.Listing, len(s))
	for _, handle := range s {
		listing[handle.Value().Path] = handle.Value()
	}
	return listing
}

// CompareSnapshots returns an error that names the first differences, or nil.
func CompareSnapshots(expected, actual Snapshot) error {
	if slices.Equal(expected, actual) {
		return nil
	}
	return tree.CompareListings(expected.toListing(), actual.toListing())
}

// Kind is the type of an Operation.
type Kind string

// The kinds of operation.
const (
	Mount Kind = "mount"
	// MountGeneration is a mount of a requested generation, which need not be the head.
	MountGeneration Kind = "mount-generation"
	Status          Kind = "status"
	Commit          Kind = "commit"
	Rebase          Kind = "rebase"
	Restore         Kind = "restore"
	// Unmount is one without --discard, which must be refused exactly if the mount has changes.
	Unmount  Kind = "unmount"
	ReadHead Kind = "read-head"
	Fork     Kind = "fork"
)

// Outcome is what a client knows about an Operation.
type Outcome string

// The outcomes.
const (
	Succeeded Outcome = "succeeded"
	Refused   Outcome = "refused"
	// NotApplied is a failure that promises that the request will never be applied.
	NotApplied Outcome = "not-applied"
	// Unknown is a request that the client could not resolve, because its executor lost the mount.
	Unknown Outcome = "unknown"
)

// Call is one request to an executor.
type Call struct {
	// Start and End are event numbers. One counter gives them, so no check depends on a clock.
	Start, End int64
	// StartTime and EndTime are offsets from the start of the history, to find the call in the nodes' logs.
	StartTime, EndTime time.Duration
	Code               client.Code `json:",omitempty"`
	Error              string      `json:",omitempty"`
}

// Operation is a request with the repeats that resolved it.
type Operation struct {
	Kind                Kind
	Workspace, Executor string
	// MountPath identifies the mount. It is empty for Restore and ReadHead.
	MountPath string `json:",omitempty"`
	Calls     []Call
	Outcome   Outcome
	// Generation is the result of a successful operation.
	Generation uint64 `json:",omitempty"`

	// Token is the message of a Commit or the request ID of a Restore.
	Token            string   `json:",omitempty"`
	IsUnion          bool     `json:",omitempty"`
	RequireUnchanged []string `json:",omitempty"`
	RequireHead      bool     `json:",omitempty"`
	SourceGeneration uint64   `json:",omitempty"`
	// Edits describes the file operations since the mount's previous operation.
	Edits []string `json:",omitempty"`
	// Content is what the mount held at the call, and JournalTail what it had appended but not saved.
	Content     Snapshot `json:"-"`
	JournalTail string   `json:",omitempty"`

	// DirectoryIDs belongs to Content, and ObservedDirectoryIDs to Observed.
	DirectoryIDs, ObservedDirectoryIDs DirectoryIDs `json:"-"`

	// Observed is what the mount showed after a Mount or Rebase, if IsObserved.
	Observed   Snapshot          `json:"-"`
	IsObserved bool              `json:",omitempty"`
	Changes    []client.Change   `json:",omitempty"`
	Conflicts  []client.Conflict `json:",omitempty"`

	File *FileCall `json:",omitempty"`
	Put  *Put      `json:",omitempty"`
}

func (o *Operation) getStart() int64 { return o.Calls[0].Start }
func (o *Operation) getEnd() int64   { return o.Calls[len(o.Calls)-1].End }

func (o *Operation) String() string {
	data, _ := json.Marshal(o) // Every field can be encoded.
	return string(data)
}

type generationKey struct {
	workspace  string
	generation uint64
}

// History is safe for concurrent use.
type History struct {
	start      time.Time
	eventCount atomic.Int64
	mutex      sync.Mutex
	initial    map[string]Snapshot
	operations []*Operation
	log        map[generationKey]client.Generation
	violations []error

	jobs         []*Job
	jobSnapshots []JobSnapshot
	transactions []*Transaction
}

// New starts a history.
func New() *History {
	return &History{start: time.Now(), initial: map[string]Snapshot{}, log: map[generationKey]client.Generation{}}
}

// GetTime returns the offset of the present.
func (h *History) GetTime() time.Duration { return time.Since(h.start) }

// CountEvent returns a number above that of every earlier event.
func (h *History) CountEvent() int64 { return h.eventCount.Add(1) }

// AddWorkspace declares the content of a workspace's generation 1.
func (h *History) AddWorkspace(workspace string, content tree.Listing) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.initial[workspace] = NewSnapshot(content)
}

// RunCall runs request and appends it to the operation's calls. No fault excuses the code internal.
func (h *History) RunCall(operation *Operation, request func() error) error {
	call := Call{Start: h.CountEvent(), StartTime: h.GetTime()}
	err := request()
	if call.End, call.EndTime = h.CountEvent(), h.GetTime(); err != nil {
		call.Code, call.Error = client.GetCode(err), err.Error()
	}
	if operation.Calls = append(operation.Calls, call); call.Code == client.ErrInternal {
		h.AddViolation("an internal error in %v", operation)
	}
	return err
}

// AddOperation records a finished operation. Those of one mount must be added in order.
func (h *History) AddOperation(operation *Operation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations = append(h.operations, operation)
}

// AddViolation records a wrong answer that a client saw by itself.
func (h *History) AddViolation(format string, arguments ...any) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.violations = append(h.violations, fmt.Errorf("at %v: %w", h.GetTime(), fmt.Errorf(format, arguments...)))
}

// AddLog records generations that a client read from the log. All readers must agree on each.
func (h *History) AddLog(workspace string, generations []client.Generation) {
	for _, generation := range generations {
		key := generationKey{workspace, generation.Generation}
		h.mutex.Lock()
		earlier, isKnown := h.log[key]
		h.log[key] = generation
		h.mutex.Unlock()
		if isKnown && (earlier.Manifest != generation.Manifest || earlier.Message != generation.Message) {
			h.AddViolation("P4: the log of %q showed %+v and then %+v", workspace, earlier, generation)
		}
	}
}

// ListOperations returns the operations in the order of their ends. The caller must not change them.
func (h *History) ListOperations() []*Operation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clip(h.operations)
}

// CountViolations returns the number of violations that clients saw by themselves.
func (h *History) CountViolations() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.violations)
}

// CountOutcomes counts operations by "kind outcome", and failed calls by "kind call code".
func (h *History) CountOutcomes() map[string]int {
	counts := map[string]int{}
	for _, operation := range h.ListOperations() {
		kind := operation.Kind
		if operation.Put != nil {
			kind = "put"
		} else if kind == Watch {
			counts["watch events"] += len(operation.File.Events)
		}
		counts[fmt.Sprintf("%s %s", kind, operation.Outcome)]++
		for _, call := range operation.Calls {
			if call.Code != "" {
				counts[fmt.Sprintf("%s call %s", kind, call.Code)]++
			}
		}
	}
	return counts
}

// WriteOperations writes one JSON object per operation, without the listings.
func (h *History) WriteOperations(output io.Writer) error {
	for _, operation := range h.ListOperations() {
		if _, err := fmt.Fprintln(output, operation); err != nil {
			return err
		}
	}
	return nil
}
