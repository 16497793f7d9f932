//go:build integration

package peers_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench"
)

const gitConfig = `[user]
name = bench
email = bench@example.com
[init]
defaultBranch = main
[core]
compression = 1
looseCompression = 1
fsync = committed,reference
fsyncMethod = batch
[feature]
manyFiles = true
[checkout]
workers = 0
[gc]
auto = 0
[maintenance]
auto = false
[receive]
autogc = false
[pack]
window = 0
`

// gitServer is one unreplicated git daemon.
type gitServer struct{ directory, url string }

func startGit(b *testing.B) gitServer {
	directory, port := b.TempDir(), findFreePort(b)
	require.NoError(b, os.WriteFile(directory+"/config", []byte(gitConfig), 0o644))
	b.Setenv("GIT_CONFIG_GLOBAL", directory+"/config")
	startServer(b, port, "git", "daemon", "--listen=127.0.0.1", "--port="+port,
		"--base-path="+directory, "--export-all", "--enable=receive-pack", "--max-connections=0")
	return gitServer{directory, "git://127.0.0.1:" + port + "/"}
}

// gitSite plays an executor with git: a mirror per workspace and a worktree per run. It implements bench.Client
// with snapws's rules, so the same model checks it: generations count commits, and a stale path conflicts.
type gitSite struct {
	// The comparison's traffic has no forks.
	bench.Client
	server    gitServer
	directory string
	locks     sync.Map // mirror -> *sync.Mutex
	worktrees sync.Map // directory -> worktree
}

type worktree struct {
	mirror, gitDirectory, url string
}

func (s *gitSite) Create(ctx context.Context, workspace string, options client.CreateOptions) (client.CreateResult, error) {
	scratch := filepath.Join(s.directory, workspace+".import")
	defer os.RemoveAll(scratch)
	git := func(arguments ...string) []string {
		return append([]string{"git", "--git-dir", scratch, "--work-tree", options.From}, arguments...)
	}
	return client.CreateResult{Generation: 1}, runCommands(ctx, options.From,
		[]string{"git", "init", "--bare", filepath.Join(s.server.directory, workspace)}, []string{"git", "init", "--bare", scratch},
		git("add", "--all"), git("commit", "--quiet", "--message=import"), git("push", s.server.url+workspace, "main"))
}

// fetchHead updates a mirror, and returns the commit that it then has as main.
func (s *gitSite) fetchHead(ctx context.Context, mirror, url string) (head string, isCold bool, err error) {
	lock, _ := s.locks.LoadOrStore(mirror, &sync.Mutex{})
	lock.(*sync.Mutex).Lock()
	defer lock.(*sync.Mutex).Unlock()
	update := []string{"git", "-C", mirror, "fetch", "--quiet"}
	if _, err := os.Stat(mirror); err != nil {
		isCold, update = true, []string{"git", "clone", "--quiet", "--mirror", url, mirror}
	}
	// A concurrent push also advances the mirror's main, and the fetch then loses its compare-and-swap.
	if err = runCommands(ctx, "", update); err != nil && strings.Contains(err.Error(), "cannot lock ref") {
		err = runCommands(ctx, "", update)
	}
	if err == nil {
		head, err = runCommand(ctx, mirror, "git", "rev-parse", "main")
	}
	return head, isCold, err
}

func countCommits(ctx context.Context, mirror, commit string) (uint64, error) {
	count, err := runCommand(ctx, mirror, "git", "rev-list", "--count", commit)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(count, 10, 64)
}

func (s *gitSite) Mount(ctx context.Context, workspace, directory string, _ client.MountOptions) (client.Mount, error) {
	tree := worktree{mirror: filepath.Join(s.directory, workspace), url: s.server.url + workspace}
	head, isCold, err := s.fetchHead(ctx, tree.mirror, tree.url)
	if err != nil {
		return client.Mount{}, err
	}
	// Only the registration is serialized with fetches, which read every worktree's HEAD.
	if err := s.runLocked(ctx, tree.mirror, "git", "worktree", "add", "--quiet", "--no-checkout", "--detach", directory, head); err != nil {
		return client.Mount{}, err
	}
	link, err := os.ReadFile(directory + "/.git")
	tree.gitDirectory = strings.TrimSpace(strings.TrimPrefix(string(link), "gitdir:"))
	s.worktrees.Store(directory, tree)
	mount := client.Mount{Path: directory}
	if isCold {
		mount.MissingBytes = 1 << 62
	}
	// The .git file would count as content.
	if err = errors.Join(err, runCommands(ctx, directory, []string{"git", "reset", "--quiet", "--hard"}), os.Remove(directory+"/.git")); err == nil {
		mount.Generation, err = countCommits(ctx, tree.mirror, head)
	}
	return mount, err
}

func (s *gitSite) runLocked(ctx context.Context, mirror string, arguments ...string) error {
	lock, _ := s.locks.Load(mirror)
	lock.(*sync.Mutex).Lock()
	defer lock.(*sync.Mutex).Unlock()
	return runCommands(ctx, mirror, arguments)
}

func (s *gitSite) Commit(ctx context.Context, directory string, options client.CommitOptions) (result client.CommitResult, err error) {
	stored, _ := s.worktrees.Load(directory)
	tree := stored.(worktree)
	// After the first error, every further call does nothing.
	git := func(arguments ...string) (output string) {
		if err == nil {
			output, err = runCommand(ctx, directory, append([]string{"git", "--git-dir", tree.gitDirectory, "--work-tree=."}, arguments...)...)
		}
		return output
	}
	git("add", "--all")
	changed := strings.Fields(git("diff", "--cached", "--name-only", "--no-renames"))
	if result.Changed = len(changed) > 0; result.Changed {
		git("commit", "--quiet", "--message=run "+options.Message)
	}
	for result.Changed && err == nil {
		result.Attempts++
		if git("push", "--quiet", tree.url, "HEAD:refs/heads/main"); err == nil || !strings.Contains(err.Error(), "rejected") {
			break
		}
		var head string
		head, _, err = s.fetchHead(ctx, tree.mirror, tree.url)
		upstream := strings.Fields(git("log", "--format=", "--name-only", "--no-renames", "HEAD~.."+head))
		if options.Merge != client.MergeUnion && slices.ContainsFunc(changed, func(path string) bool { return slices.Contains(upstream, path) }) {
			return result, &client.Error{Code: client.ErrConflict}
		}
		git("-c", "core.attributesFile="+s.directory+"/attributes", "rebase", "--quiet", head)
	}
	if head := git("rev-parse", "HEAD"); err == nil {
		result.Generation, err = countCommits(ctx, tree.mirror, head)
	}
	return result, err
}

func (s *gitSite) Unmount(ctx context.Context, directory string, _ client.UnmountOptions) error {
	stored, ok := s.worktrees.LoadAndDelete(directory)
	if !ok {
		return nil
	}
	return errors.Join(os.RemoveAll(directory), s.runLocked(ctx, stored.(worktree).mirror, "rm", "-r", stored.(worktree).gitDirectory))
}

func (s *gitSite) Locate(context.Context, string) ([]client.Location, error) { return nil, nil }

func (s *gitSite) ReadLog(context.Context, string, client.LogOptions) ([]client.Generation, error) {
	return nil, fmt.Errorf("no push has an unknown outcome: %w", errors.ErrUnsupported)
}

func (g gitServer) newSite(b *testing.B) *gitSite {
	site := &gitSite{server: g, directory: b.TempDir()}
	require.NoError(b, os.WriteFile(site.directory+"/attributes", []byte("* merge=union\n"), 0o644))
	return site
}
