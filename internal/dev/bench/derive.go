package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

const (
	// dependencyRoot holds a derived workspace's ignored files.
	dependencyRoot = "bench-dependencies"
	gitIndexPath   = ".git/index"
	gitExcludePath = ".git/info/exclude"
	// Tracked files are at least one of minTrackedDivisor bytes.
	minTrackedDivisor = 10
)

// agentWorkload is a copy of one repository, which ignored files of the corpus fill up to its size.
type agentWorkload struct {
	corpus     *Corpus
	repository *repository
	seed       uint64
	totalBytes int64
	stepGap    time.Duration
}

// deriveWorkload takes the smallest repository whose tracked files are a tenth of the spec's size, or else the largest.
func (c *Corpus) deriveWorkload(spec tree.Spec, stepGap time.Duration) agentWorkload {
	index := slices.IndexFunc(c.repositories, func(r *repository) bool { return r.trackedBytes*minTrackedDivisor >= spec.TotalBytes })
	if index < 0 {
		index = len(c.repositories) - 1
	}
	r := c.repositories[index]
	return agentWorkload{c, r, spec.Seed, min(max(spec.TotalBytes, r.totalBytes), max(r.trackedBytes*minTrackedDivisor, r.totalBytes)), stepGap}
}

func (w agentWorkload) getTotalBytes() int64 { return w.totalBytes }

func (w agentWorkload) chooseFile(random *rand.Rand) tree.File {
	file := w.repository.editable[random.IntN(len(w.repository.editable))]
	return tree.File{Path: file.path, Content: tree.Content{Seed: w.seed, Size: file.size, IsText: true}}
}

// derivedFile is a copy of source at path. A prefix makes all of its chunks differ from those of other copies.
type derivedFile struct {
	source       corpusFile
	path, prefix string
}

// listEntries yields the repository and then consecutive dependencies from a random one on, in further copies if they run out.
// It skips the files that would use up maxFileCount before totalBytes.
func (w agentWorkload) listEntries() iter.Seq[derivedFile] {
	return func(yield func(derivedFile) bool) {
		for _, entry := range w.repository.entries {
			file := derivedFile{source: entry, path: entry.path}
			if entry.path == gitExcludePath {
				file.prefix = "/" + dependencyRoot + "/\n"
			}
			if !yield(file) {
				return
			}
		}
		const maxCopyCount, countSlack = 64, 1000
		dependencies := w.corpus.dependencies
		byteBudget, countBudget := w.totalBytes-w.repository.totalBytes, int64(maxFileCount-len(w.repository.entries)-countSlack)
		var byteCount, fileCount int64
		for index := int(w.seed % uint64(len(dependencies))); byteCount < byteBudget && index < maxCopyCount*len(dependencies); index++ {
			file, copyIndex := dependencies[index%len(dependencies)], index/len(dependencies)
			if byteCount+file.size > byteBudget+byteBudget/20 || (fileCount-countSlack)*byteBudget > countBudget*(byteCount+file.size) {
				continue
			}
			byteCount, fileCount = byteCount+file.size, fileCount+1
			path := fmt.Sprintf("%s/%d/%s/%s", dependencyRoot, copyIndex, filepath.Base(file.root), file.path)
			if !yield(derivedFile{file, path, fmt.Sprintf("# %x %d\n", w.seed, copyIndex)}) {
				return
			}
		}
	}
}

func (f derivedFile) WriteTo(writer io.Writer) (int64, error) {
	input, err := os.Open(filepath.Join(f.source.root, f.source.path))
	if err != nil {
		return 0, err
	}
	defer input.Close()
	return io.Copy(writer, io.MultiReader(strings.NewReader(f.prefix), input))
}

func (w agentWorkload) visitFiles(visit func(string, fileState)) error {
	for file := range w.listEntries() {
		if file.source.mode.IsRegular() {
			state := fileState{ownerMode: file.source.mode & 0o700, countsMatches: isSearched(file.path)}
			if _, err := file.WriteTo(&state); err != nil {
				return err
			}
			visit(file.path, state)
		}
	}
	return nil
}

// writeTree leaves a checkout as its user would: the index is current, and Git ignores the dependencies.
func (w agentWorkload) writeTree(ctx context.Context, directory string) error {
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for file := range w.listEntries() {
		group.Go(func() error { return file.writeBelow(directory) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err := runTool(ctx, directory, "git", "update-index", "--refresh")
	return err
}

func (f derivedFile) writeBelow(directory string) error {
	target := filepath.Join(directory, f.path)
	if f.source.mode.IsDir() {
		return os.MkdirAll(target, 0o755)
	}
	if err := os.MkdirAll(filepath.Dir(target), 0o755); err != nil {
		return err
	}
	if f.source.mode.Type() == fs.ModeSymlink {
		linkTarget, err := os.Readlink(filepath.Join(f.source.root, f.source.path))
		return errors.Join(err, os.Symlink(linkTarget, target))
	}
	if err := directoryEditor(directory).appendFile(f.path, f); err != nil {
		return err
	}
	// Git distrusts the cached data of a file that is as new as the index.
	return errors.Join(os.Chmod(target, f.source.mode), tree.SetModifiedTime(target, time.Unix(1_700_000_000, 0)))
}
