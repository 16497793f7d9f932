package changeset

import (
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// OptionalInput is the argument of FindOptionalChanges.
type OptionalInput struct {
	Outputs *Outputs
	Changes List
	Moves   Moves
	// Selection has the paths of --path, and Included those of --save. Either may be nil.
	Selection, Included snapshot.Selection
	// IsSent says that the caller sent the changes without a mount, and so has no other copy.
	IsSent bool
}

// OptionalChanges is the one decision of which changes another commit can displace. Roles, merges and checks read it, and never the rules.
//
// A regenerable change is required if the caller named, saved or sent it, or if it is the target of a move. Any other may yield to
// upstream's change of the same path. It is also optional, which means omitted after any other commit, unless the remaining changes need it,
// it is saved per path, or it is a deletion below a root that the run has not rebuilt.
type OptionalChanges struct {
	*Outputs
	// OmittedMoves maps the targets of the moves between optional paths to their sources.
	OmittedMoves map[string]string
	// SavesCacheFiles says that a change IsSavedPerPath.
	SavesCacheFiles bool

	isRequired, isOptional, isSavedPerPath map[string]bool
}

// FindOptionalChanges decides about input.Changes. Without the optional ones, they are a valid delta.
func FindOptionalChanges(input OptionalInput) *OptionalChanges {
	o := &OptionalChanges{Outputs: input.Outputs, isRequired: map[string]bool{}, isOptional: map[string]bool{}, isSavedPerPath: map[string]bool{}}
	sources := map[string]string{}
	for _, move := range input.Moves {
		if move.Target != "" && (sources[move.Target] == "" || !o.IsRegenerable(manifest.Entry{Path: move.Source})) {
			sources[move.Target] = move.Source
		}
	}
	o.OmittedMoves = input.removeOmittedMoves(sources)
	for target := range sources {
		o.isRequired[target] = true
	}
	mayEnterCache, isRebuilt := input.Moves.mayEnterCache(o.Outputs), map[string]bool{}
	isHookDirectory := o.findNewHookDirectories(input.Changes)
	var deletions []manifest.Entry
	for c := range input.Changes.All() {
		path := c.After.Path
		switch {
		case c.Group != nil && o.IsOutput(c.After):
			o.isRequired[path] = true
		case !o.IsRegenerableChange(c):
		case o.isRequired[path] || input.isRequested(c):
			o.isRequired[path] = true
		case !c.After.Exists():
			deletions = append(deletions, c.Before)
		case isFileOrLink(c.After) && (mayEnterCache && o.IsPartlySavable(path) || len(isHookDirectory) > 0 && IsBelowAny(path, isHookDirectory)):
			o.SavesCacheFiles, o.isSavedPerPath[path] = true, true
		default:
			o.isOptional[path], isRebuilt[o.getClass(c.After).root] = true, true
		}
	}
	for _, entry := range deletions {
		if isRebuilt[o.getClass(entry).root] {
			o.isOptional[entry.Path] = true
		}
	}
	o.removeNeededChanges(input.Changes)
	return o
}

// Contains reports whether storage omits the change of path if another commit came first.
func (o *OptionalChanges) Contains(path string) bool { return o.isOptional[path] }

// IsSavedPerPath reports whether the regenerable file at path yields only to upstream's change of that path. That holds in a cache directory
// to which a source may have moved, and for the hooks that the commit's Git configuration newly names.
func (o *OptionalChanges) IsSavedPerPath(path string) bool { return o.isSavedPerPath[path] }

// IsDisplaceable reports whether upstream's change of path refuses no commit, even without --merge.
func (o *OptionalChanges) IsDisplaceable(path string) bool {
	return o.isOptional[path] || o.SavesCacheFiles && o.MayYield(path)
}

// IsRequired reports whether path never yields, even if it is regenerable.
func (o *OptionalChanges) IsRequired(path string) bool { return o.isRequired[path] }

// MayYield reports whether upstream's change of path can replace the mount's.
func (o *OptionalChanges) MayYield(path string) bool {
	return !o.isRequired[path] && o.IsRegenerablePath(path)
}

// removeNeededChanges removes the directories above each entry that is saved, and the deletions below each directory that is removed.
func (o *OptionalChanges) removeNeededChanges(changes List) {
	if len(o.isOptional) == 0 {
		return
	}
	isNeeded, isRemoved := map[string]bool{"": true}, map[string]bool{}
	for c := range changes.All() {
		path := c.After.Path
		parent, _ := manifest.SplitPath(path)
		if isRemoved[parent] {
			delete(o.isOptional, path)
		}
		if o.isOptional[path] {
			continue
		}
		if c.Before.Kind == manifest.Directory && c.After.Kind != manifest.Directory {
			isRemoved[path] = true
		}
		for ; c.After.Exists() && !isNeeded[parent]; parent, _ = manifest.SplitPath(parent) {
			isNeeded[parent] = true
			delete(o.isOptional, parent)
		}
	}
}

// isRequested reports whether the caller asked for the regenerable change c. --path does so with a path that is regenerable itself.
func (input OptionalInput) isRequested(c Change) bool {
	if input.IsSent || input.Included != nil && input.Included.Contains(c.After.Path) {
		return true
	} else if input.Selection == nil {
		return false
	}
	entry := c.After
	if !entry.Exists() {
		entry = c.Before
	}
	parent, _ := manifest.SplitPath(input.Outputs.getClass(entry).root)
	return !input.Selection.Contains(parent)
}

// removeOmittedMoves removes from sources, which is by target, and returns the moves between regenerable paths from a root that the run has rebuilt.
// The deletion of such a source is optional, and so is omitted together with its target.
func (input OptionalInput) removeOmittedMoves(sources map[string]string) map[string]string {
	if len(sources) == 0 {
		return nil
	}
	o, isRebuilt := input.Outputs, map[string]bool{}
	for c := range input.Changes.All() {
		_, isMoved := sources[c.After.Path]
		if !isMoved && isFileOrLink(c.After) && o.IsRegenerableChange(c) && !input.isRequested(c) && (c.Before.Exists() || !o.rules.IsExcluded(c.After.Path, false)) {
			isRebuilt[o.getClass(c.After).root] = true
		}
	}
	omitted, targetsBySource := map[string]string{}, map[string][]string{}
	for target, source := range sources {
		// A commit of some paths may save one half of a move. If it selects neither, a later commit decides.
		if s := input.Selection; s != nil && (s.Contains(source) || s.Contains(target) || s.IsAncestor(source)) {
			continue
		}
		c, _ := input.Changes.Find(source)
		isOmittedSource := c.Before.Exists() && o.IsRegenerableChange(c) && !input.isRequested(c) && isRebuilt[o.getClass(c.Before).root]
		if isOmittedSource && o.IsRegenerablePath(target) && !o.rules.IsExcluded(target, false) {
			omitted[target], targetsBySource[source] = source, append(targetsBySource[source], target)
		}
	}
	// A move that is saved overwrites its target, so an earlier move of that file must be saved too.
	saved := slices.DeleteFunc(sortKeys(sources), func(target string) bool { return omitted[target] != "" })
	for index := 0; index < len(saved); index++ {
		saved = append(saved, targetsBySource[saved[index]]...)
		delete(targetsBySource, saved[index])
		delete(omitted, saved[index])
	}
	maps.DeleteFunc(sources, func(target, _ string) bool { return omitted[target] != "" })
	return omitted
}
