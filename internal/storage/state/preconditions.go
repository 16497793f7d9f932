package state

import (
	"slices"
	"sort"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pathglob"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxGlobSteps bounds the paths that the glob and listing preconditions of one commit visit (I4). Beyond it, each covers its whole directory.
	maxGlobSteps = 1 << 16
	// globCompilationSteps is what compiling a glob counts for.
	globCompilationSteps = 128
	// Since version 5, the deepest existing ancestor of a path with more than maxScannedAncestors is found by bisection.
	maxScannedAncestors = 8
	// Since version 5, a visited path also counts one step for each matchStepsPerGlobStep of its pathglob.Matcher.
	matchStepsPerGlobStep = 256
)

// MeasurePreconditions returns the steps that the preconditions of commit take in the current head, by the newest rules. It stops at about maxSteps.
func (v *View) MeasurePreconditions(commit *pb.Commit, maxSteps int) (stepCount int, err error) {
	defer catchFailure(&err)
	workspace, err := v.findWorkspaceByID(commit.GetWorkspaceId())
	mount := v.getMount(commit.GetMountId())
	if err != nil || mount == nil {
		return 0, err
	}
	reader := &transaction{store: v.store, global: &pb.GlobalRecord{FormatVersion: format.NewestStateVersion}}
	e := reader.openEditor(workspace, mount, newProgress())
	defer e.close()
	remainingSteps, err := e.checkPreconditionsWithin(commit.GetPreconditions(), maxSteps)
	return maxSteps - remainingSteps, err
}

// CheckMatchCost refuses a commit with costly globs before version 5, at which apply begins to charge for matches.
func (v *View) CheckMatchCost(commit *pb.Commit) (err error) {
	defer catchFailure(&err)
	if v.getGlobal().FormatVersion >= format.StateVersion5 {
		return nil
	}
	v.counts.matchSteps = 0
	_, _ = v.MeasurePreconditions(commit, maxGlobSteps) // Apply reports the preconditions that are invalid.
	if v.counts.matchSteps >= maxGlobSteps*matchStepsPerGlobStep/2 {
		return apierror.New(apierror.LimitExceeded,
			"matching the globs of the preconditions takes too many steps before format version %d: use simpler globs", format.StateVersion5)
	}
	return nil
}

func (e *editor) checkPreconditions(preconditions []*pb.Precondition) error {
	_, err := e.checkPreconditionsWithin(preconditions, maxGlobSteps)
	return err
}

// checkPreconditionsWithin returns what is left of remainingSteps.
func (e *editor) checkPreconditionsWithin(preconditions []*pb.Precondition, remainingSteps int) (int, error) {
	if len(preconditions) == 0 {
		return remainingSteps, nil
	}
	// Most paths are files, which have no summary. One iterator shows that for a tenth of the cost of point reads.
	summaryPrefix := makeKey(tableSummary, e.workspace.Id)
	summaries := e.t.openIterator(summaryPrefix, getPrefixEnd(summaryPrefix))
	defer closeIterator(summaries)
	for _, precondition := range preconditions {
		if err := validatePathOrRoot(precondition.Path); err != nil {
			return 0, err
		}
		path := string(precondition.Path)
		base, err := e.resolveBase(path, precondition.BaseGeneration)
		if err != nil {
			return 0, err
		}
		coversLinks := precondition.CoversLinks
		changed := e.rows.findVersion(path, newestGeneration).getForeignGeneration(e.mount)
		if e.t.mayHaveKey(summaries, makeSummaryKey(e.workspace, path)) {
			changed = max(changed, e.getForeignDescendantGeneration(path))
		}
		if coversLinks && changed <= base {
			if changed = e.getForeignLinkGeneration(path); changed > base {
				e.addConflict(path, changed)
				continue
			}
		}
		if changed <= base {
			continue
		}
		if precondition.IsListing && e.t.isActive(format.StateVersion4) && remainingSteps > 0 {
			if remainingSteps = e.checkListing(path, base, remainingSteps); remainingSteps > 0 {
				continue
			}
		} else if precondition.Glob != "" && remainingSteps > 0 {
			glob, err := pathglob.Compile(precondition.Glob)
			if err != nil {
				return 0, err
			}
			var splits []pathglob.Split
			if coversLinks {
				splits = glob.ListSplits()
			}
			if remainingSteps = e.checkGlob(path, glob, splits, base, remainingSteps-globCompilationSteps*(1+len(splits))); remainingSteps > 0 {
				continue
			}
		}
		e.addConflict(path, changed)
	}
	return remainingSteps, nil
}

// getForeignLinkGeneration returns the generation in which another mount made an ancestor of path a symbolic link, or 0.
func (e *editor) getForeignLinkGeneration(path string) uint64 {
	ancestors := slices.Collect(manifest.Ancestors(path))
	if len(ancestors) > maxScannedAncestors && e.t.isActive(format.StateVersion5) {
		// Nothing exists below an absent path.
		exists := func(index int) bool {
			return e.rows.findVersion(ancestors[index], newestGeneration).getKind() != manifest.Absent
		}
		ancestors = ancestors[sort.Search(len(ancestors), exists):]
	}
	for _, ancestor := range ancestors {
		switch version := e.rows.findVersion(ancestor, newestGeneration); version.getKind() {
		case manifest.Absent:
		case manifest.Symlink:
			return version.getForeignGeneration(e.mount)
		default:
			return 0
		}
	}
	return 0
}

func (e *editor) getForeignDescendantGeneration(directory string) uint64 {
	return getForeignSubtreeGeneration(e.t.getSummary(e.workspace, directory), e.mount)
}

func (e *editor) countMatchSteps(matcher *pathglob.Matcher) int {
	stepCount := matcher.TakeSteps()
	if e.t.counts.matchSteps += stepCount; e.t.isActive(format.StateVersion5) {
		return stepCount / matchStepsPerGlobStep
	}
	return 0
}

// checkGlob adds a conflict for each match below directory that another mount changed after base, deleted ones included,
// and for each such symbolic link that matches the start of one of splits.
// It returns what is left of remainingSteps. The check is complete only if that is positive.
func (e *editor) checkGlob(directory string, glob *pathglob.Glob, splits []pathglob.Split, base uint64, remainingSteps int) int {
	rows := e.t.openRows(e.workspace)
	defer rows.close()
	prefix := manifest.GetPrefix(directory)
	matchPrefix, enteredChild, matcher := prefix+glob.GetLiteralPrefix(), "", glob.NewMatcher()
	for start, hasMore := matchPrefix, true; hasMore; {
		hasMore = false
		for path := range rows.scanPaths([]byte(start)) {
			if remainingSteps--; remainingSteps <= 0 || !strings.HasPrefix(path, matchPrefix) {
				return remainingSteps
			}
			if name, _, isNested := strings.Cut(path[len(prefix):], "/"); isNested && name != enteredChild {
				if !glob.IsRecursive() || e.getForeignDescendantGeneration(prefix+name) <= base {
					start, hasMore = prefix+name+"0", true // "0" follows "/", so this skips the subtree.
					break
				}
				enteredChild = name
			}
			if matcher.Match(path[len(prefix):]) {
				version, _ := rows.advance(path, newestGeneration)
				changed := version.getForeignGeneration(e.mount)
				if version.getKind() == manifest.Directory {
					changed = max(changed, e.getForeignDescendantGeneration(path))
				}
				if changed > base {
					e.addConflict(path, changed)
				}
			} else if len(matcher.MatchSplits(splits, path[len(prefix):])) > 0 {
				if version, _ := rows.advance(path, newestGeneration); version.getKind() == manifest.Symlink && version.getForeignGeneration(e.mount) > base {
					e.addConflict(path, version.getForeignGeneration(e.mount))
				}
			}
			remainingSteps -= e.countMatchSteps(matcher)
		}
	}
	return remainingSteps
}

// checkListing adds a conflict if directory is none in the head, and for each name in it that exists in only one of base and the head.
// Its result is that of checkGlob. If base was collected, each name that has changed since conflicts.
func (e *editor) checkListing(directory string, base uint64, remainingSteps int) int {
	if version := e.rows.findVersion(directory, e.workspace.Head); directory != "" && version.generation > base && version.getKind() != manifest.Directory {
		e.addConflict(directory, version.generation)
	}
	_, baseErr := e.t.findGeneration(e.workspace, base)
	rows := e.t.openRows(e.workspace)
	defer rows.close()
	prefix := manifest.GetPrefix(directory)
	for start, hasMore := prefix, true; hasMore; {
		hasMore = false
		for path := range rows.scanPaths([]byte(start)) {
			if remainingSteps--; remainingSteps <= 0 || !strings.HasPrefix(path, prefix) {
				return remainingSteps
			}
			if name, _, isNested := strings.Cut(path[len(prefix):], "/"); isNested {
				start, hasMore = prefix+name+"0", true // As in checkGlob.
				break
			}
			if current, _ := rows.advance(path, e.workspace.Head); current.generation > base {
				previous := e.rows.findVersion(path, base)
				if baseErr != nil || (current.getKind() == manifest.Absent) != (previous.getKind() == manifest.Absent) {
					e.addConflict(path, current.generation)
				}
			}
		}
	}
	return remainingSteps
}

// recordReplacedDirectories marks the directories that an accepted commit replaces. Their preconditions have refused
// this commit if another changed them first, and checkReplacedDirectories refuses those that come later.
func (e *editor) recordReplacedDirectories(preconditions []*pb.Precondition) {
	for _, precondition := range preconditions {
		if precondition.ReplacesDirectory && len(precondition.Path) > 0 {
			summary := e.getSummary(string(precondition.Path))
			summary.ReplacedGeneration, summary.ReplacedWriter = e.getNextGeneration(), e.mount.Writer
			if e.stageNumber == 0 && summary.PendingChangeCount > 0 {
				e.addStageConflict(string(precondition.Path))
			}
		}
	}
}

// checkReplacedDirectories adds a conflict if another mount has replaced old, or a directory above it, since this mount's generation.
// The change's own base does not count: a merge raises it without the mount seeing the new directory.
func (e *editor) checkReplacedDirectories(old manifest.Entry) {
	if e.mount == nil {
		return
	}
	check := func(directory string, summary *linkedSummary) {
		isReplacedByOther := summary.ReplacedGeneration > e.getMountBase() && !isOwnCommit(e.mount, summary.ReplacedWriter, summary.ReplacedGeneration)
		if isReplacedByOther && !summary.isReplacementReported {
			summary.isReplacementReported = true
			e.addConflict(directory, summary.ReplacedGeneration)
		}
	}
	if old.Kind == manifest.Directory {
		check(old.Path, e.getSummary(old.Path))
	}
	summary := e.getParentSummary(old.Path)
	for directory := range manifest.Ancestors(old.Path) {
		check(directory, summary)
		summary = summary.parent
	}
}
