package bench

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

const (
	// sharedPath is the file that appending runs contend for.
	sharedPath        = "notes.txt"
	sharedHeader      = "notes\n"
	artifactPrefix    = "artifact"
	maxEditCount      = 5
	maxRecreatedBytes = 64 << 10
)

// editor is what a run's writes apply to: a mount, or the model.
type editor interface {
	// appendFile creates path if it is absent.
	appendFile(path string, content io.WriterTo) error
	// renameFile and removeFile give fs.ErrNotExist for an absent path.
	renameFile(from, to string) error
	removeFile(path string) error
}

func getArtifactPath(runIndex int) string { return fmt.Sprintf("%s%d.bin", artifactPrefix, runIndex) }

// applyWrites performs the run's changes. They depend only on the plan and on which files exist.
func (p plan) applyWrites(files workload, target editor) error {
	line := fmt.Sprintf("run %d wrote %016x\n", p.index, p.seed)
	switch p.kind {
	case writeAppend:
		return target.appendFile(sharedPath, strings.NewReader(line))
	case writeArtifact:
		if err := target.removeFile(getArtifactPath(p.replacedRun)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return target.appendFile(getArtifactPath(p.index), tree.Content{Seed: p.seed, Size: p.artifactBytes, IsText: p.seed%2 == 0})
	case writeEdits:
		random := rand.New(rand.NewPCG(p.seed, 1))
		for range random.IntN(maxEditCount) {
			if err := editFile(target, files.chooseFile(random), line, random.IntN(5)); err != nil {
				return err
			}
		}
		return target.appendFile(files.chooseFile(random).Path, strings.NewReader(line))
	}
	return nil
}

// editFile undoes an earlier rename or deletion when it meets one, so that a workspace keeps its shape.
func editFile(target editor, file tree.File, line string, choice int) error {
	switch choice {
	case 0:
		err := target.renameFile(file.Path, file.Path+".moved")
		if errors.Is(err, fs.ErrNotExist) {
			err = target.renameFile(file.Path+".moved", file.Path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	case 1:
		if err := target.removeFile(file.Path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		file.Size = min(file.Size, maxRecreatedBytes)
		return target.appendFile(file.Path, file.Content)
	default:
		return target.appendFile(file.Path, strings.NewReader(line))
	}
}

// listReadPaths returns the files that a run reads unless it searches the whole tree. Some may be absent.
func (p plan) listReadPaths(files workload) []string {
	random := rand.New(rand.NewPCG(p.seed, 2))
	paths := []string{sharedPath}
	for range random.IntN(maxReadCount) {
		paths = append(paths, files.chooseFile(random).Path)
	}
	return paths
}

type directoryEditor string

func (d directoryEditor) appendFile(path string, content io.WriterTo) error {
	file, err := os.OpenFile(filepath.Join(string(d), path), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = content.WriteTo(file)
	return errors.Join(err, file.Close())
}

func (d directoryEditor) renameFile(from, to string) error {
	return os.Rename(filepath.Join(string(d), from), filepath.Join(string(d), to))
}

func (d directoryEditor) removeFile(path string) error {
	return os.Remove(filepath.Join(string(d), path))
}
