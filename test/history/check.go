package history

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

const (
	maxReportedCount     = 10
	linearizationTimeout = 5 * time.Minute
)

// Check returns the first violations, or nil. No operation may be running, and each
// workspace should end with a mount, which shows that no commit was lost or added.
func (h *History) Check() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	violations := slices.Clone(h.violations)
	for _, workspace := range slices.Sorted(maps.Keys(h.initial)) {
		c := &checker{
			model: model{[]generation{{}, {content: h.initial[workspace]}}}, log: map[uint64]client.Generation{},
			queues: map[string][]*Operation{}, mounts: map[string]*mountState{}, byToken: map[string]*Operation{},
		}
		for key, entry := range h.log {
			if key.workspace == workspace {
				c.log[key.generation] = entry
			}
		}
		for _, operation := range h.operations {
			if operation.Workspace == workspace {
				clone := *operation
				c.operations, c.byToken[clone.Token] = append(c.operations, &clone), &clone
			}
		}
		delete(c.byToken, "")
		c.checkWorkspace()
		violations = append(violations, c.violations...)
	}
	if len(violations) == 0 {
		return nil
	}
	return fmt.Errorf("%d violations:\n%w", len(violations), errors.Join(violations[:min(len(violations), maxReportedCount)]...))
}

// checker replays one workspace in generation order.
type checker struct {
	model
	operations []*Operation
	log        map[uint64]client.Generation
	byToken    map[string]*Operation
	// queues holds each mount's operations that have not been replayed.
	queues   map[string][]*Operation
	mounts   map[string]*mountState
	refusals []proposal
	// droppedTouches are the commits of times alone that created no generation.
	droppedTouches []proposal
	// emptyCommits are the accepted commits without a change of content that created no generation.
	emptyCommits []proposal
	violations   []error
}

func (c *checker) addViolation(operation *Operation, format string, arguments ...any) {
	c.violations = append(c.violations, fmt.Errorf("%s\n\tin %v", fmt.Sprintf(format, arguments...), operation))
}

func (c *checker) checkWorkspace() {
	creators, ok := c.findCreators()
	if !ok {
		return
	}
	c.checkLinearizability(creators)
	for _, operation := range c.operations {
		if operation.MountPath != "" {
			c.queues[operation.MountPath] = append(c.queues[operation.MountPath], operation)
		}
	}
	for _, operation := range creators {
		if !c.replayCreator(operation) {
			return
		}
	}
	for _, mountPath := range slices.Sorted(maps.Keys(c.queues)) {
		c.replayMount(mountPath, nil)
	}
	for _, refusal := range c.refusals {
		c.checkRefusal(refusal)
	}
	for _, p := range c.droppedTouches {
		c.checkDroppedTouches(p)
	}
	for _, p := range c.emptyCommits {
		c.checkEmptyCommit(p)
	}
	c.checkFileCalls()
}

// findCreators returns the operation that created each generation from 2 on. Each must have exactly one.
func (c *checker) findCreators() ([]*Operation, bool) {
	creators, lastGenerations := map[uint64]*Operation{}, map[string]uint64{}
	var newest *Operation
	for _, operation := range c.operations {
		if operation.Outcome != Succeeded || operation.Kind == Status || operation.Kind == Unmount || operation.isAboutCheckpoint() {
			continue
		}
		if operation.Kind == Restore || operation.Kind == Commit && operation.Generation > lastGenerations[operation.MountPath] {
			if other := creators[operation.Generation]; other != nil {
				c.addViolation(operation, "P4: generation %d was also returned to %v", operation.Generation, other)
				return nil, false
			}
			creators[operation.Generation] = operation
		}
		lastGenerations[operation.MountPath] = operation.Generation
		if newest == nil || operation.Generation > newest.Generation {
			newest = operation
		}
	}
	var ordered []*Operation
	for number := uint64(2); newest != nil && number <= newest.Generation; number++ {
		entry, isLogged := c.log[number]
		creator := creators[number]
		if creator == nil {
			creator = c.resolveUnknown(number, creators[number+1])
		}
		if creator == nil {
			c.addViolation(c.findByToken(entry), "P4, I5: no client was told of generation %d, whose log entry is %+v", number, entry)
			return nil, false
		}
		if isLogged && c.findByToken(entry) != creator {
			c.addViolation(creator, "P4: the log entry of generation %d is %+v", number, entry)
		}
		ordered = append(ordered, creator)
	}
	return ordered, true
}

func (c *checker) findByToken(entry client.Generation) *Operation {
	return cmp.Or(c.byToken[entry.RequestID], c.byToken[entry.Message])
}

// resolveUnknown attributes a generation to an unresolved commit: by the log, or if
// no client read that entry before it was collected, to the last one that began in time.
func (c *checker) resolveUnknown(number uint64, next *Operation) (found *Operation) {
	entry, isLogged := c.log[number]
	for _, operation := range c.operations {
		if operation.Outcome == Unknown && operation.Kind == Commit &&
			(isLogged && operation.Token == entry.Message || !isLogged && (next == nil || operation.getStart() < next.getEnd())) {
			found = operation
		}
	}
	if found != nil {
		found.Outcome, found.Generation = Succeeded, number
		found.Calls = append(slices.Clip(found.Calls), Call{End: math.MaxInt64})
	}
	return found
}

// checkLinearizability checks the head as a counter that commits increment and mounts read (P1, P2, P4).
func (c *checker) checkLinearizability(creators []*Operation) {
	var calls []porcupine.Operation
	addCall := func(operation *Operation, increment uint64) {
		calls = append(calls, porcupine.Operation{Input: increment, Output: operation.Generation, Call: operation.getStart(), Return: operation.getEnd()})
	}
	for _, operation := range creators {
		addCall(operation, 1)
	}
	for _, operation := range c.operations {
		if operation.Outcome == Succeeded && operation.readsHead() {
			addCall(operation, 0)
			// This common violation gets its own message, since Porcupine names no operation.
			if index := int(operation.Generation) - 1; index >= 0 && index < len(creators) && creators[index].getEnd() < operation.getStart() {
				c.addViolation(operation, "P2: a newer generation was acknowledged earlier to %v", creators[index])
			}
		}
	}
	counter := porcupine.Model{
		Init: func() any { return uint64(1) },
		Step: func(state, increment, output any) (bool, any) {
			next := state.(uint64) + increment.(uint64)
			return next == output.(uint64), next
		},
	}
	if result := porcupine.CheckOperationsTimeout(counter, calls, linearizationTimeout); result != porcupine.Ok {
		c.violations = append(c.violations, fmt.Errorf("P4: the linearizability check of the head of %q gave %s", c.operations[0].Workspace, result))
	}
}

// replayCreator adds the operation's generation to the model. It returns false if the replay cannot go on.
func (c *checker) replayCreator(operation *Operation) bool {
	if operation.Kind == Restore {
		if operation.SourceGeneration > c.getHead() {
			c.addViolation(operation, "P4: the restore precedes its source")
			return false
		}
		source := c.generations[operation.SourceGeneration]
		c.addGeneration(operation, source.content.toListing(), slices.Clip(source.journal))
		return true
	}
	if !c.replayMount(operation.MountPath, operation) {
		return false
	}
	mount := c.mounts[operation.MountPath]
	p := mount.buildProposal(operation)
	if len(p.delta) == 0 && len(c.listSavedTouches(p, c.getHead())) == 0 {
		c.addViolation(operation, "a commit without changes created a generation")
	}
	if _, isValid := p.listRequiredPaths(); !isValid {
		c.addViolation(operation, "P3: a precondition that leaves the mount was accepted")
	}
	if reason := c.findConflict(p, c.getHead()); reason != "" {
		c.addViolation(operation, "P3: missed conflict: after base %d, %q", mount.generation, reason)
	}
	for changedPath := range p.delta {
		if changedPath != JournalPath || !c.isJournalMerged(p) {
			mount.bases[changedPath] = operation.Generation
		}
	}
	mount.save(p)
	content, journal := c.applyProposal(p, c.getHead())
	sharedDirectories := c.listSharedDirectories(p, c.getHead())
	c.addGeneration(operation, content, journal)
	c.generations[c.getHead()].replaced, c.generations[c.getHead()].sharedDirectories = p.replaced, sharedDirectories
	mount.saveDirectories(p, operation.Generation)
	return true
}

// replayMount replays the mount's operations that precede until, or all if it is nil. None of them creates a generation.
func (c *checker) replayMount(mountPath string, until *Operation) bool {
	for len(c.queues[mountPath]) > 0 {
		operation := c.queues[mountPath][0]
		c.queues[mountPath] = c.queues[mountPath][1:]
		if operation.Put != nil && !c.preparePut(operation) {
			return false
		}
		switch mount := c.mounts[mountPath]; {
		case operation == until:
			return true
		case operation.isAboutCheckpoint():
			c.checkCheckpointCall(mount, operation)
		case operation.Kind == Unmount:
			if p := mount.buildProposal(operation); (operation.Outcome == Refused) != (len(p.delta) > 0) {
				c.addViolation(operation, "I6: the mount had %d unsaved changes", len(p.delta))
			}
		case operation.Outcome == Refused:
			c.refusals = append(c.refusals, mount.buildProposal(operation))
		case operation.Kind == Commit && operation.Calls[len(operation.Calls)-1].Code == client.ErrInvalidArgument:
			if _, isValid := mount.buildProposal(operation).listRequiredPaths(); isValid {
				c.addViolation(operation, "a commit with valid preconditions was refused as invalid")
			}
		case operation.Outcome != Succeeded:
		case operation.Generation < 1 || operation.Generation > c.getHead():
			c.addViolation(operation, "P4: generation %d does not precede the mount's later commit", operation.Generation)
			return false
		case operation.Kind == Status:
			c.checkStatus(mount.buildProposal(operation))
		case operation.Kind == Commit:
			p := mount.buildProposal(operation)
			if len(p.delta) > 0 || operation.Generation != mount.lastGeneration {
				c.addViolation(operation, "P1: a commit of %d changes after generation %d created no generation", len(p.delta), mount.lastGeneration)
				continue
			}
			if c.emptyCommits = append(c.emptyCommits, p); len(p.touches) > 0 {
				c.droppedTouches = append(c.droppedTouches, p)
				mount.save(p)
			}
		default:
			c.replaySnapshot(mount, operation)
		}
	}
	return true
}

// replaySnapshot checks what a Mount or Rebase showed, and resets the mount's state.
func (c *checker) replaySnapshot(mount *mountState, operation *Operation) {
	base := c.generations[operation.Generation].content
	expected := base
	var replaced map[string]uint64
	var localTimes tree.Listing
	var maxHiddenNanos int64
	if operation.Kind == Rebase {
		p := mount.buildProposal(operation)
		if reason := c.findConflict(p, operation.Generation); reason != "" {
			c.addViolation(operation, "P3: missed conflict in a rebase: after base %d, %q", mount.generation, reason)
		}
		content, _ := c.applyProposal(p, operation.Generation)
		localTimes, maxHiddenNanos = c.adoptRebaseTimes(p, content, mount)
		saved := base.toListing()
		maps.Copy(saved, localTimes)
		base = NewSnapshot(saved)
		expected, replaced = NewSnapshot(content), p.replaced
	}
	if err := CompareSnapshots(expected, operation.Observed); operation.IsObserved && err != nil {
		c.addViolation(operation, "P2: %v\n\tafter %v", err, c.generations[operation.Generation].operation)
	}
	mount = &mountState{
		generation: operation.Generation, saved: base, bases: map[string]uint64{}, lastGeneration: operation.Generation,
		localTimes: localTimes, maxHiddenNanos: maxHiddenNanos,
	}
	mount.resetDirectories(operation, base.toListing(), replaced)
	c.mounts[operation.MountPath] = mount
}

func (c *checker) checkStatus(p proposal) {
	if expected := describeChanges(p.delta, p.touches); !slices.Equal(expected, p.Changes) {
		c.addViolation(p.Operation, "status lists %q, expected %q", p.Changes, expected)
	} else if p.Generation != p.mountGeneration {
		c.addViolation(p.Operation, "status has generation %d, expected %d", p.Generation, p.mountGeneration)
	}
}

// findLatestHead returns the newest generation that storage could have had when it judged p.
func (c *checker) findLatestHead(p proposal) uint64 {
	latest := p.mountGeneration
	for latest < c.getHead() && c.generations[latest+1].operation.getStart() < p.getEnd() {
		latest++
	}
	return latest
}

// checkEmptyCommit requires that no commit which was acknowledged before p has broken one of its preconditions.
// It judges only a mount's first call of commit, because a later one may repeat a call whose result was not acknowledged.
func (c *checker) checkEmptyCommit(p proposal) {
	if !p.RequireHead && len(p.RequireUnchanged) == 0 || len(p.Calls) > 1 || slices.ContainsFunc(c.operations, func(other *Operation) bool {
		return other.Kind == Commit && other.MountPath == p.MountPath && other.getStart() < p.getStart()
	}) {
		return
	}
	head := p.mountGeneration
	for head < c.getHead() && c.generations[head+1].operation.getEnd() < p.getStart() {
		head++
	}
	// A link on the way to a required path conflicts only while the head has it.
	if c.conflictsWithEveryHead(p, head) {
		c.addViolation(p.Operation, "P3: missed conflict of a commit without changes: after base %d, %q", p.mountGeneration, c.compareHistory(p, head))
	}
}

// conflictsWithEveryHead considers the generations from firstHead to the newest that storage could have had.
func (c *checker) conflictsWithEveryHead(p proposal, firstHead uint64) bool {
	for head := max(firstHead, c.findLatestHead(p)); head >= firstHead; head-- {
		if c.compareHistory(p, head) == "" {
			return false
		}
	}
	return true
}

// checkRefusal requires a head, among those that storage could have had, at which the rules refuse the proposal.
func (c *checker) checkRefusal(p proposal) {
	if len(p.delta) == 0 && !p.RequireHead && len(p.RequireUnchanged) == 0 {
		c.addViolation(p.Operation, "P3: false conflict without a change of content or a precondition")
	}
	latest := c.findLatestHead(p)
	head := latest
	for head > p.mountGeneration && c.findConflict(p, head) == "" {
		head--
	}
	if head == p.mountGeneration && c.conflictsOnlyOnLostContent(p, latest) {
		return
	}
	if head == p.mountGeneration && !p.conflictsOnlyOnMoveTargets() || len(p.Conflicts) == 0 {
		c.addViolation(p.Operation, "P3: false conflict: %d changes on base %d can be merged onto every head up to %d", len(p.delta), p.mountGeneration, latest)
		return
	}
	for _, conflict := range p.Conflicts {
		isRelated := func(changedPath string) bool {
			return isWithin(changedPath, conflict.Path) || isWithin(conflict.Path, changedPath)
		}
		if conflict.Generation <= p.mountGeneration || conflict.Generation > latest ||
			conflict.Path != "" && !slices.ContainsFunc(c.generations[conflict.Generation].listWrittenPaths(), isRelated) {
			c.addViolation(p.Operation, "P3: the conflict %+v names no change in generations %d to %d", conflict, p.mountGeneration+1, latest)
		}
	}
}
