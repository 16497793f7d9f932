package merge

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pathglob"
)

const (
	reasonGitLoss         = "the chosen side would drop a Git ref or object that only the other side has"
	reasonGitCheckoutLoss = "the chosen side has this branch checked out, and only the other side has moved it: choose the other side"
)

// gitHistory matches paths relative to a Git directory.
var gitHistory = pathglob.New("{objects/**,refs/**,packed-refs,reftable/**}")

// gitChooser applies --ours or --theirs to a Git directory that has a conflict. It is a three-way merge of units,
// in which the chosen side decides only the units that both changed. A unit is a ref, wherever it is stored; the state
// of one checkout; a section of config; or any other file.
//
// The result has every object of either side, so whatever a ref, reflog or index of the result names is present.
type gitChooser struct {
	*gitRepository
	chosen, other *gitVersion
	// changedUnits has the units that the chosen side changed.
	changedUnits map[string]bool
	packedRefs   map[*gitVersion]map[string]string
	// isCheckedOut has the branches that must exist in the result.
	isCheckedOut map[string]bool
}

// chooseGitDirectory resolves paths, which either side changed in a Git directory that is part of a larger group.
func (m *Merger) chooseGitDirectory(ctx context.Context, classifier *pathrules.Classifier, directory string, paths []string, choice Side) error {
	r := m.newGitRepository(directory)
	for _, path := range paths {
		for _, version := range []*gitVersion{r.own, r.upstream} {
			if version.Get(path).HasSameContent(r.base.Get(path)) {
				continue
			}
			if err := r.addChange(ctx, version, path, classifier.FindRole(path).Role); err != nil {
				return err
			}
		}
	}
	return r.applyChoice(ctx, choice)
}

func (r *gitRepository) applyChoice(ctx context.Context, choice Side) error {
	g := &gitChooser{
		gitRepository: r, chosen: r.own, other: r.upstream,
		changedUnits: map[string]bool{}, packedRefs: map[*gitVersion]map[string]string{}, isCheckedOut: map[string]bool{},
	}
	if choice == Theirs {
		g.chosen, g.other = g.other, g.chosen
	}
	paths := slices.Compact(slices.Sorted(slices.Values(slices.Concat(sortKeys(r.own.changes), sortKeys(r.upstream.changes)))))
	cause, err := g.explainAtomicity(ctx)
	if cause != "" {
		g.takeChosenSide(paths)
	} else if err == nil {
		err = g.mergeUnits(ctx, paths)
	}
	if apierror.HasCode(err, apierror.NotFound) {
		g.Unresolved[g.prefix+"refs"] = reasonGitAncestor
		return nil
	}
	return err
}

func (g *gitChooser) mergeUnits(ctx context.Context, paths []string) error {
	for _, version := range []*gitVersion{g.base, g.chosen, g.other} {
		content, err := g.readSmallFile(ctx, version, g.prefix+"packed-refs")
		if err != nil {
			return err
		}
		g.packedRefs[version] = parsePackedRefs(content)
	}
	if err := g.readConfigs(ctx); err != nil {
		return err
	}
	g.changedUnits = g.listChangedUnits(g.chosen)
	if err := g.mergeCheckouts(ctx); err != nil {
		return err
	}
	otherUnits := g.listChangedUnits(g.other)
	for _, path := range paths {
		g.mergePath(path, otherUnits)
	}
	if err := cmp.Or(g.mergeConfigs(ctx, g.chosen), g.applyCommandRecords(ctx)); err != nil {
		return err
	}
	refPaths, err := g.mergeRefs(ctx, paths)
	for _, path := range slices.Concat(paths, refPaths) {
		g.restoreParents(path)
	}
	return err
}

// takeChosenSide handles a repository that merges only as a whole. If the chosen side has it, it also gets the other side's new objects.
func (g *gitChooser) takeChosenSide(paths []string) {
	hasRepository := pathrules.IsGitDirectory(g.chosen.Tree, g.directory)
	if hasRepository && pathrules.IsGitDirectory(g.other.Tree, g.directory) && !slices.ContainsFunc(paths, g.chosen.hasChanged) {
		g.chosen, g.other = g.other, g.chosen // The conflict is in another part of a larger group.
	}
	var objectPaths []string
	for _, path := range paths {
		g.Entries[path] = g.chosen.Get(path)
		other, part := g.other.Get(path), g.other.changes[path].part
		switch isOnlyInOther := other.Kind == manifest.File && !other.HasSameContent(g.base.Get(path)) && !other.HasSameContent(g.chosen.Get(path)); {
		case !isOnlyInOther:
		case hasRepository && (part == pathrules.GitLooseObject || part == pathrules.GitPack):
			g.Entries[path], objectPaths = other, append(objectPaths, path)
		case gitHistory.Match(g.getName(path)):
			g.Unresolved[cmp.Or(g.directory, path)] = reasonGitLoss
		}
	}
	for _, path := range objectPaths {
		g.restoreParents(path)
	}
}

func (g *gitChooser) getUnit(path string) string {
	name := g.getName(path)
	if manifest.IsWithin(name, "worktrees") || cmp.Or(g.chosen.changes[path].part, g.other.changes[path].part) == pathrules.GitCheckout {
		return g.getCheckoutName(path)
	}
	return name
}

func (g *gitChooser) listChangedUnits(version *gitVersion) map[string]bool {
	isChanged := map[string]bool{}
	for path := range version.changes {
		if version.hasChanged(path) {
			isChanged[g.getUnit(path)] = true
		}
	}
	return isChanged
}

// mergeCheckouts keeps each checkout together with its branch.
// The chosen side has changed a checkout if it moved a branch that any version has checked out there.
// Its index then fits only its own value of its branch, so the other side's commits on that branch would have to be dropped.
func (g *gitChooser) mergeCheckouts(ctx context.Context) error {
	checkouts := map[*gitVersion]map[string][]string{}
	values := map[string]gitRefValues{}
	for _, version := range []*gitVersion{g.base, g.chosen, g.other} {
		refs, err := g.listCheckedOutRefs(ctx, version)
		if err != nil {
			return err
		}
		checkouts[version] = refs
		for checkout, names := range refs {
			for _, name := range names {
				if values[name], err = g.readRefValues(ctx, name); err != nil {
					return err
				}
				g.changedUnits[checkout] = g.changedUnits[checkout] || values[name].chosen != values[name].base
			}
		}
	}
	for checkout, names := range checkouts[g.chosen] {
		for _, name := range names {
			if value := values[name]; g.changedUnits[checkout] {
				g.isCheckedOut[name] = true
				if value.chosen == value.base && value.other != value.base && value.other != "" {
					g.Unresolved[g.prefix+name] = reasonGitCheckoutLoss
				}
			}
		}
	}
	for checkout, names := range checkouts[g.other] {
		for _, name := range names {
			g.isCheckedOut[name] = g.isCheckedOut[name] || !g.changedUnits[checkout] || !slices.Contains(checkouts[g.base][checkout], name)
		}
	}
	return nil
}

// getSource returns the version that supplies the file at path.
func (g *gitChooser) getSource(path string) *gitVersion {
	if g.changedUnits[g.getUnit(path)] {
		return g.chosen
	}
	return g.other
}

func (g *gitChooser) mergePath(path string, otherUnits map[string]bool) {
	name, unit, chosen, other := g.getName(path), g.getUnit(path), g.chosen.Get(path), g.other.Get(path)
	result := g.getSource(path).Get(path)
	if manifest.IsWithin(name, "objects") && !result.Exists() {
		if result = chosen; !result.Exists() {
			result = other
		}
	}
	// Either side's history depends on its own list of shallow commits.
	if name == "shallow" && g.changedUnits[unit] && otherUnits[unit] && !chosen.HasSameContent(other) {
		g.Unresolved[path] = reasonGitLoss
	}
	g.Entries[path] = result
}

// mergeRefs merges refs by value, because git moves them between loose files and packed-refs.
// It corrects what mergePath made of those files, and returns the paths of the loose refs that it wrote.
func (g *gitChooser) mergeRefs(ctx context.Context, paths []string) (writtenPaths []string, err error) {
	packedPath := g.prefix + "packed-refs"
	isCandidate := map[string]bool{}
	for _, refs := range g.packedRefs {
		for name := range refs {
			isCandidate[name] = true
		}
	}
	for _, path := range paths {
		if name := g.getName(path); strings.HasPrefix(name, "refs/") && g.getUnit(path) != mainCheckout {
			isCandidate[name] = true
		}
	}
	packedSource, isLive := g.getSource(packedPath), map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(isCandidate)) {
		path := g.prefix + name
		value, err := g.mergeRef(ctx, name)
		if err != nil {
			return nil, err
		}
		current := g.packedRefs[packedSource][name]
		if g.GetResult(path).Kind == manifest.File {
			if current, err = g.readRef(ctx, g.getSource(path), name); err != nil {
				return nil, err
			}
		}
		switch isLive[name] = value != ""; {
		case value == "" && g.GetResult(path).Kind == manifest.File:
			g.Entries[path] = manifest.Entry{Path: path}
		case value != "" && value != current:
			g.writeFile(path, value+"\n")
			writtenPaths = append(writtenPaths, path)
		}
		for ancestor := range manifest.Ancestors(name) {
			if isLive[name] && isLive[ancestor] {
				g.Unresolved[g.prefix+ancestor] = reasonGitLoss // A ref cannot be another's directory.
			}
		}
	}
	content, err := g.readSmallFile(ctx, packedSource, packedPath)
	if filtered := filterPackedRefs(content, isLive); filtered != content {
		g.writeFile(packedPath, filtered)
	}
	return writtenPaths, err
}

// mergeRef returns the value of a ref in the result, or "" if it has none.
func (g *gitChooser) mergeRef(ctx context.Context, name string) (string, error) {
	values, err := g.readRefValues(ctx, name)
	value := values.chosen
	if values.chosen == values.base {
		value = values.other
	} else if values.chosen == "" && values.other != "" && values.other != values.base {
		g.Unresolved[g.prefix+name] = reasonGitLoss
	}
	if g.isCheckedOut[name] {
		value = cmp.Or(value, values.chosen, values.other)
	}
	return value, err
}

// gitRefValues are the values of one ref, loose or packed. A version that lacks it has "".
type gitRefValues struct{ base, chosen, other string }

func (g *gitChooser) readRefValues(ctx context.Context, name string) (gitRefValues, error) {
	base, baseErr := g.readRef(ctx, g.base, name)
	chosen, chosenErr := g.readRef(ctx, g.chosen, name)
	other, otherErr := g.readRef(ctx, g.other, name)
	return gitRefValues{base, chosen, other}, cmp.Or(baseErr, chosenErr, otherErr)
}

func (g *gitChooser) readRef(ctx context.Context, version *gitVersion, name string) (string, error) {
	value, err := g.readLooseRef(ctx, version, name)
	return cmp.Or(value, g.packedRefs[version][name]), err
}

// restoreParents keeps the directories above path, if the result has it. git removes those that become empty.
func (g *gitChooser) restoreParents(path string) {
	for ancestor := range manifest.Ancestors(path) {
		if !g.GetResult(path).Exists() || len(ancestor) <= len(g.directory) {
			return
		}
		switch g.GetResult(ancestor).Kind {
		case manifest.Directory:
		case manifest.Absent:
			g.Entries[ancestor] = manifest.Entry{Path: ancestor, Kind: manifest.Directory, Mode: g.chosen.Get(g.prefix + "refs").Mode}
		default:
			g.Unresolved[ancestor] = reasonGitLoss
		}
	}
}

// parsePackedRefLine returns the ref of a line of packed-refs. The header and the line that peels a tag have none.
func parsePackedRefLine(line string) (name, value string, ok bool) {
	value, name, ok = strings.Cut(strings.TrimSuffix(line, "\n"), " ")
	return name, value, ok && strings.HasPrefix(name, "refs/") && manifest.ValidatePath(name) == nil
}

func parsePackedRefs(content string) map[string]string {
	refs := map[string]string{}
	for line := range strings.Lines(content) {
		if name, value, ok := parsePackedRefLine(line); ok {
			refs[name] = value
		}
	}
	return refs
}

// filterPackedRefs returns content with only the refs in isLive.
func filterPackedRefs(content string, isLive map[string]bool) string {
	var filtered strings.Builder
	isKept := true
	for line := range strings.Lines(content) {
		if name, _, ok := parsePackedRefLine(line); ok {
			isKept = isLive[name]
		}
		if isKept {
			filtered.WriteString(line)
		}
	}
	return filtered.String()
}
