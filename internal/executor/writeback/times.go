package writeback

import (
	"context"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	reasonTimeYielded      = "modification time, of a path that another commit changed"
	reasonTimePrecondition = "modification time, of a commit whose precondition failed"
	reasonTimeReadOnly     = "modification time, in a read-only mount"
	reasonTimeVersion      = "modification time, which is saved once every storage node is upgraded"
	reasonStaleRegenerable = "regenerable, and another commit changed the workspace after it was mounted"
	reasonStaleOutput      = "modification time, of a build output whose input another commit changed"
)

// A timePlan is what a commit adds to its changes of content: the times to save, and the role of each path.
// Storage decides from those what is stale (see package state), so the plan holds for every attempt, merged or not.
// The zero value adds nothing.
type timePlan struct {
	// roles has the role of each changed path, except the most common one, roleSource.
	roles map[string]pb.ChangeRole
	// added is sorted by path. Its paths are not among the commit's changes.
	added []write
	// touches are the files whose time alone the run changed.
	touches []manifest.Entry
	// rankedTimes holds the distinct times of the files whose order storage keeps, ascending. Those are the changed sources,
	// and with ranksOutputs also the targets of Makefiles and the touched files.
	rankedTimes  []int64
	ranksOutputs bool
	outputInputs [][]byte
	// removedOutputs is pb.Commit.RemovedOutputs.
	removedOutputs [][]byte
	// isBackdated has the outputs that are saved without a changed input.
	isBackdated map[string]bool
}

// findTouches returns the files and symbolic links whose time alone differs from what the mount last saved.
// It leaves out Git directories and the auxiliary files of other stores, whose times change when they are only read.
func (l *CommitState) findTouches(ctx context.Context, capture *snapshot.Capture) (touches []manifest.Entry) {
	stores := newClassifier(ctx, l.rules, capture, capture.Tree) // After a failed read it takes a file for data, which only saves a time.
	for before, after := range manifest.Diff(l.savedTree, capture.Tree) {
		isTouched := after.Kind != manifest.Directory && before.HasSameContent(after) && isSelected(capture, after.Path)
		if isTouched && !isInGitDirectory(after.Path) && !stores.IsPostgresData(after.Path) && stores.FindRole(after.Path).Role == pathrules.Data {
			touches = append(touches, after)
		}
	}
	return touches
}

// AddTouches returns changes, which is in path order, with the files whose time alone has changed.
func (l *CommitState) AddTouches(ctx context.Context, changes []*pb.PathChange, capture *snapshot.Capture) []*pb.PathChange {
	for _, entry := range l.findTouches(ctx, capture) {
		changes = append(changes, &pb.PathChange{Path: []byte(entry.Path), Kind: manifest.TouchedKind})
	}
	slices.SortStableFunc(changes, func(a, b *pb.PathChange) int { return slices.Compare(a.GetPath(), b.GetPath()) })
	// A reverted replay can also be a touch.
	return slices.CompactFunc(changes, func(a, b *pb.PathChange) bool { return slices.Equal(a.GetPath(), b.GetPath()) })
}

func (c *commit) skipTouches(touches []manifest.Entry, reason string) {
	for _, entry := range touches {
		c.skipped = append(c.skipped, &pb.SkippedPath{Path: []byte(entry.Path), Reason: reason})
	}
}

// planTimes fills c.times from the complete list of changes.
func (c *commit) planTimes(ctx context.Context) (err error) {
	if err := c.retainMoves(ctx); err != nil {
		return err
	}
	var omittedMoves map[string]string
	if c.isRequiredOutput, omittedMoves, err = c.findRequiredOutputs(ctx, c.capture, c.changes); err != nil {
		return err
	}
	touches := c.findTouches(ctx, c.capture)
	switch {
	case len(touches) == 0 && len(c.changes) == 0:
		return nil
	case c.record.GetReadOnly():
		c.skipTouches(touches, reasonTimeReadOnly)
		return nil
	}
	// A restarted executor may not have seen the active version yet.
	if err := c.storage.RequireVersion(ctx, format.StateVersion2, "saving modification times"); err != nil {
		c.skipTouches(touches, reasonTimeVersion)
		return ctx.Err()
	}
	classifier := c.newBuildClassifier(c.capture.Tree, c.capture.ReadChunk)
	c.times = timePlan{roles: map[string]pb.ChangeRole{}, touches: touches}
	hasOutputs := c.classifyChanges(ctx, classifier)
	for _, entry := range touches {
		role := classifier.classifyFile(ctx, entry, false)
		hasOutputs = hasOutputs || isOutputRole(role)
		c.addTimeWrite(entry, role)
	}
	if hasOutputs {
		if err := c.backdateUnsavedBuilds(ctx, classifier.inputs); err != nil {
			return err
		}
		c.addLocalTimes()
		c.times.removedOutputs = c.listRemovedOutputs(omittedMoves)
	}
	c.rankTimes()
	c.addDirectoryTimes()
	c.addOmittedDeletions()
	slices.SortFunc(c.times.added, func(a, b write) int { return strings.Compare(a.entry.Path, b.entry.Path) })
	c.times.outputInputs = classifier.listInputs()
	return classifier.err
}

// classifyChanges gives each change its role. Storage omits all regenerable changes or none, so the rest must be a valid delta:
// a directory that another change needs is not regenerable. Nor are the changes of a run that only removes regenerable files.
func (c *commit) classifyChanges(ctx context.Context, classifier *buildClassifier) (hasOutputs bool) {
	isRebuilt, isNeeded, isSavedFile := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for change := range c.changes.all() {
		if !change.after.Exists() {
			continue
		}
		role := roleNone
		if change.after.Kind != manifest.Directory {
			// The caller of a put has no other copy, and a file that commit --path names may be the target of an unselected move.
			isRequired := change.group != nil || c.isRequiredOutput[change.after.Path] || c.isTransient || c.isNamedOutput(classifier, change.after)
			role = classifier.classifyFile(ctx, change.after, isRequired)
		} else if change.group == nil && classifier.findRegenerableRoot(change.after) != "" && !c.isNamedOutput(classifier, change.after) {
			role = roleRegenerable
		}
		if hasOutputs = hasOutputs || isOutputRole(role); role != roleSource {
			c.times.roles[change.after.Path] = role
		}
		if root := classifier.findRegenerableRoot(change.after); role == roleRegenerable {
			isRebuilt[root] = true
		} else if root != "" {
			isSavedFile[change.after.Path] = change.after.Kind != manifest.Directory
			for ancestor := range manifest.Ancestors(change.after.Path) {
				isNeeded[ancestor] = true
			}
		}
	}
	for directory := range isNeeded {
		c.times.roles[directory] = roleNone
	}
	for change := range c.changes.all() {
		if len(isRebuilt) == 0 || change.after.Exists() || change.group != nil || isBelowAny(change.after.Path, isSavedFile) {
			continue
		}
		if isRebuilt[classifier.findRegenerableRoot(change.before)] && !c.isNamedOutput(classifier, change.before) {
			c.times.roles[change.after.Path] = roleRegenerable
		}
	}
	return hasOutputs
}

// isNamedOutput reports whether the commit selects a regenerable entry by a path that is regenerable itself.
func (c *commit) isNamedOutput(classifier *buildClassifier, entry manifest.Entry) bool {
	if c.capture.Selection == nil {
		return false
	}
	parent, _ := manifest.SplitPath(classifier.findRegenerableRoot(entry))
	return !c.capture.Selection.Contains(parent)
}

// rankTimes lets storage advance the commit's sources without making its own outputs stale.
func (c *commit) rankTimes() {
	p := &c.times
	var otherTimes []int64
	for change := range c.changes.all() {
		if role := p.getRole(change.after); isSourceRole(role) {
			p.rankedTimes = append(p.rankedTimes, change.after.ModifiedNanos)
		} else if role == roleOutput {
			otherTimes, p.ranksOutputs = append(otherTimes, change.after.ModifiedNanos), true
		}
	}
	for _, w := range p.added {
		otherTimes, p.ranksOutputs = append(otherTimes, w.entry.ModifiedNanos), p.ranksOutputs || w.role == roleOutput
	}
	if p.ranksOutputs = p.ranksOutputs && len(p.rankedTimes) > 0; p.ranksOutputs {
		p.rankedTimes = append(p.rankedTimes, otherTimes...)
	}
	slices.Sort(p.rankedTimes)
	p.rankedTimes = slices.Compact(p.rankedTimes)
	for index, w := range p.added {
		if p.ranksOutputs && w.role != roleRegenerable {
			p.added[index].timeRank = p.getRank(w.entry)
		}
	}
}

func (p *timePlan) getRank(entry manifest.Entry) uint32 {
	index, _ := slices.BinarySearch(p.rankedTimes, entry.ModifiedNanos)
	return uint32(index + 1)
}

func (p *timePlan) getRole(entry manifest.Entry) pb.ChangeRole {
	if role, ok := p.roles[entry.Path]; ok || p.roles == nil || !entry.Exists() || entry.Kind == manifest.Directory {
		return role
	}
	return roleSource
}

func (c *commit) addTimeWrite(entry manifest.Entry, role pb.ChangeRole) {
	c.times.added = append(c.times.added, write{entry: entry, baseGeneration: c.getBaseGeneration(entry.Path), replaced: entry, isTimeOnly: true, role: role})
}

// addLocalTimes saves the times that a rebase gave to sources. Without them, outputs from before the rebase would pass as current.
func (c *commit) addLocalTimes() {
	for path, saved := range c.saved {
		if entry := c.savedTree.Get(path); saved.hasLocalTime && entry.Equal(c.capture.Tree.Get(path)) {
			c.addTimeWrite(entry, roleNone)
		}
	}
}

// addDirectoryTimes saves the time of each unchanged directory that gains or loses an entry.
func (c *commit) addDirectoryTimes() {
	roles := map[string]pb.ChangeRole{}
	for change := range c.changes.all() {
		parent, _ := manifest.SplitPath(change.after.Path)
		if change.before.Kind == change.after.Kind {
			continue
		}
		if c.times.getRole(change.after) != roleRegenerable {
			roles[parent] = roleNone
		} else if _, ok := roles[parent]; !ok {
			roles[parent] = roleRegenerable
		}
	}
	for path, role := range roles {
		if _, isChanged := c.changes.find(path); !isChanged && c.capture.Tree.Get(path).Kind == manifest.Directory {
			c.addTimeWrite(c.capture.Tree.Get(path), role)
		}
	}
}

// addOmittedDeletions repeats the deletions that storage omitted from an earlier commit, once their directory is removed.
func (c *commit) addOmittedDeletions() {
	isRemoved := map[string]bool{}
	for change := range c.changes.all() {
		// Storage may still have a directory where it omitted the mount's change.
		mayBeDirectory := change.before.Kind == manifest.Directory || c.saved[change.after.Path].diverged
		isRemoval := mayBeDirectory && change.after.Kind != manifest.Directory
		if isRemoval && c.times.getRole(change.after) != roleRegenerable && !c.isGitChange(change) {
			isRemoved[change.after.Path] = true
		}
	}
	if len(isRemoved) == 0 {
		return
	}
	for path, saved := range c.saved {
		if !saved.diverged || c.savedTree.Get(path).Exists() {
			continue
		}
		for ancestor := range manifest.Ancestors(path) {
			if isRemoved[ancestor] {
				c.times.added = append(c.times.added, write{entry: manifest.Entry{Path: path}, baseGeneration: c.getBaseGeneration(path)})
				break
			}
		}
	}
}

// findNewestWrite returns the newest time of the files that the mount has written, saved or not.
func (l *CommitState) findNewestWrite(capture *snapshot.Capture) (newestNanos int64, found bool) {
	newestNanos = math.MinInt64
	for _, after := range manifest.Diff(l.base.Tree(), capture.Tree) {
		if after.Exists() && after.Kind != manifest.Directory {
			newestNanos, found = max(newestNanos, after.ModifiedNanos), true
		}
	}
	return newestNanos, found
}

// addTimes returns the proposal with the plan applied.
func (c *commit) addTimes(p *proposal) (*proposal, error) {
	if c.times.roles == nil {
		return p, nil
	}
	touched, err := c.listSavedTimes()
	extended := *p
	extended.writes = convertAll(c.addTimeWrites(p.writes), c.times.backdateWrite)
	extended.savedPaths = func(yield func(*pb.SavedPath) bool) {
		for saved := range p.savedPaths {
			path := saved.GetEntry().GetPath()
			if role := c.times.roles[string(path)]; isOutputRole(role) && !saved.GetDiverged() {
				saved.Role, saved.BaseGeneration = role, uint64(c.saved[string(path)].baseGeneration)
			}
			if !yield(saved) {
				return
			}
		}
		slices.Values(touched)(yield)
	}
	return &extended, err
}

// listSavedTimes returns the saved paths of the files whose time alone is sent. They keep the rest of their state.
func (c *commit) listSavedTimes() (messages []*pb.SavedPath, err error) {
	for _, w := range c.times.added {
		if !w.isTimeOnly || w.entry.Kind == manifest.Directory {
			continue
		}
		saved := c.saved[w.entry.Path]
		message := &pb.SavedPath{Entry: w.entry.ToProto(), BaseGeneration: uint64(saved.baseGeneration), Diverged: saved.diverged, IsTimeOnly: true, Role: w.role}
		message.CommitGeneration = saved.commitGeneration
		if message.ChangeSetId, message.ResumedDigest = []byte(saved.changeSetID), []byte(saved.resumedDigest); w.entry.Kind == manifest.File {
			message.DirectoryId = uint64(c.capture.FindFileOrigin(w.entry.Path).ID)
		}
		if saved.diverged {
			if message.Content, err = c.store.GetContent(c.mountID, w.entry.Path); err != nil {
				return nil, err
			}
		}
		messages = append(messages, message)
	}
	return messages, nil
}

// addTimeWrites merges the plan's writes into writes, which is in path order.
func (c *commit) addTimeWrites(writes iter.Seq[write]) iter.Seq[write] {
	getNewestWrite := sync.OnceValues(func() (int64, bool) { return c.findNewestWrite(c.capture) })
	return func(yield func(write) bool) {
		added := c.times.added
		for w := range writes {
			for ; len(added) > 0 && added[0].entry.Path <= w.entry.Path; added = added[1:] {
				if added[0].entry.Path != w.entry.Path && !yield(added[0]) {
					return
				}
			}
			if w.role = c.times.getRole(w.entry); isSourceRole(w.role) {
				w = c.orderSource(w, getNewestWrite)
			} else if w.role == roleOutput && c.times.ranksOutputs {
				w.timeRank = c.times.getRank(w.entry)
			}
			if !yield(w) {
				return
			}
		}
		slices.Values(added)(yield)
	}
}

// orderSource makes a merged source newer than all that the mount wrote, and keeps bytecode from matching a changed module.
func (c *commit) orderSource(w write, getNewestWrite func() (int64, bool)) write {
	own, _ := c.changes.find(w.entry.Path)
	directory, _ := manifest.SplitPath(w.entry.Path)
	isMerged := !slices.Equal(w.entry.Chunks, own.after.Chunks)
	if isMerged {
		newestNanos, _ := getNewestWrite()
		w.entry.ModifiedNanos = manifest.AdvanceTime(w.entry.ModifiedNanos, newestNanos, 0)
	}
	w.timeRank = c.times.getRank(w.entry)
	if w.role == rolePythonSource && own.before.Exists() && c.savedTree.Get(manifest.JoinPath(directory, "__pycache__")).Exists() {
		w.entry.ModifiedNanos = manifest.AdvanceSecond(w.entry.ModifiedNanos, own.before.ModifiedNanos)
	}
	if w.role == rolePythonSource && isMerged {
		w.entry.ModifiedNanos = manifest.AdvanceSecond(w.entry.ModifiedNanos, own.after.ModifiedNanos)
	}
	return w
}

// commitTimes ends a commit without changes of content. A failed precondition drops its times, and is no conflict.
func (c *commit) commitTimes(ctx context.Context) (*pb.CommitResponse, error) {
	response, err := c.attempt(ctx, c.newVerbatimProposal(), c.request.GetReservationId())
	if apierror.HasCode(err, apierror.Conflict) {
		c.skipTouches(c.times.touches, reasonTimePrecondition)
		savedPaths, err := c.listSavedTimes() // They count as saved, so that no later commit sends them without the precondition.
		if err == nil {
			err = c.update(mountstore.Update{State: c.state, SavedPaths: savedPaths}, mountstore.Synced)
		}
		if err != nil {
			return nil, err
		}
		return c.finishUnchanged(ctx, c.newVerbatimProposal())
	}
	return response, err
}

// applyResult updates the saved paths of an accepted commit, and adds what storage omitted to the response.
// A path's base advances only if storage took its content verbatim.
func applyResult(savedPaths []*pb.SavedPath, result *pb.Result, response *pb.CommitResponse) []*pb.SavedPath {
	omissions := result.GetOmissions()
	for _, saved := range savedPaths {
		isOmitted := saved.GetRole() == roleRegenerable && omissions.GetOmitsRegenerable()
		if isOmitted {
			response.Skipped = append(response.Skipped, &pb.SkippedPath{Path: saved.GetEntry().GetPath(), Reason: reasonStaleRegenerable})
		} else if saved.GetRole() == roleOutput && omissions.GetBackdatesOutputs() {
			response.Skipped = append(response.Skipped, &pb.SkippedPath{Path: saved.GetEntry().GetPath(), Reason: reasonStaleOutput})
		}
		if !saved.GetIsTimeOnly() && !omissions.GetIsComplete() {
			saved.CommitGeneration = result.GetGeneration().GetGeneration()
		}
		switch {
		case saved.GetIsTimeOnly(), saved.GetDiverged():
		case isOmitted:
			saved.Diverged = true
		case !omissions.GetIsComplete():
			saved.BaseGeneration = result.GetGeneration().GetGeneration()
		}
	}
	return savedPaths
}

func listYieldedTimes(result *pb.Result) (skipped []*pb.SkippedPath) {
	for _, path := range result.GetOmissions().GetTimePaths() {
		skipped = append(skipped, &pb.SkippedPath{Path: path, Reason: reasonTimeYielded})
	}
	return skipped
}
