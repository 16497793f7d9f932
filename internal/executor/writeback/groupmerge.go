package writeback

import (
	"context"
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// groupMerger is the part of a rebase that resolves groups of paths as a whole.
type groupMerger struct {
	*merger
	classifier *classifier
	// isDecided has the changed paths of the groups that both sides changed, and those that dropCommittedChange dropped.
	isDecided map[string]bool
}

// mergeGroups resolves each replaced directory and atomic group that both sides changed, and the conflicts of committed. It returns the other changes.
func (m *merger) mergeGroups(ctx context.Context, changes changeList, replacedHere []string, committed map[string]*pb.Conflict) (changeList, error) {
	replacedDirectories, err := m.listContendedReplacements(ctx, changes, replacedHere)
	if err != nil {
		return nil, err
	}
	g := groupMerger{merger: m, classifier: newClassifier(ctx, m.rules, m.capture, m.capture.Tree, m.savedTree, m.head), isDecided: map[string]bool{}}
	requestedChoices := maps.Clone(m.choices) // mergeGroup adds the roots of groups.
	for _, directory := range replacedDirectories {
		if err := g.mergeGroup(ctx, pathrules.NewSubtreeGroup(directory), reasonReplaced); err != nil {
			return nil, err
		}
	}
	isVisited := map[*pathrules.Group]bool{nil: true}
	for _, listed := range changes {
		if !isVisited[listed.group] && !g.isDecided[listed.GetPath()] {
			isVisited[listed.group] = true
			if err := g.mergeGroup(ctx, listed.group, reasonAtomic); err != nil {
				return nil, err
			}
		}
	}
	if err := g.mergeRevertedReplays(ctx, changes); err != nil {
		return nil, err
	}
	g.mergeCommittedChanges(changes, committed, requestedChoices)
	return slices.DeleteFunc(slices.Clone(changes), func(listed listedChange) bool { return g.isDecided[listed.GetPath()] }), g.classifier.readErr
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
	if reason == reasonReplaced && len(upstreamPaths) > 0 {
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
	if _, isGit := group.FindGitDirectory(g.savedTree, g.capture.Tree, g.head); isGit && reason == reasonAtomic {
		return g.mergeGitGroup(ctx, g.classifier, group, ownPaths, upstreamPaths, choice)
	}
	if choice == neither {
		for _, path := range upstreamPaths {
			g.unresolved[path] = reason
		}
		return nil
	}
	repositories := map[string][]string{}
	for _, path := range paths {
		if directory, ok := g.classifier.FindGitDirectory(path); ok {
			repositories[directory] = append(repositories[directory], path)
		} else if choice == ours {
			g.entries[path] = g.capture.Tree.Get(path)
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
func (g groupMerger) checkDirectoryChoice(directory string, choice side, ownPaths, upstreamPaths []string) side {
	if choice == neither || choice == g.getChoice(directory) {
		return choice
	}
	droppedPaths := upstreamPaths
	if choice == theirs {
		droppedPaths = ownPaths
	}
	if slices.ContainsFunc(droppedPaths, func(path string) bool { return g.getChoice(path) != choice }) {
		g.unresolved[directory] = "one side deleted it and created it again; --ours or --theirs for a path below it needs the same for it too"
		return neither
	}
	return choice
}

// expandGroup joins group with the groups that share a changed path with it, and lists the paths that each side changed there.
func (g groupMerger) expandGroup(group *pathrules.Group) (_ *pathrules.Group, ownPaths, upstreamPaths []string) {
	for {
		joined, isJoined := group, map[*pathrules.Group]bool{nil: true}
		listChanges := func(tree manifest.Tree) []string {
			return slices.DeleteFunc(listDifferences(g.savedTree, tree, group), func(path string) bool {
				class := g.classifier.Classify(path)
				if !isJoined[class.Group] && class.Group.Directory == group.Directory {
					joined, isJoined[class.Group] = joined.Join(class.Group), true
				}
				return class.Role == pathrules.Lock && tree.Get(path).Exists()
			})
		}
		ownPaths, upstreamPaths = listChanges(g.capture.Tree), listChanges(g.head)
		if joined.GetKey() == group.GetKey() {
			return group, ownPaths, upstreamPaths
		}
		group = joined
	}
}

// findGroupChoice returns the side that --ours and --theirs give any path of group.
func (g groupMerger) findGroupChoice(group *pathrules.Group, changedPaths []string) (side, error) {
	isChosen := map[side]bool{}
	for _, path := range changedPaths {
		isChosen[g.getChoice(group.FindRoot(path))] = true
	}
	var named []side
	for path, choice := range g.choices {
		if group.Contains(path) && choice != neither {
			named = append(named, choice)
		}
	}
	// A path in the group is nearer than a directory above it.
	if len(named) > 0 {
		isChosen = map[side]bool{ours: slices.Contains(named, ours), theirs: slices.Contains(named, theirs)}
	}
	switch {
	case isChosen[ours] && isChosen[theirs]:
		return neither, apierror.New(apierror.InvalidArgument, "--ours and --theirs both cover the atomic group of %q, which takes one side as a whole",
			changedPaths[0])
	case isChosen[ours]:
		return ours, nil
	case isChosen[theirs]:
		return theirs, nil
	default:
		return neither, nil
	}
}

// listDifferences returns, in path order, the paths of group whose content differs between two trees.
// Its cost is that of the smaller of the group and the trees' difference, within a constant factor.
func listDifferences(from, to manifest.Tree, group *pathrules.Group) []string {
	for limit := 256; ; limit *= 4 {
		if paths, ok := scanGroup(from, to, group, limit); ok {
			return paths
		} else if paths, ok := scanDifference(from, to, group, limit); ok {
			return paths
		}
	}
}

// scanGroup is listDifferences, unless the group has more than limit entries.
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

// scanDifference is listDifferences, unless the trees differ at more than limit paths.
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
