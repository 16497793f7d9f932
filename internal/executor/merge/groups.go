package merge

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// groupMerger is the part of a rebase that resolves groups of paths as a whole.
type groupMerger struct {
	*Merger
	classifier *pathrules.Classifier
	// isDecided has the changed paths of the groups that both sides changed, and those that dropForgottenChanges dropped.
	isDecided map[string]bool
}

// mergeGroups resolves each replaced directory and atomic group that both sides changed, and the forgotten paths. It returns the decided paths.
func (m *Merger) mergeGroups(ctx context.Context, input RebaseInput) (isDecided map[string]bool, _ error) {
	g := groupMerger{Merger: m, classifier: input.Classifier, isDecided: map[string]bool{}}
	for _, directory := range input.ReplacedDirectories {
		if err := g.mergeGroup(ctx, pathrules.NewSubtreeGroup(directory), ReasonReplaced); err != nil {
			return nil, err
		}
	}
	isVisited := map[*pathrules.Group]bool{nil: true}
	for change := range input.Changes {
		if !isVisited[change.Group] && !g.isDecided[change.After.Path] {
			isVisited[change.Group] = true
			if err := g.mergeGroup(ctx, change.Group, ReasonAtomic); err != nil {
				return nil, err
			}
		}
	}
	if err := g.mergeRevertedReplays(ctx, input.RevertedReplays); err != nil {
		return nil, err
	}
	g.dropForgottenChanges(input)
	return g.isDecided, nil
}

func (g groupMerger) mergeGroup(ctx context.Context, group *pathrules.Group, reason string) error {
	original := group
	group, ownPaths, upstreamPaths := g.expandGroup(group)
	paths := slices.Compact(slices.Sorted(slices.Values(slices.Concat(ownPaths, upstreamPaths))))
	if len(paths) == 0 || g.isDecided[paths[0]] {
		return nil
	}
	choice, err := g.findGroupChoice(group, paths)
	if err != nil {
		return err
	}
	if reason == ReasonReplaced && len(upstreamPaths) > 0 {
		choice = g.checkDirectoryChoice(manifest.GetPrefix(original.Directory)+original.Names[0], choice, ownPaths, upstreamPaths)
	}
	for _, path := range paths {
		g.choices[group.FindRoot(path)] = choice // For mergeStructure.
	}
	if len(upstreamPaths) == 0 {
		return nil
	}
	for _, path := range paths {
		g.isDecided[path] = true
	}
	if _, isGit := group.FindGitDirectory(g.Saved, g.Own, g.Head); isGit && reason == ReasonAtomic {
		return g.MergeGitGroup(ctx, g.classifier, group, ownPaths, upstreamPaths, choice)
	}
	if choice == Neither {
		for _, path := range upstreamPaths {
			g.Unresolved[path] = reason
		}
		return nil
	}
	repositories := map[string][]string{}
	for _, path := range paths {
		if directory, ok := g.classifier.FindGitDirectory(path); ok {
			repositories[directory] = append(repositories[directory], path)
		} else if choice == Ours {
			g.Entries[path] = g.Own.Get(path)
		}
	}
	for _, directory := range sortKeys(repositories) {
		if err := g.chooseGitDirectory(ctx, g.classifier, directory, repositories[directory], choice); err != nil {
			return err
		}
	}
	return nil
}

// checkDirectoryChoice returns the choice for a replaced directory, or neither and adds a conflict if that would drop a change which it does not cover.
func (g groupMerger) checkDirectoryChoice(directory string, choice Side, ownPaths, upstreamPaths []string) Side {
	if choice == Neither || choice == g.GetChoice(directory) {
		return choice
	}
	droppedPaths := upstreamPaths
	if choice == Theirs {
		droppedPaths = ownPaths
	}
	if slices.ContainsFunc(droppedPaths, func(path string) bool { return g.GetChoice(path) != choice }) {
		g.Unresolved[directory] = "one side deleted it and created it again; --ours or --theirs for a path below it needs the same for it too"
		return Neither
	}
	return choice
}

// expandGroup joins group with the groups that share a changed path with it, and lists the paths that each side changed there.
func (g groupMerger) expandGroup(group *pathrules.Group) (_ *pathrules.Group, ownPaths, upstreamPaths []string) {
	for {
		joined, isJoined := group, map[*pathrules.Group]bool{nil: true}
		listChanges := func(tree manifest.Tree) []string {
			return slices.DeleteFunc(ListDifferences(g.Saved, tree, group), func(path string) bool {
				class := g.classifier.Classify(path)
				if !isJoined[class.Group] && class.Group.Directory == group.Directory {
					joined, isJoined[class.Group] = joined.Join(class.Group), true
				}
				return class.Role == pathrules.Lock && tree.Get(path).Exists()
			})
		}
		ownPaths, upstreamPaths = listChanges(g.Own), listChanges(g.Head)
		if joined.GetKey() == group.GetKey() {
			return group, ownPaths, upstreamPaths
		}
		group = joined
	}
}

// findGroupChoice returns the side that --ours and --theirs give any path of group.
func (g groupMerger) findGroupChoice(group *pathrules.Group, changedPaths []string) (Side, error) {
	isChosen := map[Side]bool{}
	for _, path := range changedPaths {
		isChosen[g.GetChoice(group.FindRoot(path))] = true
	}
	var named []Side
	for path, choice := range g.choices {
		if group.Contains(path) && choice != Neither {
			named = append(named, choice)
		}
	}
	// A path in the group is nearer than a directory above it.
	if len(named) > 0 {
		isChosen = map[Side]bool{Ours: slices.Contains(named, Ours), Theirs: slices.Contains(named, Theirs)}
	}
	switch {
	case isChosen[Ours] && isChosen[Theirs]:
		return Neither, apierror.New(apierror.InvalidArgument, "--ours and --theirs both cover the atomic group of %q, which takes one side as a whole",
			changedPaths[0])
	case isChosen[Ours]:
		return Ours, nil
	case isChosen[Theirs]:
		return Theirs, nil
	default:
		return Neither, nil
	}
}

// ListDifferences returns, in path order, the paths of group whose content differs between two trees.
// Its cost is that of the smaller of the group and the trees' difference, within a constant factor.
func ListDifferences(from, to manifest.Tree, group *pathrules.Group) []string {
	for limit := 256; ; limit *= 4 {
		if paths, ok := scanGroup(from, to, group, limit); ok {
			return paths
		} else if paths, ok := scanDifference(from, to, group, limit); ok {
			return paths
		}
	}
}

// scanGroup is ListDifferences, unless the group has more than limit entries.
func scanGroup(from, to manifest.Tree, group *pathrules.Group, limit int) (paths []string, ok bool) {
	for _, tree := range []manifest.Tree{from, to} {
		for root := range group.AllRoots(tree) {
			paths = append(paths, root.Path)
			for entry := range tree.Descendants(root.Path) {
				if paths = append(paths, entry.Path); len(paths) > limit {
					return nil, false
				}
			}
		}
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return from.Get(path).HasSameContent(to.Get(path)) })
	slices.Sort(paths)
	return slices.Compact(paths), true
}

// scanDifference is ListDifferences, unless the trees differ at more than limit paths.
func scanDifference(from, to manifest.Tree, group *pathrules.Group, limit int) (paths []string, ok bool) {
	for before, after := range manifest.Diff(from, to) {
		if limit--; limit < 0 {
			return nil, false
		}
		if !before.HasSameContent(after) && group.Contains(after.Path) {
			paths = append(paths, after.Path)
		}
	}
	return paths, true
}
