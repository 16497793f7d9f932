package writeback

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A Git directory merges without a flag if no ref or object is overwritten. The merge only selects whole files, and keeps these invariants:
//
//   - The result has every object of both sides, because a side that deleted one merges with nothing that can name it.
//   - packed-refs has the same refs in all three versions, so a ref has changed exactly if its loose file has.
//   - A ref and its reflog come from one side. So do HEAD, the index, the state of an operation, and the checked-out branches.
//   - No symbolic ref loses its target, and no ref becomes another's directory.
//
// So the result passes `git fsck --full` if both sides do. See journal/git-merging.md.

const (
	reasonGitYielded  = "a Git file of which upstream's copy stands"
	reasonGitAncestor = "the common ancestor was collected after the lease expired"
)

// A gitConflict is a pair of changes that do not merge.
type gitConflict struct{ ownPath, upstreamPath, cause string }

// mergeGitGroup merges a group that is a Git directory, with those of its submodules. It takes the paths that each side changed.
// Where a repository has a conflict, choice decides.
func (m *merger) mergeGitGroup(ctx context.Context, classifier *classifier, group *pathrules.Group, ownPaths, upstreamPaths []string, choice side) error {
	repositories := map[string]*gitRepository{}
	for _, path := range ownPaths {
		directory, _ := classifier.FindGitDirectory(path)
		if repositories[directory] == nil {
			repositories[directory] = m.newGitRepository(directory)
		}
		r := repositories[directory]
		if err := r.addChange(ctx, r.own, path, classifier.FindRole(path).Role); err != nil {
			return err
		}
	}
	for _, path := range upstreamPaths {
		if directory, _ := classifier.FindGitDirectory(path); repositories[directory] != nil {
			r := repositories[directory]
			if err := r.addChange(ctx, r.upstream, path, classifier.FindRole(path).Role); err != nil {
				return err
			}
		}
	}
	for _, directory := range sortKeys(repositories) {
		r := repositories[directory]
		conflicts, err := r.findConflicts(ctx)
		if apierror.HasCode(err, apierror.NotFound) {
			conflicts, err = []gitConflict{{ownPaths[0], sortKeys(r.upstream.changes)[0], reasonGitAncestor}}, nil
		}
		switch {
		case err != nil:
		case len(conflicts) == 0:
			r.applyOwnChanges()
		case choice != neither:
			err = r.applyChoice(ctx, choice)
		default:
			r.reportConflicts(group, conflicts)
		}
		if err != nil {
			return err
		}
	}
	m.keepGitDirectories(group, ownPaths)
	return nil
}

// reportConflicts names the group's root, which a rerun must reserve, and each conflicting path that both sides changed.
func (r *gitRepository) reportConflicts(group *pathrules.Group, conflicts []gitConflict) {
	for _, conflict := range slices.Backward(conflicts) {
		r.unresolved[group.FindRoot(conflict.upstreamPath)] = fmt.Sprintf("%q here and %q upstream: %s", conflict.ownPath, conflict.upstreamPath, conflict.cause)
		if conflict.ownPath == conflict.upstreamPath {
			r.unresolved[conflict.ownPath] = conflict.cause
		}
	}
}

func (r *gitRepository) findConflicts(ctx context.Context) ([]gitConflict, error) {
	if len(r.upstream.changes) == 0 {
		return nil, nil
	}
	if !pathrules.IsGitDirectory(r.own.Tree, r.directory) || !pathrules.IsGitDirectory(r.upstream.Tree, r.directory) {
		return []gitConflict{{sortKeys(r.own.changes)[0], sortKeys(r.upstream.changes)[0], "one side has no repository there"}}, nil
	}
	conflicts := r.findPathConflicts()
	for _, find := range []func(context.Context) ([]gitConflict, error){r.findExclusiveConflicts, r.findCheckoutConflicts, r.findSymbolicRefConflicts} {
		found, err := find(ctx)
		if err != nil {
			return nil, err
		}
		conflicts = slices.Concat(found, conflicts)
	}
	return conflicts, nil
}

// findObjectDeletion returns a path at which version deleted an object or a pack, or rewrote a pack, or else "".
func (r *gitRepository) findObjectDeletion(version *gitVersion) string {
	for _, path := range version.listChanges(pathrules.GitLooseObject, pathrules.GitPack) {
		if !version.Get(path).Exists() || version.changes[path].part == pathrules.GitPack && r.base.Get(path).Exists() {
			return path
		}
	}
	return ""
}

// findExclusiveConflicts finds a change that conflicts with every other change of the repository.
func (r *gitRepository) findExclusiveConflicts(ctx context.Context) ([]gitConflict, error) {
	const cause = "deleting objects, or changing a file other than objects, refs and the checkout, conflicts with every change of that Git repository"
	findExclusive := func(version *gitVersion) string {
		return cmp.Or(r.findObjectDeletion(version), getFirst(version.listChanges(pathrules.GitOther)))
	}
	findAny := func(version *gitVersion) string {
		return cmp.Or(getFirst(version.listChanges(pathrules.GitOther, pathrules.GitRef, pathrules.GitCheckout)),
			getFirst(version.listChanges(pathrules.GitReflog, pathrules.GitLooseObject, pathrules.GitPack)))
	}
	if ownPath, upstreamPath := findExclusive(r.own), findAny(r.upstream); ownPath != "" && upstreamPath != "" {
		return []gitConflict{{ownPath, upstreamPath, cause}}, nil
	}
	if ownPath, upstreamPath := findAny(r.own), findExclusive(r.upstream); ownPath != "" && upstreamPath != "" {
		return []gitConflict{{ownPath, upstreamPath, cause}}, nil
	}
	// Upstream's logs/HEAD stands, so the objects that it names must have survived here. Those of this side's log have.
	logPath, deletedPath := r.prefix+"logs/HEAD", r.findObjectDeletion(r.own)
	if deletedPath == "" || !r.upstream.hasChanged(logPath) {
		return nil, nil
	}
	ownLog, ownErr := r.readSmallFile(ctx, r.own, logPath)
	upstreamLog, upstreamErr := r.readSmallFile(ctx, r.upstream, logPath)
	if err := cmp.Or(ownErr, upstreamErr); err != nil {
		return nil, err
	}
	isKept := listLoggedObjects(ownLog)
	for objectID := range listLoggedObjects(upstreamLog) {
		if !isKept[objectID] {
			return []gitConflict{{deletedPath, logPath, cause}}, nil
		}
	}
	return nil, nil
}

// listLoggedObjects returns the old and new object IDs of a reflog's lines, without the null ID.
func listLoggedObjects(reflog string) map[string]bool {
	isLogged := map[string]bool{}
	for line := range strings.Lines(reflog) {
		fields := strings.SplitN(line, " ", 3)
		for _, objectID := range fields[:len(fields)-1] {
			if strings.Trim(objectID, "0") != "" {
				isLogged[objectID] = true
			}
		}
	}
	return isLogged
}

// findCheckoutConflicts applies the atomic group of HEAD, the index, the operations in progress, and the branches that any version has checked out.
func (r *gitRepository) findCheckoutConflicts(ctx context.Context) ([]gitConflict, error) {
	const cause = "HEAD, the index, an operation in progress and the checked-out branches are one atomic group"
	isCheckedOut := map[string]bool{}
	for _, version := range []*gitVersion{r.base, r.own, r.upstream} {
		checkouts, err := r.listCheckedOutRefs(ctx, version)
		if err != nil {
			return nil, err
		}
		for _, name := range slices.Concat(slices.Collect(maps.Values(checkouts))...) {
			isCheckedOut[name] = true
		}
	}
	listGroupChanges := func(version *gitVersion) []string {
		branches := slices.DeleteFunc(version.listChanges(pathrules.GitRef, pathrules.GitReflog), func(path string) bool { return !isCheckedOut[r.getRefName(path)] })
		return append(version.listChanges(pathrules.GitCheckout), branches...)
	}
	ownPaths, upstreamPaths := listGroupChanges(r.own), listGroupChanges(r.upstream)
	if len(ownPaths) == 0 || len(upstreamPaths) == 0 {
		return nil, nil
	}
	conflicts := []gitConflict{{ownPaths[0], upstreamPaths[0], cause}}
	for _, path := range ownPaths {
		if r.upstream.hasChanged(path) {
			conflicts = append(conflicts, gitConflict{path, path, cause})
		}
	}
	return conflicts, nil
}

// findPathConflicts finds the refs and packs that both sides changed, and the files that the other side needs as directories.
func (r *gitRepository) findPathConflicts() (conflicts []gitConflict) {
	for _, path := range r.own.listChanges(pathrules.GitRef, pathrules.GitReflog) {
		name := r.getRefName(path)
		refPath, upstreamPath := r.prefix+name, ""
		for _, candidate := range []string{r.prefix + "logs/" + name, refPath, path} {
			if r.upstream.hasChanged(candidate) && r.upstream.changes[candidate].part != pathrules.GitContainer {
				upstreamPath = candidate
			}
		}
		isDifferent := r.own.hasChanged(refPath) && r.upstream.hasChanged(refPath) && !r.own.Get(refPath).HasSameContent(r.upstream.Get(refPath))
		if upstreamPath != "" && (isDifferent || !plumbing.ReferenceName(name).IsRemote()) {
			conflicts = append(conflicts, gitConflict{path, upstreamPath, "both sides changed the Git ref " + name})
		}
	}
	for _, path := range r.own.listChanges(pathrules.GitPack) {
		if r.upstream.hasChanged(path) && !slices.Equal(r.own.Get(path).Chunks, r.upstream.Get(path).Chunks) {
			conflicts = append(conflicts, gitConflict{path, path, "the two sides have different Git packs of one name"})
		}
	}
	return append(conflicts, r.findOnBothSides(func(version, other *gitVersion) (path, otherPath string) {
		for _, path := range sortKeys(version.changes) {
			for ancestor := range manifest.Ancestors(path) {
				if version.Get(path).Kind == manifest.File && other.hasChanged(ancestor) && other.Get(ancestor).Kind == manifest.File {
					return path, ancestor
				}
			}
		}
		return "", ""
	}, "one Git ref cannot be the directory of another")...)
}

// findSymbolicRefConflicts finds a symbolic ref that one side wrote, and whose target the other deleted.
func (r *gitRepository) findSymbolicRefConflicts(ctx context.Context) (_ []gitConflict, readErr error) {
	conflicts := r.findOnBothSides(func(version, other *gitVersion) (path, otherPath string) {
		isDeleted := func(path string) bool { return other.hasChanged(path) && other.Get(path).Kind != manifest.File }
		if !slices.ContainsFunc(other.listChanges(pathrules.GitRef), isDeleted) {
			return "", ""
		}
		for _, path := range version.listChanges(pathrules.GitRef) {
			targets, err := r.listRefTargets(ctx, version, r.getName(path))
			readErr = cmp.Or(readErr, err)
			for _, target := range targets {
				if isDeleted(r.prefix + target) {
					return path, r.prefix + target
				}
			}
		}
		return "", ""
	}, "a symbolic Git ref would lose its target")
	return conflicts, readErr
}

// findOnBothSides calls find with the sides in both orders. It returns empty paths if it finds no conflict.
func (r *gitRepository) findOnBothSides(find func(version, other *gitVersion) (path, otherPath string), cause string) (conflicts []gitConflict) {
	if ownPath, upstreamPath := find(r.own, r.upstream); ownPath != "" {
		conflicts = append(conflicts, gitConflict{ownPath, upstreamPath, cause})
	}
	if upstreamPath, ownPath := find(r.upstream, r.own); upstreamPath != "" {
		conflicts = append(conflicts, gitConflict{ownPath, upstreamPath, cause})
	}
	return conflicts
}

// applyOwnChanges puts this side's changes on top of upstream's, given that none conflicts.
func (r *gitRepository) applyOwnChanges() {
	hasLostObjects := r.findObjectDeletion(r.upstream) != ""
	for _, path := range sortKeys(r.own.changes) {
		change, entry, upstream := r.own.changes[path], r.own.Get(path), r.upstream.Get(path)
		isTaken := r.upstream.hasChanged(path) && (r.upstream.changes[path].part != pathrules.GitContainer || entry.Kind != manifest.File)
		switch _, isWrittenUpstream := r.upstream.changes[path]; {
		case change.isRefresh && isWrittenUpstream && entry.Exists() && change.part == pathrules.GitCheckout:
			r.droppedRefreshes = append(r.droppedRefreshes, path)
		case isTaken, change.isRefresh && isWrittenUpstream, change.part == pathrules.GitScratch && hasLostObjects:
			r.yieldToUpstream(entry, upstream)
		default:
			r.entries[path] = entry
		}
	}
}

func (r *gitRepository) yieldToUpstream(entry, upstream manifest.Entry) {
	delete(r.entries, entry.Path)
	isScratch := r.own.changes[entry.Path].part == pathrules.GitScratch
	if isScratch || entry.Kind == manifest.File && !entry.HasSameContent(upstream) {
		r.skipped = append(r.skipped, &pb.SkippedPath{Path: []byte(entry.Path), Reason: reasonGitYielded})
	}
}

// keepGitDirectories keeps each directory of group that has an entry in the result. Git removes one that is empty on its own side.
func (m *merger) keepGitDirectories(group *pathrules.Group, ownPaths []string) {
	for _, path := range slices.Backward(ownPaths) {
		entry, isWritten := m.entries[path]
		if isWritten && !entry.Exists() {
			for child := range m.head.Children(path) {
				if m.getResult(child.Path).Exists() {
					delete(m.entries, path)
					break
				}
			}
		}
		for ancestor := range manifest.Ancestors(path) {
			if !entry.Exists() || !group.Contains(ancestor) {
				break
			} else if kind := m.getResult(ancestor).Kind; kind == manifest.Absent {
				m.entries[ancestor] = m.capture.Tree.Get(ancestor)
			} else if kind != manifest.Directory && entry.Kind == manifest.Directory {
				delete(m.entries, path) // It is empty, or else findPathConflicts has refused the merge.
			}
		}
	}
}

func getFirst(paths []string) string {
	if len(paths) == 0 {
		return ""
	}
	return paths[0]
}
