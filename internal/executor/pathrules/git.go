package pathrules

import (
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/go-git/go-git/v5/plumbing"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pathglob"
)

// GitPart says what a path of a Git directory holds, which decides how concurrent changes of it merge.
type GitPart uint8

const (
	// GitOther is every path that has no other part, such as packed-refs, shallow and reftable/.
	GitOther GitPart = iota
	// GitContainer is a directory that Git creates and removes as its entries need.
	GitContainer
	GitLooseObject
	// GitPack is a pack, or one of the files that are named after it.
	GitPack
	GitRef
	GitReflog
	// GitCheckout is HEAD, the index, the state of an operation in progress, or a linked work tree in worktrees/.
	GitCheckout
	// GitLastResult is a file that a command overwrites without reading it, and that a later command reads.
	GitLastResult
	// GitHeadLog is logs/HEAD, to which commands append. Git resolves "-" and @{-1} from its last lines.
	GitHeadLog
	// GitConfig is config, if its content merges by section. FindGitPart reads no content, and gives GitOther.
	GitConfig
)

// These match paths relative to a Git directory.
var (
	gitContainers  = pathglob.New("{worktrees,{objects,refs,logs,modules}/**}")
	gitLastResults = pathglob.New("{ORIG_HEAD,FETCH_HEAD,COMMIT_EDITMSG,AUTO_MERGE}")
	gitCheckout    = pathglob.New("{HEAD,*_HEAD,index,sharedindex.*,MERGE_*,SQUASH_MSG,BISECT_*,{NOTES_MERGE_*,rebase-*,sequencer,worktrees}/**}")
	// gitCheckoutRefs belong to one checkout.
	gitCheckoutRefs = pathglob.New("{,logs/}refs/{bisect,rewritten,worktree}/**")

	getGitObjectExpression = sync.OnceValue(func() *regexp.Regexp {
		// Object IDs are SHA-1 or SHA-256.
		const rest = `[0-9a-f]{38}([0-9a-f]{24})?`
		return regexp.MustCompile(`^objects/([0-9a-f]{2}/` + rest + `|pack/pack-[0-9a-f]{2}` + rest + `\.(pack|idx|rev|bitmap|mtimes|keep|promisor))$`)
	})
)

// FindGitPart returns the part of name, a path relative to a Git directory, which had the kinds before and after a change.
func FindGitPart(name string, before, after manifest.Kind) GitPart {
	hasKind := func(kind manifest.Kind) bool { return before == kind || after == kind }
	isDirectory := hasKind(manifest.Directory) && !hasKind(manifest.File)
	switch refName := strings.TrimPrefix(name, "logs/"); {
	case hasKind(manifest.Symlink):
		return GitOther
	case isDirectory && gitContainers.Match(name):
		return GitContainer
	case gitLastResults.Match(name) && !hasKind(manifest.Directory):
		return GitLastResult
	case name == "logs/HEAD" && !hasKind(manifest.Directory):
		return GitHeadLog
	case gitCheckout.Match(name), gitCheckoutRefs.Match(name):
		return GitCheckout
	case strings.HasPrefix(refName, "refs/") && plumbing.ReferenceName(refName).Validate() == nil:
		if refName != name {
			return GitReflog
		}
		return GitRef
	case hasKind(manifest.Directory) || !getGitObjectExpression().MatchString(name):
		return GitOther
	case strings.HasPrefix(name, "objects/pack/"):
		return GitPack
	default:
		return GitLooseObject
	}
}

// gitOperationMarkers are the names by which Git itself detects an operation in progress.
var gitOperationMarkers = []string{"MERGE_HEAD", "CHERRY_PICK_HEAD", "REVERT_HEAD", "BISECT_LOG", "rebase-apply", "rebase-merge", "sequencer"}

// IsGitOperationState reports whether name, which has the part GitLastResult, belongs to an operation in progress in directory of tree.
// For example, `git am --abort` resets the branch to ORIG_HEAD.
func IsGitOperationState(tree manifest.Tree, directory, name string) bool {
	return (name == "ORIG_HEAD" || name == "AUTO_MERGE") && HasGitOperation(tree, directory)
}

// HasGitOperation reports whether the Git directory at directory of tree has a merge, rebase or other operation in progress.
func HasGitOperation(tree manifest.Tree, directory string) bool {
	return slices.ContainsFunc(gitOperationMarkers, func(marker string) bool { return tree.Get(manifest.JoinPath(directory, marker)).Exists() })
}

// FindGitDirectory returns the Git directory that g consists of, if each of trees has it.
// There is none for a group that an atomic rule has widened, which is never merged.
func (g *Group) FindGitDirectory(trees ...manifest.Tree) (directory string, ok bool) {
	switch {
	case len(g.Globs) == 0 && slices.Equal(g.Names, DefaultAtomic):
		directory = manifest.JoinPath(g.Directory, g.Names[0])
	case len(g.Names) == 0 && len(g.Globs) == 1 && g.Globs[0].Name == gitStore.members:
		directory = g.Directory
	default:
		return "", false
	}
	return directory, !slices.ContainsFunc(trees, func(tree manifest.Tree) bool { return !IsGitDirectory(tree, directory) })
}
