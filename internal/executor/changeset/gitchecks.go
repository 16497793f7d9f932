package changeset

import (
	"cmp"
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/gitrepo"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A workTree is the saved and the captured state of one repository. It reads each index at most once.
type workTree struct {
	CheckoutInput
	prefix, gitDirectory           string
	savedRepository, ownRepository *gitrepo.Repository
	indexes                        map[*gitrepo.Repository]gitindex.Entries
	// checkouts caches the result of ListCheckoutsSince.
	checkouts        [][2][]byte
	hasReadCheckouts bool
}

// CheckGitChanges refuses a commit through which a run's Git commands would revert files of the workspace. input.Changes are those that it saves.
// isReplaced reports whether the run deleted a directory and created it again.
func CheckGitChanges(ctx context.Context, input CheckoutInput, isReplaced func(directory string) bool) error {
	checksSelection := input.Selection != nil && input.Rules.HasPrivateCheckout()
	if !checksSelection && !input.Rules.HasGitSharedRules() {
		return nil
	}
	workTrees, isWithinShared := map[string]*workTree{}, manifest.MemoizeWithinAny(input.Rules.MatchesGitShared)
	for _, listed := range input.Changes {
		path := listed.GetPath()
		isShared := isWithinShared(path)
		if !isShared && !checksSelection || input.isIncluded(path) || input.Outputs.IsInRepository(path) {
			continue
		}
		parent, _ := manifest.SplitPath(path)
		w, isKnown := workTrees[parent]
		if !isKnown {
			w = input.openWorkTree(ctx, workTrees, findWorkTree(input.Own.Tree, path))
			workTrees[parent] = w
		}
		var err error
		if change := listed.Expand(); w == nil {
			continue
		} else if !isShared {
			err = w.checkSelectedFile(ctx, change)
		} else if change.Before.Kind == manifest.File {
			err = cmp.Or(w.checkSharedDirectory(ctx, change, isReplaced), w.checkSharedFile(ctx, change))
		}
		if err = cmp.Or(w.savedRepository.Err, w.ownRepository.Err, err); err != nil {
			return err
		}
	}
	return nil
}

// openWorkTree returns the work tree at directory from workTrees, to which it adds a new one. It is nil unless both trees have its repository.
func (c CheckoutInput) openWorkTree(ctx context.Context, workTrees map[string]*workTree, directory string) *workTree {
	w, isKnown := workTrees[directory]
	gitDirectory := manifest.JoinPath(directory, ".git")
	if !isKnown && pathrules.IsGitDirectory(c.Saved.Tree, gitDirectory) && pathrules.IsGitDirectory(c.Own.Tree, gitDirectory) {
		w = &workTree{
			CheckoutInput: c, prefix: manifest.GetPrefix(directory), gitDirectory: gitDirectory, indexes: map[*gitrepo.Repository]gitindex.Entries{},
			savedRepository: gitrepo.Open(ctx, c.Saved, gitDirectory), ownRepository: gitrepo.Open(ctx, c.Own, gitDirectory),
		}
		workTrees[directory] = w
	}
	return w
}

// findEntry returns the entry of path in the index of repository.
func (w *workTree) findEntry(ctx context.Context, repository *gitrepo.Repository, path string) (_ gitindex.Entry, isTracked bool) {
	index, isKnown := w.indexes[repository]
	if !isKnown {
		source := w.Own
		if repository == w.savedRepository {
			source = w.Saved
		}
		var err error
		index, _, err = source.ReadEntries(ctx, w.gitDirectory+"/index")
		w.indexes[repository], repository.Err = index, cmp.Or(repository.Err, err)
	}
	return index.Find(path[len(w.prefix):])
}

func (w *workTree) hasOtherHead() bool {
	return !w.Own.Tree.Get(w.gitDirectory + "/HEAD").HasSameContent(w.Saved.Tree.Get(w.gitDirectory + "/HEAD"))
}

// checkSelectedFile refuses a tracked file of another branch than the workspace's, if the commit leaves out the repository.
func (w *workTree) checkSelectedFile(ctx context.Context, c Change) error {
	if w.Selection.Contains(w.gitDirectory+"/HEAD") || !w.hasOtherHead() {
		return nil
	}
	path := c.After.Path
	_, isTracked := w.findEntry(ctx, w.ownRepository, path)
	if _, wasTracked := w.findEntry(ctx, w.savedRepository, path); !isTracked && !wasTracked {
		return nil
	}
	return apierror.New(apierror.InvalidArgument, "Git tracks %q, and the mount is on another branch than the workspace; nothing was committed: "+
		"add --path %q to save the branch, name only untracked paths, or pass --save %[1]q to put the file on the workspace's branch", path, w.gitDirectory)
}

// checkSharedDirectory refuses the change of a saved file if the run removed the whole shared directory above it, as `git clean -x` does.
// `git rm` removes that with its last file, which the repository still has.
func (w *workTree) checkSharedDirectory(ctx context.Context, c Change, isReplaced func(directory string) bool) error {
	path := c.After.Path
	for directory := range manifest.Ancestors(path) {
		if directory == "" || !w.Rules.MatchesGitShared(directory) {
			continue
		} else if w.Own.Tree.Get(directory).Kind == manifest.Directory && !isReplaced(directory) {
			break
		} else if wasCommitted, err := w.matchesSavedIndex(ctx, c.Before); wasCommitted || err != nil {
			return err
		}
		return apierror.New(apierror.InvalidArgument, "the run removed the whole shared directory %q with %q, as `git clean -x` does; nothing was committed: "+
			"pass --save %[1]q to save that, or name the other changes with --path", directory, path)
	}
	return nil
}

// checkSharedFile refuses the change of a shared file if a checkout may have replaced what other runs wrote there.
func (w *workTree) checkSharedFile(ctx context.Context, c Change) error {
	path := c.After.Path
	entry, isTracked := w.findEntry(ctx, w.ownRepository, path)
	if isTracked {
		savedEntry, _ := w.findEntry(ctx, w.savedRepository, path)
		if !w.savedRepository.HasObject(entry.ObjectID) || c.After.Size == 0 && !entry.Equal(savedEntry) { // The run wrote that content.
			return nil
		}
		if isCheckedOut, err := gitrepo.MatchesBlob(ctx, w.Own, c.After, entry); !isCheckedOut {
			return err
		}
	} else if c.After.Exists() || !w.isRemovedByCheckout(path) {
		return nil
	}
	if wasCommitted, err := w.matchesSavedIndex(ctx, c.Before); wasCommitted && !w.hasOtherHead() || err != nil {
		return err
	}
	return apierror.New(apierror.InvalidArgument, "a Git command has reset the shared file %q, which would drop what other runs saved there; "+
		"nothing was committed: restore it, as with `git restore --source BRANCH`, or pass --save %[1]q to save that. "+
		"To prevent this, list it in .gitignore and run `git rm --cached`", path)
}

// matchesSavedIndex reports whether the saved file has the content of its entry in the saved index.
func (w *workTree) matchesSavedIndex(ctx context.Context, file manifest.Entry) (bool, error) {
	entry, wasTracked := w.findEntry(ctx, w.savedRepository, file.Path)
	if !wasTracked {
		return false, nil
	}
	return gitrepo.MatchesBlob(ctx, w.Saved, file, entry)
}

// isRemovedByCheckout reports whether the run has moved HEAD from a commit that has path to one that lacks it, without making that commit.
func (w *workTree) isRemovedByCheckout(path string) bool {
	r, name := w.ownRepository, path[len(w.prefix):]
	if !w.hasReadCheckouts {
		w.checkouts, w.hasReadCheckouts = r.ListCheckoutsSince(w.savedRepository), true
	}
	return slices.ContainsFunc(w.checkouts, func(trees [2][]byte) bool { return r.HasPath(trees[0], name) && !r.HasPath(trees[1], name) })
}
