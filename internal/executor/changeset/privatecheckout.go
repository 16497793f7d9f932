package changeset

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/gitrepo"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/renames"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A private checkout is left out of a commit only with a proof that `git switch` restores it from the refs and objects which that commit saves:
//
//   - The index has the tree of the commit that HEAD's branch names, apart from shared paths.
//   - Each skipped file has the bytes of its entry's blob, and the repository has that blob. So does the file of each changed entry.
//   - Each skipped deletion is that of a path which only the saved index has, or of a file that moved with the directory of one.
//   - No skipped output is required.
//   - The other changes are a valid delta without the skipped ones, and split no atomic group.
//
// The workspace's checkout must stay valid too. While HEAD is skipped, so is every deletion of an object and every other file of
// the checkout's state, and the index and the tracked files follow only the workspace's branch.
//
// Without that proof nothing of the work tree is skipped. See journal/private-checkouts.md.

// The reasons for which a private checkout's paths are skipped.
const (
	ReasonPrivateCheckout = "part of a private Git checkout, whose branch is saved"
	ReasonPrivateOutput   = "regenerable, in a private Git checkout"
	reasonRetainedObject  = "deletion of a Git object, which the workspace's checkout may need"
	reasonFetchedBranch   = "update of the workspace's Git branch from a remote, by a private checkout"
)

// A sharedError says why a checkout is saved as under the rule shared.
type sharedError string

func (e sharedError) Error() string { return string(e) }

// getWorkTreeSetting matches each config that may move the work tree away from the parent of the Git directory.
var getWorkTreeSetting = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?im)(^|\])\s*worktree\s*=`) })

// CheckoutInput is the argument of FindPrivateCheckouts.
type CheckoutInput struct {
	Rules   *pathrules.Rules
	Outputs *Outputs
	// Changes are those from Saved to Own that the commit would save under the rule shared.
	Saved, Own gitindex.Source
	Changes    List
	// Selection has the paths of --path, and Included those of --save. Either may be nil.
	Selection, Included snapshot.Selection
	FindMoves           func() (Moves, error)
}

func (c CheckoutInput) isIncluded(path string) bool {
	return c.Included != nil && c.Included.Contains(path)
}

// PrivateCheckouts is what a commit leaves out. The zero value leaves out nothing.
type PrivateCheckouts struct {
	// Reasons has the skipped changes by path.
	Reasons map[string]string
	// WorkTrees are those whose files are skipped.
	WorkTrees []string
	// Conflicts gives, by path, each moved branch of the base that no checkout of the mount matches.
	Conflicts map[string]string
	// Warnings describe the checkouts that are saved for lack of a proof, and so move the workspace to another branch.
	Warnings []string
}

// FindPrivateCheckouts examines each repository whose HEAD is among the changes. It reads nothing if there is none.
func FindPrivateCheckouts(ctx context.Context, input CheckoutInput) (result PrivateCheckouts, _ error) {
	for _, listed := range input.Changes {
		prefix, isHead := strings.CutSuffix(listed.GetPath(), ".git/HEAD")
		if !isHead || listed.Group == nil || prefix != "" && !strings.HasSuffix(prefix, "/") {
			continue
		}
		if directory, _ := listed.Group.FindGitDirectory(input.Saved.Tree, input.Own.Tree); directory != prefix+".git" ||
			!pathrules.IsGitDirectory(input.Saved.Tree, directory) || !pathrules.IsGitDirectory(input.Own.Tree, directory) {
			continue
		}
		c := &checkoutPlan{
			CheckoutInput: input, prefix: prefix, gitDirectory: prefix + ".git", reasons: map[string]string{},
			savedRepository: gitrepo.Open(ctx, input.Saved, prefix+".git"), ownRepository: gitrepo.Open(ctx, input.Own, prefix+".git"),
		}
		baseBranch, branch := c.savedRepository.ReadBranch(), c.ownRepository.ReadBranch()
		isPrivate := branch != baseBranch && !c.isIncluded(listed.GetPath())
		var err error
		if isPrivate {
			err = c.plan(ctx, baseBranch, branch)
		}
		err = cmp.Or(c.savedRepository.Err, c.ownRepository.Err, err)
		if reason, isShared := errors.AsType[sharedError](err); isShared {
			result.Warnings = append(result.Warnings, fmt.Sprintf("the workspace's checkout of %q moves from %s to %s, because %s",
				c.gitDirectory, describeBranch(baseBranch), describeBranch(branch), reason))
			continue
		} else if err == nil && !isPrivate {
			continue
		} else if err != nil {
			return PrivateCheckouts{}, err
		}
		if result.Reasons == nil {
			result.Reasons, result.Conflicts = map[string]string{}, map[string]string{}
		}
		maps.Copy(result.Reasons, c.reasons)
		if c.unmatchedBranch != "" {
			result.Conflicts[c.gitDirectory+"/"+c.unmatchedBranch] = strings.TrimPrefix(c.unmatchedBranch, "refs/heads/")
		} else if c.skipsFiles {
			result.WorkTrees = append(result.WorkTrees, strings.TrimSuffix(prefix, "/"))
		}
	}
	return result, nil
}

func describeBranch(ref string) string {
	if ref == "" {
		return "a detached HEAD"
	}
	return fmt.Sprintf("the branch %q", strings.TrimPrefix(ref, "refs/heads/"))
}

// Undo returns own with the entries of saved at the skipped paths.
func (p PrivateCheckouts) Undo(saved, own manifest.Tree) manifest.Tree {
	entries := make([]manifest.Entry, 0, len(p.Reasons))
	for _, path := range sortKeys(p.Reasons) {
		entries = append(entries, saved.Get(path))
	}
	return own.Apply(entries)
}

// IsSkippedOutput reports whether the captured entry is regenerable, and belongs to one of WorkTrees.
func (p PrivateCheckouts) IsSkippedOutput(outputs *Outputs, entry manifest.Entry) bool {
	return len(p.WorkTrees) > 0 && outputs.IsRegenerable(entry) && slices.Contains(p.WorkTrees, findWorkTree(outputs.own, entry.Path))
}

// findWorkTree returns the innermost directory above path that has an entry .git, or else the root.
func findWorkTree(tree manifest.Tree, path string) string {
	for path != "" {
		if path, _ = manifest.SplitPath(path); tree.Get(manifest.JoinPath(path, ".git")).Exists() {
			break
		}
	}
	return path
}

// A checkoutPlan is the decision for one repository.
type checkoutPlan struct {
	CheckoutInput
	// prefix turns a name of the index into a path.
	prefix, gitDirectory           string
	savedRepository, ownRepository *gitrepo.Repository
	savedIndex, ownIndex           gitindex.Entries

	reasons         map[string]string
	skipsFiles      bool
	unmatchedBranch string
}

func (c *checkoutPlan) isShared(path string) bool {
	return c.Rules.IsGitShared(path) || c.isIncluded(path)
}

func (c *checkoutPlan) plan(ctx context.Context, baseBranch, branch string) error {
	if err := c.checkBranches(ctx, baseBranch, branch); err != nil {
		return err
	}
	if err := c.readIndexes(ctx); err != nil {
		return err
	}
	if !c.matchesCommit(c.ownRepository.ReadRef(branch)) {
		return sharedError("the index has an uncommitted change")
	}
	unproved, err := c.skipTrackedFiles()
	if err == nil {
		err = c.proveFiles(ctx, unproved)
	}
	if err != nil {
		return err
	}
	if commitID := c.ownRepository.ReadRef(baseBranch); baseBranch != "" && !bytes.Equal(c.savedRepository.ReadRef(baseBranch), commitID) {
		switch {
		case commitID == nil: // The saved HEAD would name no commit.
			return sharedError("the run renamed or deleted the former")
		case c.matchesCommit(commitID): // The index and the files must be those of the new commit, or the next run's commit would revert that.
			clear(c.reasons)
			c.skipGitFiles()
			return c.skipDirectories()
		case !c.skipFetchedBranch(baseBranch, commitID):
			clear(c.reasons)
			c.unmatchedBranch = baseBranch
			return nil
		}
	}
	c.skipsFiles = true
	c.skipGitFiles()
	c.skipMovedFiles()
	if err := c.skipOutputs(); err != nil {
		return err
	}
	return c.skipDirectories()
}

// checkBranches requires that the workspace's checkout can stay on baseBranch, whatever the run did to branch.
func (c *checkoutPlan) checkBranches(ctx context.Context, baseBranch, branch string) error {
	switch {
	case branch == "":
		return sharedError("no branch has the run's checkout")
	case !c.hasSupportedState():
		return sharedError("an operation is in progress, or the repository has core.worktree or an unsupported format")
	case baseBranch != "" && c.savedRepository.ReadRef(baseBranch) == nil && isFileOrLink(c.Saved.Tree.Get(c.gitDirectory+"/"+baseBranch)):
		return sharedError("the former is a symbolic ref")
	}
	for _, source := range []gitindex.Source{c.Saved, c.Own} {
		if isTracked, err := gitindex.NewTracker(source).IsTrackedAtOrBelow(ctx, strings.TrimSuffix(c.prefix, "/")); isTracked || err != nil {
			return cmp.Or(err, error(sharedError("an outer repository tracks its work tree")))
		}
	}
	return nil
}

// hasSupportedState is false for a format outside the supported list, a work tree elsewhere, and an operation in progress.
func (c *checkoutPlan) hasSupportedState() bool {
	for _, repository := range []*gitrepo.Repository{c.savedRepository, c.ownRepository} {
		config, isSupported := repository.ReadFile("config")
		workTreeConfig, isWorkTreeConfigSupported := repository.ReadFile("config.worktree")
		if !isSupported || !isWorkTreeConfigSupported || pathrules.FindUnsupportedGitSetting(config) != "" ||
			getWorkTreeSetting().MatchString(config+"\n"+workTreeConfig) {
			return false
		}
	}
	return !slices.ContainsFunc([]manifest.Tree{c.Saved.Tree, c.Own.Tree}, func(tree manifest.Tree) bool {
		return pathrules.HasGitOperation(tree, c.gitDirectory) || tree.Get(c.gitDirectory+"/commondir").Exists()
	})
}

// readIndexes also requires equal submodules, because their checkouts are saved.
func (c *checkoutPlan) readIndexes(ctx context.Context) error {
	savedIndex, isSavedSupported, savedErr := c.Saved.ReadEntries(ctx, c.gitDirectory+"/index")
	ownIndex, isOwnSupported, ownErr := c.Own.ReadEntries(ctx, c.gitDirectory+"/index")
	if err := cmp.Or(savedErr, ownErr); err != nil {
		return err
	}
	listSubmodules := func(index gitindex.Entries) (submodules []string) {
		for _, entry := range index {
			if entry.Mode == gitindex.ModeSubmodule {
				submodules = append(submodules, string(entry.ObjectID)+string(entry.Name))
			}
		}
		return submodules
	}
	if !isSavedSupported || !isOwnSupported {
		return sharedError("the index has a conflict or an unsupported form")
	} else if !slices.Equal(listSubmodules(savedIndex), listSubmodules(ownIndex)) {
		return sharedError("the run changed the commit of a submodule")
	}
	c.savedIndex, c.ownIndex = savedIndex, ownIndex
	return nil
}

func (c *checkoutPlan) matchesCommit(commitID []byte) bool {
	isShared := func(name string) bool { return c.Rules.IsGitShared(c.prefix + name) }
	return c.ownRepository.MatchesTree(c.ownIndex, c.ownRepository.ReadCommitTree(commitID), isShared)
}

// skipFetchedBranch skips the move of baseBranch to commitID, and reports true, if that only repeats a remote-tracking branch
// which the run has not pushed, as after `git pull`.
func (c *checkoutPlan) skipFetchedBranch(baseBranch string, commitID []byte) bool {
	refPath := c.gitDirectory + "/" + baseBranch
	if _, isRepacked := c.Changes.Find(c.gitDirectory + "/packed-refs"); isRepacked && !isFileOrLink(c.Saved.Tree.Get(refPath)) {
		return false
	}
	isFetched := func(remote string) bool {
		ref := "refs/remotes/" + remote + strings.TrimPrefix(baseBranch, "refs/heads")
		reflog, _ := c.ownRepository.ReadFile("logs/" + ref)
		isPushed := reflog == "" || strings.HasSuffix(reflog, "\tupdate by push\n")
		return bytes.Equal(c.ownRepository.ReadRef(ref), commitID) && (!isPushed || bytes.Equal(c.savedRepository.ReadRef(ref), commitID))
	}
	if !slices.ContainsFunc(c.ownRepository.ListRemotes(), isFetched) {
		return false
	}
	for _, path := range []string{refPath, c.gitDirectory + "/logs/" + baseBranch} {
		if _, isChanged := c.Changes.Find(path); isChanged {
			c.reasons[path] = reasonFetchedBranch
		}
	}
	return true
}

// skipGitFiles skips the state of the checkout, with its index if skipsFiles is set, and the deletions of objects.
// Git pruned those against the mount's HEAD, index and reflog, and not against the workspace's.
func (c *checkoutPlan) skipGitFiles() {
	for _, listed := range c.Changes {
		name, isInside := strings.CutPrefix(listed.GetPath(), c.gitDirectory+"/")
		if !isInside || manifest.IsWithin(name, "worktrees") {
			continue
		}
		before, after := listed.GetEntries()
		switch part := pathrules.FindGitPart(name, before.Kind, after.Kind); {
		case manifest.IsWithin(name, "objects"):
			if !after.Exists() {
				c.reasons[after.Path] = reasonRetainedObject
			}
		case !c.skipsFiles && (name == "index" || strings.HasPrefix(name, "sharedindex.")):
		case name == "HEAD", part == pathrules.GitCheckout, part == pathrules.GitLastResult, part == pathrules.GitHeadLog:
			c.reasons[after.Path] = ReasonPrivateCheckout
		}
	}
}

// allWorkTreeChanges iterates over the changes below the work tree that are outside its Git directory, and not shared.
func (c *checkoutPlan) allWorkTreeChanges(yield func(Change) bool) {
	for _, listed := range c.Changes {
		path := listed.GetPath()
		if strings.HasPrefix(path, c.prefix) && !manifest.IsWithin(path, c.gitDirectory) && !c.isShared(path) && !yield(listed.Expand()) {
			return
		}
	}
}

// skipTrackedFiles skips each change of a path that either index has, and returns the entries that need a proof: those of a changed file,
// and the changed ones, whose file the run may have reverted. Storage keeps any other file as it is, with its uncommitted edit.
func (c *checkoutPlan) skipTrackedFiles() (unproved gitindex.Entries, _ error) {
	for change := range c.allWorkTreeChanges {
		name := change.After.Path[len(c.prefix):]
		entry, isTracked := c.ownIndex.Find(name)
		_, wasTracked := c.savedIndex.Find(name)
		switch {
		case !isTracked && !wasTracked, entry.Mode == gitindex.ModeSubmodule && change.After.Kind == manifest.Directory:
			continue
		case isTracked:
			unproved = append(unproved, entry)
		case isFileOrLink(change.After):
			return nil, sharedError(fmt.Sprintf("the former tracks %q, and the latter does not", change.After.Path))
		}
		c.reasons[change.After.Path] = ReasonPrivateCheckout
	}
	savedEntries := c.savedIndex
	for _, entry := range c.ownIndex {
		for len(savedEntries) > 0 && bytes.Compare(savedEntries[0].Name, entry.Name) < 0 {
			savedEntries = savedEntries[1:]
		}
		if len(savedEntries) > 0 && savedEntries[0].Equal(entry) {
			continue
		}
		path := c.prefix + string(entry.Name)
		isExcluded := !c.Saved.Tree.Get(path).Exists() && c.Rules.IsExcluded(path, false) // No commit saves it, and the capture lacks it.
		if c.reasons[path] == "" && !c.isShared(path) && !isExcluded {
			unproved = append(unproved, entry)
		}
	}
	return unproved, nil
}

// proveFiles returns a sharedError unless the repository has the blob of each entry, and the entry's file has its bytes.
func (c *checkoutPlan) proveFiles(ctx context.Context, entries gitindex.Entries) error {
	if slices.ContainsFunc(entries, func(entry gitindex.Entry) bool { return !c.ownRepository.HasObject(entry.ObjectID) }) {
		return sharedError("the repository lacks the blob of a changed file")
	}
	group, ctx := errgroup.WithContext(ctx)
	for batch := range slices.Chunk(entries, len(entries)/runtime.GOMAXPROCS(0)+1) {
		group.Go(func() error {
			for _, entry := range batch {
				path := c.prefix + string(entry.Name)
				isMatch, err := gitrepo.MatchesBlob(ctx, c.Own, c.Own.Tree.Get(path), entry)
				if err = cmp.Or(err, ctx.Err()); !isMatch || err != nil {
					return cmp.Or(err, error(sharedError(fmt.Sprintf("%q has an uncommitted change, or a filter converts it", path))))
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// skipOutputs skips the regenerable paths of the work tree, which were built from its sources, unless they are required or saved per path.
func (c *checkoutPlan) skipOutputs() error {
	workTrees, hasOutputs := map[string]string{}, false
	for change := range c.allWorkTreeChanges {
		path, tree := change.After.Path, c.Own.Tree
		if !change.After.Exists() {
			tree = c.Saved.Tree
		}
		if c.reasons[path] != "" || !change.HasFileOrLink() && change.Before.Kind == change.After.Kind || !c.Outputs.IsRegenerableChange(change) {
			continue
		}
		parent, _ := manifest.SplitPath(path)
		if _, isKnown := workTrees[parent]; !isKnown {
			workTrees[parent] = manifest.GetPrefix(findWorkTree(tree, path))
		}
		if workTrees[parent] == c.prefix {
			c.reasons[path], hasOutputs = ReasonPrivateOutput, true
		}
	}
	if !hasOutputs {
		return nil
	}
	moves, err := c.FindMoves()
	if err != nil {
		return err
	}
	isSaved := func(path string) bool { return c.reasons[path] == "" && !c.Outputs.IsInRepository(path) }
	hasSavedDeletion := slices.ContainsFunc(c.Changes.ListDeletedPaths(), isSaved)
	moves = slices.DeleteFunc(slices.Clone(moves), func(move renames.Move) bool { return !isSaved(move.Source) || move.Target == "" && !hasSavedDeletion })
	optional := FindOptionalChanges(OptionalInput{Outputs: c.Outputs, Changes: c.Changes, Moves: moves, Selection: c.Selection, Included: c.Included})
	maps.DeleteFunc(c.reasons, func(path, reason string) bool {
		return reason == ReasonPrivateOutput && (optional.IsRequired(path) || optional.IsSavedPerPath(path))
	})
	return nil
}

// skipDirectories skips the creation of each directory that only skipped entries need, and the deletion of each that keeps one.
// It returns a sharedError if the other changes are no valid delta, or have a part of an atomic group.
func (c *checkoutPlan) skipDirectories() error {
	// Each has directories: those with a skipped new entry, with a saved entry, and with an entry that stays because its change is skipped.
	hasSkippedEntry, hasSavedEntry, keepsEntry := map[string]bool{}, map[string]bool{}, map[string]bool{}
	isGroupSkipped := map[*pathrules.Group]bool{}
	for _, listed := range slices.Backward(c.Changes) { // An entry comes after its directory.
		change := listed.Expand()
		path := change.After.Path
		switch isCreated := change.After.Kind == manifest.Directory && change.Before.Kind != manifest.Directory; {
		case isCreated && hasSavedEntry[path] && change.Before.Exists() && c.reasons[path] == ReasonPrivateCheckout:
			return sharedError(fmt.Sprintf("%q is a tracked file of the former, and has untracked files in the latter", path))
		case isCreated && hasSavedEntry[path]:
			delete(c.reasons, path)
		case isCreated && hasSkippedEntry[path] && !change.Before.Exists() && !manifest.IsWithin(path, c.gitDirectory), keepsEntry[path] && !change.After.Exists():
			c.reasons[path] = cmp.Or(c.reasons[path], ReasonPrivateCheckout)
		case keepsEntry[path] && change.After.Kind != manifest.Directory && c.reasons[path] == "":
			return sharedError(fmt.Sprintf("%q has tracked files in the former, and is an untracked file in the latter", path))
		}
		isSkipped := c.reasons[path] != ""
		if change.Group != nil && !manifest.IsWithin(path, c.gitDirectory) {
			if wasSkipped, isKnown := isGroupSkipped[change.Group]; isKnown && wasSkipped != isSkipped {
				return sharedError(fmt.Sprintf("only a part of the atomic group of %q is tracked", path))
			}
			isGroupSkipped[change.Group] = isSkipped
		}
		parent, _ := manifest.SplitPath(path)
		hasSkippedEntry[parent] = hasSkippedEntry[parent] || isSkipped && change.After.Exists()
		hasSavedEntry[parent] = hasSavedEntry[parent] || !isSkipped && change.After.Exists()
		keepsEntry[parent] = keepsEntry[parent] || isSkipped && change.Before.Exists()
	}
	return nil
}
