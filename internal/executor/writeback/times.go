package writeback

import (
	"context"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	reasonTimeYielded      = "modification time, of a path that another commit changed"
	reasonUnlistedTimes    = "modification times, of any further paths that another commit changed"
	reasonTimePrecondition = "modification time, of a commit whose precondition failed"
	reasonTimeReadOnly     = "modification time, in a read-only mount"
	reasonStaleRegenerable = "regenerable, and another commit changed the workspace after it was mounted"
	reasonStaleOutput      = "modification time, of a build output whose input another commit changed"
)

// A timePlan is what a commit adds to its changes of content: the times to save, and the role of each path.
// Storage decides from those what is stale (see package state), so the plan holds for every attempt, merged or not.
// The zero value adds nothing.
type timePlan struct {
	// roles has the role of each changed path, except the most common one, changeset.RoleSource.
	roles map[string]pb.ChangeRole
	// added is sorted by path. Its paths are not among the commit's changes.
	added []upload.Write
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
		isTouched := after.Kind != manifest.Directory && before.HasSameContent(after) && changeset.IsSelected(capture, after.Path)
		if isTouched && !changeset.IsInGitDirectory(after.Path) && !stores.IsPostgresData(after.Path) && stores.FindRole(after.Path).Role == pathrules.Data {
			touches = append(touches, after)
		}
	}
	return touches
}

// AddTouches returns changes, which is in path order, with the files whose time alone has changed.
func AddTouches(changes []*pb.PathChange, touches []manifest.Entry) []*pb.PathChange {
	for _, entry := range touches {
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
func (c *commit) planTimes(ctx context.Context) error {
	touches := c.findSavedTouches(ctx, c.capture, c.private)
	switch {
	case len(touches) == 0 && len(c.changes) == 0:
		return nil
	case c.record.GetReadOnly():
		c.skipTouches(touches, reasonTimeReadOnly)
		return nil
	}
	classifier := changeset.NewBuildClassifier(c.outputs.IsOutput, c.capture.Tree, c.capture.ReadChunk)
	c.times = timePlan{roles: map[string]pb.ChangeRole{}, touches: touches}
	hasOutputs := c.classifyChanges(ctx, classifier)
	for _, entry := range touches {
		role := classifier.ClassifyFile(ctx, entry, false)
		hasOutputs = hasOutputs || changeset.IsOutputRole(role)
		c.addTimeWrite(entry, role)
	}
	if hasOutputs {
		if err := c.backdateUnsavedBuilds(ctx, classifier.Inputs); err != nil {
			return err
		}
		c.addLocalTimes()
		c.times.removedOutputs = c.listRemovedOutputs()
	}
	c.advanceSkippedSources()
	c.rankTimes()
	c.addDirectoryTimes()
	slices.SortFunc(c.times.added, func(a, b upload.Write) int { return strings.Compare(a.Entry.Path, b.Entry.Path) })
	c.times.outputInputs = classifier.ListInputs()
	return classifier.Err
}

// classifyChanges gives each change its role. Storage omits all optional changes or none.
func (c *commit) classifyChanges(ctx context.Context, classifier *changeset.BuildClassifier) (hasOutputs bool) {
	for change := range c.changes.All() {
		path := change.After.Path
		if c.optional.Contains(path) {
			c.times.roles[path], hasOutputs = changeset.RoleRegenerable, true
		} else if change.After.Exists() && change.After.Kind != manifest.Directory {
			role := classifier.ClassifyFile(ctx, change.After, true)
			if hasOutputs = hasOutputs || changeset.IsOutputRole(role); role != changeset.RoleSource {
				c.times.roles[path] = role
			}
		}
	}
	return hasOutputs
}

// rankTimes lets storage advance the commit's sources without making its own outputs stale.
func (c *commit) rankTimes() {
	p := &c.times
	var otherTimes []int64
	for change := range c.changes.All() {
		if role := p.getRole(change.After); changeset.IsSourceRole(role) {
			p.rankedTimes = append(p.rankedTimes, change.After.ModifiedNanos)
		} else if role == changeset.RoleOutput {
			otherTimes, p.ranksOutputs = append(otherTimes, change.After.ModifiedNanos), true
		}
	}
	for _, w := range p.added {
		otherTimes, p.ranksOutputs = append(otherTimes, w.Entry.ModifiedNanos), p.ranksOutputs || w.Role == changeset.RoleOutput
	}
	if p.ranksOutputs = p.ranksOutputs && len(p.rankedTimes) > 0; p.ranksOutputs {
		p.rankedTimes = append(p.rankedTimes, otherTimes...)
	}
	slices.Sort(p.rankedTimes)
	p.rankedTimes = slices.Compact(p.rankedTimes)
	for index, w := range p.added {
		if p.ranksOutputs && w.Role != changeset.RoleRegenerable {
			p.added[index].TimeRank = p.getRank(w.Entry)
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
	return changeset.RoleSource
}

func (c *commit) addTimeWrite(entry manifest.Entry, role pb.ChangeRole) {
	c.times.added = append(c.times.added, upload.Write{
		Entry: entry, BaseGeneration: c.getBaseGeneration(entry.Path), Replaced: entry, IsTimeOnly: true, Role: role,
	})
}

// addLocalTimes saves the times that a rebase gave to sources. Without them, outputs from before the rebase would pass as current.
func (c *commit) addLocalTimes() {
	for path, saved := range c.saved {
		if entry := c.savedTree.Get(path); saved.hasLocalTime && entry.Equal(c.capture.Tree.Get(path)) {
			c.addTimeWrite(entry, changeset.RoleNone)
		}
	}
}

// addDirectoryTimes saves the time of each unchanged directory that gains or loses an entry.
func (c *commit) addDirectoryTimes() {
	roles := map[string]pb.ChangeRole{}
	for change := range c.changes.All() {
		parent, _ := manifest.SplitPath(change.After.Path)
		if change.Before.Kind == change.After.Kind {
			continue
		}
		if c.times.getRole(change.After) != changeset.RoleRegenerable {
			roles[parent] = changeset.RoleNone
		} else if _, ok := roles[parent]; !ok {
			roles[parent] = changeset.RoleRegenerable
		}
	}
	for path, role := range roles {
		if _, isChanged := c.changes.Find(path); !isChanged && c.capture.Tree.Get(path).Kind == manifest.Directory {
			c.addTimeWrite(c.capture.Tree.Get(path), role)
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
			if role := c.times.roles[string(path)]; changeset.IsOutputRole(role) && !saved.GetDiverged() {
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
		if !w.IsTimeOnly || w.Entry.Kind == manifest.Directory {
			continue
		}
		saved := c.saved[w.Entry.Path]
		message := &pb.SavedPath{Entry: w.Entry.ToProto(), BaseGeneration: uint64(saved.baseGeneration), Diverged: saved.diverged, IsTimeOnly: true, Role: w.Role}
		if message.ResumedDigest = []byte(saved.resumedDigest); w.Entry.Kind == manifest.File {
			message.DirectoryId = uint64(c.capture.GetFileID(w.Entry.Path))
		}
		if saved.diverged {
			if message.Content, err = c.store.GetContent(c.mountID, w.Entry.Path); err != nil {
				return nil, err
			}
		}
		messages = append(messages, message)
	}
	return messages, nil
}

// addTimeWrites merges the plan's writes into writes, which is in path order.
func (c *commit) addTimeWrites(writes iter.Seq[upload.Write]) iter.Seq[upload.Write] {
	getNewestWrite := sync.OnceValues(func() (int64, bool) { return c.findNewestWrite(c.capture) })
	return func(yield func(upload.Write) bool) {
		added := c.times.added
		for w := range writes {
			for ; len(added) > 0 && added[0].Entry.Path <= w.Entry.Path; added = added[1:] {
				if added[0].Entry.Path != w.Entry.Path && !yield(added[0]) {
					return
				}
			}
			if w.Role = c.times.getRole(w.Entry); changeset.IsSourceRole(w.Role) {
				w = c.orderSource(w, getNewestWrite)
			} else if w.Role == changeset.RoleOutput && c.times.ranksOutputs {
				w.TimeRank = c.times.getRank(w.Entry)
			}
			if !yield(w) {
				return
			}
		}
		slices.Values(added)(yield)
	}
}

// orderSource makes a merged source newer than all that the mount wrote, and keeps bytecode from matching a changed module.
func (c *commit) orderSource(w upload.Write, getNewestWrite func() (int64, bool)) upload.Write {
	own, _ := c.changes.Find(w.Entry.Path)
	directory, _ := manifest.SplitPath(w.Entry.Path)
	isMerged := !slices.Equal(w.Entry.Chunks, own.After.Chunks)
	if isMerged {
		newestNanos, _ := getNewestWrite()
		w.Entry.ModifiedNanos = manifest.AdvanceTime(w.Entry.ModifiedNanos, newestNanos, 0)
	}
	w.TimeRank = c.times.getRank(w.Entry)
	if w.Role == changeset.RolePythonSource && own.Before.Exists() && c.savedTree.Get(manifest.JoinPath(directory, "__pycache__")).Exists() {
		w.Entry.ModifiedNanos = manifest.AdvanceSecond(w.Entry.ModifiedNanos, own.Before.ModifiedNanos)
	}
	if w.Role == changeset.RolePythonSource && isMerged {
		w.Entry.ModifiedNanos = manifest.AdvanceSecond(w.Entry.ModifiedNanos, own.After.ModifiedNanos)
	}
	return w
}

// commitTimes ends a commit without changes of content. If that may repeat an applied commit, a failed precondition only drops its times.
func (c *commit) commitTimes(ctx context.Context) (*pb.CommitResponse, error) {
	mayBeRepeat := c.mayBeRepeat()
	response, err := c.attempt(ctx, c.newVerbatimProposal(), c.request.GetReservationId())
	if mayBeRepeat && apierror.HasCode(err, apierror.Conflict) {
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

// applyResult returns the paths that an accepted commit has saved, and adds what storage omitted to the response.
// A path's base advances only if storage took its content verbatim.
func applyResult(savedPaths []*pb.SavedPath, result *pb.Result, response *pb.CommitResponse) []*pb.SavedPath {
	omissions, accepted := result.GetOmissions(), make([]*pb.SavedPath, 0, len(savedPaths))
	for _, saved := range savedPaths {
		isOmitted := saved.GetRole() == changeset.RoleRegenerable && omissions.GetOmitsRegenerable()
		if isOmitted {
			response.Skipped = append(response.Skipped, &pb.SkippedPath{Path: saved.GetEntry().GetPath(), Reason: reasonStaleRegenerable})
		} else if saved.GetRole() == changeset.RoleOutput && omissions.GetBackdatesOutputs() {
			response.Skipped = append(response.Skipped, &pb.SkippedPath{Path: saved.GetEntry().GetPath(), Reason: reasonStaleOutput})
		}
		switch {
		case saved.GetIsTimeOnly(), saved.GetDiverged():
		case isOmitted:
			continue
		case !omissions.GetIsComplete():
			saved.BaseGeneration = result.GetGeneration().GetGeneration()
		}
		accepted = append(accepted, saved)
	}
	return accepted
}

func listYieldedTimes(result *pb.Result) (skipped []*pb.SkippedPath) {
	for _, path := range result.GetOmissions().GetTimePaths() {
		skipped = append(skipped, &pb.SkippedPath{Path: path, Reason: reasonTimeYielded})
	}
	return skipped
}

// addUnlistedTimes adds the yielded times that did not fit into storage's result.
func (c *commit) addUnlistedTimes(ctx context.Context, response *pb.CommitResponse) {
	const maxListedBytes = 64<<10 - manifest.MaxPathBytes
	isListed, byteCount := map[string]bool{}, 0
	for _, skipped := range response.GetSkipped() {
		if skipped.GetReason() == reasonTimeYielded {
			isListed[string(skipped.GetPath())], byteCount = true, byteCount+len(skipped.GetPath())
		}
	}
	if len(isListed) < manifest.MaxBatchChanges && byteCount < maxListedBytes {
		return
	}
	var paths []string
	for _, w := range c.times.added {
		if w.Entry.Kind != manifest.Directory && !changeset.IsOutputRole(w.Role) && !isListed[w.Entry.Path] {
			paths = append(paths, w.Entry.Path)
		}
	}
	head, err := c.readHead(ctx, paths)
	if err != nil { // The commit is saved, so this must not fail it.
		response.Skipped = append(response.Skipped, &pb.SkippedPath{Path: []byte("."), Reason: reasonUnlistedTimes})
		return
	}
	for _, path := range paths {
		// Storage advances the times that it saves only if they have a rank.
		upstream, own := head.entries[path], c.capture.Tree.Get(path)
		if upstream.changedGeneration > c.getBaseGeneration(path) || !c.times.ranksOutputs && !upstream.entry.Equal(own) {
			response.Skipped = append(response.Skipped, &pb.SkippedPath{Path: []byte(path), Reason: reasonTimeYielded})
		}
	}
}
