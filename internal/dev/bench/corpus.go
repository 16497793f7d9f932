package bench

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// A Corpus holds local Git repositories, from which the agent profile derives its workspaces.
// Every machine of a benchmark needs an equal copy.
type Corpus struct {
	// repositories are in order of trackedBytes.
	repositories []*repository
	// dependencies are the regular files that Git ignores in any of the repositories.
	dependencies []corpusFile
}

// corpusFile is a path below root.
type corpusFile struct {
	root, path string
	mode       fs.FileMode
	size       int64
}

type repository struct {
	directory string
	// entries holds everything that Git does not ignore, with the Git directory. A parent precedes its children.
	entries []corpusFile
	// editable holds the tracked regular files, without those whose names start with a dot, which can change what Git reports.
	editable                 []corpusFile
	trackedBytes, totalBytes int64
	// ignoredRoots are the outermost ignored paths.
	ignoredRoots []string
}

// LoadCorpus lists the repositories that are the children of directory.
func LoadCorpus(ctx context.Context, directory string) (*Corpus, error) {
	children, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	corpus := &Corpus{}
	for _, child := range children {
		if err := corpus.addRepository(ctx, filepath.Join(directory, child.Name())); err != nil {
			return nil, fmt.Errorf("repository %q of the corpus: %w", child.Name(), err)
		}
	}
	if !slices.ContainsFunc(corpus.dependencies, func(file corpusFile) bool { return file.size > 0 }) {
		return nil, fmt.Errorf("corpus %q has no Git repository with ignored files, such as an installed node_modules", directory)
	}
	slices.SortStableFunc(corpus.repositories, func(a, b *repository) int { return cmp.Compare(a.trackedBytes, b.trackedBytes) })
	return corpus, nil
}

func (c *Corpus) addRepository(ctx context.Context, directory string) error {
	if _, err := os.Stat(filepath.Join(directory, gitExcludePath)); err != nil {
		return fmt.Errorf("expected an ordinary Git repository: %w", err)
	}
	status, err := runTool(ctx, directory, "git", "status", "--porcelain", "-z", "--ignored=matching")
	if err != nil {
		return err
	}
	r := &repository{directory: directory}
	for _, line := range strings.FieldsFunc(status, func(r rune) bool { return r == 0 }) {
		root, isIgnored := strings.CutPrefix(line, "!! ")
		if !isIgnored {
			return fmt.Errorf("git status lists %q, expected a clean work tree", line)
		}
		r.ignoredRoots = append(r.ignoredRoots, strings.TrimSuffix(root, "/"))
	}
	files, err := listFiles(directory)
	if err != nil {
		return err
	}
	for _, file := range files {
		switch {
		case file.path == sharedPath || file.path == dependencyRoot:
			return fmt.Errorf("the benchmark needs the name %q for itself", file.path)
		case !slices.ContainsFunc(r.ignoredRoots, func(root string) bool { return isWithin(file.path, root) }):
			r.addEntry(file)
		case file.mode.IsRegular():
			c.dependencies = append(c.dependencies, file)
		}
	}
	if len(r.editable) == 0 {
		return fmt.Errorf("%q has no tracked file", directory)
	}
	c.repositories = append(c.repositories, r)
	return nil
}

func (r *repository) addEntry(file corpusFile) {
	if r.entries = append(r.entries, file); !file.mode.IsRegular() {
		return
	}
	if r.totalBytes += file.size; isWithin(file.path, ".git") {
		return
	}
	if r.trackedBytes += file.size; !strings.HasPrefix(path.Base(file.path), ".") {
		r.editable = append(r.editable, file)
	}
}

func isWithin(path, root string) bool {
	rest, ok := strings.CutPrefix(path, root)
	return ok && (rest == "" || rest[0] == '/')
}

// listFiles returns the descendants of directory in path order.
func listFiles(directory string) (files []corpusFile, err error) {
	err = tree.Walk(directory, func(path string, entry fs.DirEntry) error {
		info, err := entry.Info()
		if err == nil {
			files = append(files, corpusFile{directory, path, info.Mode(), info.Size()})
		}
		return err
	})
	slices.SortFunc(files, func(a, b corpusFile) int { return strings.Compare(a.path, b.path) })
	return files, err
}

// runTool returns the standard output of a program.
func runTool(ctx context.Context, directory, name string, arguments ...string) (string, error) {
	var messages strings.Builder
	command := exec.CommandContext(ctx, name, arguments...)
	command.Dir, command.Stderr = directory, &messages
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w: %.500s", name, arguments[0], err, &messages)
	}
	return string(output), nil
}
