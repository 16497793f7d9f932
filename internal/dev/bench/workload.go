package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// A workload is a workspace's first generation, and the way that runs read it. Each Profile has its own kind.
type workload interface {
	getTotalBytes() int64
	// writeTree writes the first generation, without sharedPath, into an empty directory.
	writeTree(ctx context.Context, directory string) error
	// visitFiles calls visit with the state of each regular file that writeTree writes.
	visitFiles(visit func(path string, state fileState)) error
	// chooseFile returns a file that runs read and edit. Its content is what an edit writes to create it again.
	chooseFile(random *rand.Rand) tree.File
	// readFiles does a run's reads. It returns the digest of their answers, and their time beyond a plain directory.
	readFiles(ctx context.Context, run plan, directory string, costs *plainCosts) (digest uint64, overhead time.Duration, err error)
	// getReadDigest returns what readFiles must return for a generation.
	getReadDigest(run plan, m *model, generation uint64) uint64
}

// getWorkload returns the workload of a workspace. A fork has its template's.
func (t Traffic) getWorkload(corpus *Corpus, index int) workload {
	spec := t.getWorkspaceSpec(t.getTemplateIndex(index))
	if t.Profile == ProfileAgent {
		return corpus.deriveWorkload(spec, t.StepGap)
	}
	return referenceWorkload{spec}
}

// referenceWorkload is a generated tree. A run reads scattered files, or every byte.
type referenceWorkload struct{ tree.Spec }

func (w referenceWorkload) getTotalBytes() int64 { return w.TotalBytes }

func (w referenceWorkload) writeTree(_ context.Context, directory string) error {
	return tree.Generate(directory, w.Spec)
}

func (w referenceWorkload) visitFiles(visit func(string, fileState)) error {
	for index := range w.FileCount {
		file := w.GetFile(index)
		state := fileState{ownerMode: file.Mode & 0o700}
		_, _ = file.WriteTo(&state) // A fileState accepts every write.
		visit(file.Path, state)
	}
	return nil
}

func (w referenceWorkload) chooseFile(random *rand.Rand) tree.File {
	return w.GetFile(random.IntN(w.FileCount))
}

func (w referenceWorkload) readFiles(_ context.Context, run plan, directory string, costs *plainCosts) (uint64, time.Duration, error) {
	if run.isSearch {
		return timeReader(directory, costs.search, (*reader).searchTree)
	}
	paths := run.listReadPaths(w)
	return timeReader(directory, costs.sequential, func(files *reader) error { return files.readFiles(paths) })
}

func (w referenceWorkload) getReadDigest(run plan, m *model, generation uint64) uint64 {
	if run.isSearch {
		return m.treeDigests[generation]
	}
	return m.sumDigests(run.listReadPaths(w), generation)
}
