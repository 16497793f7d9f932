package merge

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/go-git/go-git/v5/plumbing"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A Git directory merges without a flag if no ref or object is overwritten. The merge keeps these invariants:
//
//   - The result has every object of both sides, because a side that deleted one merges with nothing that can name it.
//   - packed-refs has the same refs in all three versions, so a ref has changed exactly if its loose file has.
//   - A ref and its reflog come from one side. So do the HEAD, index, operation and checked-out branches of each work tree.
//   - Each section of config comes from one side.
//   - No symbolic ref loses its target, and no ref becomes another's directory.
//   - This side's commands count as the later ones: its ORIG_HEAD and FETCH_HEAD replace upstream's, and its lines end logs/HEAD.
//     If only upstream moved HEAD or its branch, its ORIG_HEAD stands, because this side's names a commit from before that.
//   - A repository whose format is not in the supported list comes from one side.
//
// So the result passes `git fsck --full` if both sides do. See journal/git-merging.md.

const (
	reasonGitYielded  = "a Git file of which upstream's copy stands"
	reasonGitAncestor = "the common ancestor was collected after the lease expired"
)

// A gitConflict is a pair of changes that do not merge.
type gitConflict struct{ ownPath, upstreamPath, cause string }

// MergeGitGroup merges a group that is a Git directory, with those of its submodules. It takes the paths that each side changed.
// Where a repository has a conflict, choice decides.
func (m *Merger) MergeGitGroup(
	ctx context.Context, classifier *pathrules.Classifier, group *pathrules.Group, ownPaths, upstreamPaths []string, choice Side,
) error {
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
			err = r.applyOwnChanges(ctx)
		case choice != Neither:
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
		r.Unresolved[group.FindRoot(conflict.upstreamPath)] = fmt.Sprintf("%q here and %q upstream: %s", conflict.ownPath, conflict.upstreamPath, conflict.cause)
		if conflict.ownPath == conflict.upstreamPath {
			r.Unresolved[conflict.ownPath] = conflict.cause
		}
	}
}

func (r *gitRepository) findConflicts(ctx context.Context) ([]gitConflict, error) {
	if len(r.upstream.changes) == 0 {
		return nil, nil
	}
	cause, err := r.explainAtomicity(ctx)
	if err != nil {
		return nil, err
	} else if cause != "" {
		return r.findAtomicConflicts(cause), nil
	}
	if err := r.readConfigs(ctx); err != nil {
		return nil, err
	}
	conflicts := r.findPathConflicts()
	for _, find := range []func(context.Context) ([]gitConflict, error){
		r.findConfigConflicts, r.findHeadLogConflicts, r.findExclusiveConflicts, r.findCheckoutConflicts, r.findSymbolicRefConflicts,
	} {
		found, err := find(ctx)
		if err != nil {
			return nil, err
		}
		conflicts = slices.Concat(found, conflicts)
	}
	return conflicts, nil
}

// findAtomicConflicts returns a conflict unless both sides have the repository, and one of them only queried it.
func (r *gitRepository) findAtomicConflicts(cause string) []gitConflict {
	ownPaths, upstreamPaths := sortKeys(r.own.changes), sortKeys(r.upstream.changes)
	ownIndex, upstreamIndex := slices.IndexFunc(ownPaths, r.own.hasChanged), slices.IndexFunc(upstreamPaths, r.upstream.hasChanged)
	if min(ownIndex, upstreamIndex) < 0 && pathrules.IsGitDirectory(r.own.Tree, r.directory) && pathrules.IsGitDirectory(r.upstream.Tree, r.directory) {
		return nil
	}
	return []gitConflict{{ownPaths[max(ownIndex, 0)], upstreamPaths[max(upstreamIndex, 0)], cause}}
}

// mergeHeadLog returns upstream's logs/HEAD with the lines that this side appended, or "" if this side did anything else to it.
func (r *gitRepository) mergeHeadLog(ctx context.Context, path string) (string, error) {
	if max(r.base.Get(path).Size, r.own.Get(path).Size, r.upstream.Get(path).Size) > MaxFileBytes {
		return "", nil
	}
	if r.headLog == "" {
		// The mount stores these sides, as the ancestor of its next merge.
		sides, err := r.ReadSides(ctx, changeset.Change{Before: r.base.Get(path), After: r.own.Get(path)})
		if err != nil || !bytes.HasPrefix(sides.Ours, sides.Ancestor) {
			return "", err
		}
		upstream, err := r.readSmallFile(ctx, r.upstream, path)
		if err != nil {
			return "", err
		}
		r.headLog = upstream + string(sides.Ours[len(sides.Ancestor):])
	}
	return r.headLog, nil
}

// findHeadLogConflicts finds a logs/HEAD that both sides changed, and that mergeHeadLog does not merge.
func (r *gitRepository) findHeadLogConflicts(ctx context.Context) ([]gitConflict, error) {
	path := getFirst(r.own.listChanges(pathrules.GitHeadLog))
	if path == "" || !r.upstream.hasChanged(path) {
		return nil, nil
	}
	if merged, err := r.mergeHeadLog(ctx, path); merged != "" || err != nil {
		return nil, err
	}
	cause := fmt.Sprintf("only appends to a reflog of up to %d bytes are merged; run `git reflog expire` in a run of its own", MaxFileBytes)
	return []gitConflict{{path, path, cause}}, nil
}

// applyCommandRecords gives the result the files in which this side's commands, as the later ones, recorded what they did.
func (r *gitRepository) applyCommandRecords(ctx context.Context) error {
	for _, path := range r.own.listChanges(pathrules.GitLastResult, pathrules.GitHeadLog) {
		if isOutdated, err := r.isOutdatedOriginalHead(ctx, path); err != nil {
			return err
		} else if isOutdated {
			r.yieldToUpstream(r.own.Get(path), r.upstream.Get(path))
			continue
		}
		if r.own.changes[path].part == pathrules.GitLastResult || !r.upstream.hasChanged(path) {
			r.Entries[path] = r.own.Get(path)
			continue
		}
		merged, err := r.mergeHeadLog(ctx, path)
		if err != nil {
			return err
		} else if merged != "" {
			r.writeFile(path, merged)
		}
	}
	return nil
}

// isOutdatedOriginalHead reports whether path is an ORIG_HEAD that both sides wrote, and only upstream moved HEAD or its branch.
func (r *gitRepository) isOutdatedOriginalHead(ctx context.Context, path string) (bool, error) {
	if r.getName(path) != "ORIG_HEAD" || !r.upstream.hasChanged(path) {
		return false, nil
	}
	names, err := r.listRefTargets(ctx, r.upstream, "HEAD")
	return slices.ContainsFunc(append(names, "HEAD"), func(name string) bool {
		return r.upstream.hasChanged(r.prefix+name) && !r.own.hasChanged(r.prefix+name)
	}), err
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
func (r *gitRepository) findExclusiveConflicts(context.Context) ([]gitConflict, error) {
	const cause = "deleting objects, or changing a file other than objects, refs, checkouts and config, conflicts with every change of that Git repository"
	findExclusive := func(version *gitVersion) string {
		return cmp.Or(r.findObjectDeletion(version), getFirst(version.listChanges(pathrules.GitOther)))
	}
	findAny := func(version *gitVersion) string {
		return cmp.Or(getFirst(version.listChanges(pathrules.GitOther, pathrules.GitRef, pathrules.GitCheckout, pathrules.GitConfig)),
			getFirst(version.listChanges(pathrules.GitReflog, pathrules.GitLooseObject, pathrules.GitPack)))
	}
	if ownPath, upstreamPath := findExclusive(r.own), findAny(r.upstream); ownPath != "" && upstreamPath != "" {
		return []gitConflict{{ownPath, upstreamPath, cause}}, nil
	}
	if ownPath, upstreamPath := findAny(r.own), findExclusive(r.upstream); ownPath != "" && upstreamPath != "" {
		return []gitConflict{{ownPath, upstreamPath, cause}}, nil
	}
	return r.findOnBothSides(func(version, other *gitVersion) (path, otherPath string) {
		if otherPath = getFirst(other.listChanges(pathrules.GitLastResult, pathrules.GitHeadLog)); otherPath == "" {
			return "", ""
		}
		return r.findObjectDeletion(version), otherPath
	}, cause), nil
}

// findCheckoutConflicts applies the atomic group of each work tree: its HEAD, index, operation, and the branches that any version has checked out there.
// Two work trees that share such a branch are one group, because Git checks out a branch only once.
func (r *gitRepository) findCheckoutConflicts(ctx context.Context) (conflicts []gitConflict, _ error) {
	const cause = "the HEAD, index, operation in progress and checked-out branches of a work tree are one atomic group"
	branchesByCheckout, checkoutsByBranch := map[string][]string{}, map[string][]string{}
	for _, version := range []*gitVersion{r.base, r.own, r.upstream} {
		checkouts, err := r.listCheckedOutRefs(ctx, version)
		if err != nil {
			return nil, err
		}
		for _, checkout := range sortKeys(checkouts) {
			branchesByCheckout[checkout] = append(branchesByCheckout[checkout], checkouts[checkout]...)
			for _, name := range checkouts[checkout] {
				checkoutsByBranch[name] = append(checkoutsByBranch[name], checkout)
			}
		}
	}
	groupChanges := func(version *gitVersion) map[string][]string {
		paths := map[string][]string{}
		for _, path := range version.listChanges(pathrules.GitCheckout) {
			paths[r.getCheckoutName(path)] = append(paths[r.getCheckoutName(path)], path)
		}
		for _, path := range version.listChanges(pathrules.GitRef, pathrules.GitReflog) {
			for _, checkout := range checkoutsByBranch[r.getRefName(path)] {
				paths[checkout] = append(paths[checkout], path)
			}
		}
		return paths
	}
	ownPaths, upstreamPaths := groupChanges(r.own), groupChanges(r.upstream)
	for _, checkout := range sortKeys(ownPaths) {
		upstreamPath := getFirst(upstreamPaths[checkout])
		for _, name := range branchesByCheckout[checkout] {
			for _, other := range checkoutsByBranch[name] {
				upstreamPath = cmp.Or(upstreamPath, getFirst(upstreamPaths[other]))
			}
		}
		if upstreamPath == "" {
			continue
		}
		conflicts = append(conflicts, gitConflict{ownPaths[checkout][0], upstreamPath, cause})
		for _, path := range ownPaths[checkout] {
			if r.upstream.hasChanged(path) {
				conflicts = append(conflicts, gitConflict{path, path, cause})
			}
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
func (r *gitRepository) applyOwnChanges(ctx context.Context) error {
	for _, path := range sortKeys(r.own.changes) {
		change, entry, upstream := r.own.changes[path], r.own.Get(path), r.upstream.Get(path)
		isTaken := r.upstream.hasChanged(path) && (r.upstream.changes[path].part != pathrules.GitContainer || entry.Kind != manifest.File)
		switch _, isWrittenUpstream := r.upstream.changes[path]; {
		case change.part == pathrules.GitLastResult, change.part == pathrules.GitHeadLog, change.part == pathrules.GitConfig && r.upstream.config != nil:
		case change.isRefresh && isWrittenUpstream && entry.Exists() && change.part == pathrules.GitCheckout:
			r.DroppedRefreshes = append(r.DroppedRefreshes, path)
		case isTaken, change.isRefresh && isWrittenUpstream:
			r.yieldToUpstream(entry, upstream)
		default:
			r.Entries[path] = entry
		}
	}
	return cmp.Or(r.mergeConfigs(ctx, r.own), r.applyCommandRecords(ctx))
}

func (r *gitRepository) yieldToUpstream(entry, upstream manifest.Entry) {
	delete(r.Entries, entry.Path)
	if entry.Kind == manifest.File && !entry.HasSameContent(upstream) {
		r.Skipped = append(r.Skipped, &pb.SkippedPath{Path: []byte(entry.Path), Reason: reasonGitYielded})
	}
}

// keepGitDirectories keeps each directory of group that has an entry in the result. Git removes one that is empty on its own side.
func (m *Merger) keepGitDirectories(group *pathrules.Group, ownPaths []string) {
	for _, path := range slices.Backward(ownPaths) {
		entry, isWritten := m.Entries[path]
		if isWritten && !entry.Exists() {
			for child := range m.Head.Children(path) {
				if m.GetResult(child.Path).Exists() {
					delete(m.Entries, path)
					break
				}
			}
		}
		for ancestor := range manifest.Ancestors(path) {
			if !entry.Exists() || !group.Contains(ancestor) {
				break
			} else if kind := m.GetResult(ancestor).Kind; kind == manifest.Absent {
				m.Entries[ancestor] = m.Own.Get(ancestor)
			} else if kind != manifest.Directory && entry.Kind == manifest.Directory {
				delete(m.Entries, path) // It is empty, or else findPathConflicts has refused the merge.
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
