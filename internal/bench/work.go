package bench

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/bench/tree"
)

const (
	// sharedPath is the file that appending runs contend for.
	sharedPath        = "notes.txt"
	sharedHeader      = "notes\n"
	maxEditCount      = 5
	maxRecreatedBytes = 64 << 10
	searchThreadCount = 8
)

// editor is what a run's writes apply to: a mount, or the model.
type editor interface {
	// appendFile creates path if it is absent.
	appendFile(path string, content io.WriterTo) error
	// renameFile and removeFile give fs.ErrNotExist for an absent path.
	renameFile(from, to string) error
	removeFile(path string) error
}

func getArtifactPath(runIndex int) string { return fmt.Sprintf("artifact%d.bin", runIndex) }

// applyWrites performs the run's changes. They depend only on the plan and on which files exist.
func (p plan) applyWrites(spec tree.Spec, target editor) error {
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
			if err := editFile(target, spec.GetFile(random.IntN(spec.FileCount)), line, random.IntN(5)); err != nil {
				return err
			}
		}
		return target.appendFile(spec.GetFile(random.IntN(spec.FileCount)).Path, strings.NewReader(line))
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
func (p plan) listReadPaths(spec tree.Spec) []string {
	random := rand.New(rand.NewPCG(p.seed, 2))
	paths := []string{sharedPath}
	for range random.IntN(maxReadCount) {
		paths = append(paths, spec.GetFile(random.IntN(spec.FileCount)).Path)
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

// fileState summarizes a file. A CRC can be extended by an append without the earlier bytes. The zero value is an absent file.
type fileState struct {
	ownerMode fs.FileMode
	checksum  uint32
	size      int64
}

func (s *fileState) Write(data []byte) (int, error) {
	s.checksum = crc32.Update(s.checksum, crc32.MakeTable(crc32.Castagnoli), data)
	s.size += int64(len(data))
	return len(data), nil
}

func (s fileState) exists() bool { return s.ownerMode != 0 }

// getDigest is a file's term in the sum that stands for a set of files.
func (s fileState) getDigest(path string) uint64 {
	if !s.exists() {
		return 0
	}
	return (xxhash.Sum64String(path) | 1) * (uint64(s.checksum)<<32 ^ uint64(s.size)<<9 ^ uint64(s.ownerMode))
}

// reader reads files of one directory, and is safe for concurrent use.
type reader struct {
	directory            string
	digest               atomic.Uint64
	fileCount, byteCount atomic.Int64
}

var readBuffers = sync.Pool{New: func() any { return new([128 << 10]byte) }}

func (r *reader) readFile(path string) error {
	r.fileCount.Add(1)
	file, err := os.Open(filepath.Join(r.directory, path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	buffer := readBuffers.Get().(*[128 << 10]byte)
	defer readBuffers.Put(buffer)
	state := fileState{ownerMode: info.Mode() & 0o700}
	// Hiding the file's WriteTo makes the copy use the pooled buffer.
	_, err = io.CopyBuffer(&state, struct{ io.Reader }{file}, buffer[:])
	r.digest.Add(state.getDigest(path))
	r.byteCount.Add(state.size)
	return err
}

func (r *reader) readFiles(paths []string) error {
	for _, path := range paths {
		if err := r.readFile(path); err != nil {
			return err
		}
	}
	return nil
}

// searchTree reads every regular file in parallel, as a search tool does.
func (r *reader) searchTree() error {
	paths := make(chan string, 1024)
	var group errgroup.Group
	for range searchThreadCount {
		group.Go(func() (err error) {
			for path := range paths {
				if err == nil {
					err = r.readFile(path)
				}
			}
			return err
		})
	}
	err := tree.Walk(r.directory, func(path string, entry fs.DirEntry) error {
		if entry.Type().IsRegular() {
			paths <- path
		}
		return nil
	})
	close(paths)
	return errors.Join(err, group.Wait())
}

// readCost is the time that a reader takes on a plain directory in the page cache.
type readCost struct{ nanosPerFile, nanosPerByte float64 }

func (c readCost) estimateTime(finished *reader) time.Duration {
	return time.Duration(c.nanosPerFile*float64(finished.fileCount.Load()) + c.nanosPerByte*float64(finished.byteCount.Load()))
}

// measureReadCosts times both ways of reading on plain directories under parent. It keeps
// the fastest of several passes, so an error in the estimate counts against snapws.
func measureReadCosts(parent string) (sequential, search readCost, err error) {
	directory, err := os.MkdirTemp(parent, "plain")
	if err != nil {
		return sequential, search, err
	}
	defer os.RemoveAll(directory)
	var nanos [2][2]float64
	specs := [2]tree.Spec{tree.NewSpec(1, 1000, 100_000), tree.NewSpec(1, 200, 20_000_000)}
	for specIndex, spec := range specs {
		plain := &reader{directory: filepath.Join(directory, fmt.Sprint(specIndex))}
		if err := tree.Generate(plain.directory, spec); err != nil {
			return sequential, search, err
		}
		paths := make([]string, spec.FileCount)
		for index := range paths {
			paths[index] = spec.GetFile(index).Path
		}
		for readIndex, read := range []func() error{func() error { return plain.readFiles(paths) }, plain.searchTree} {
			nanos[readIndex][specIndex] = math.Inf(1)
			for range 5 {
				start := time.Now()
				if err := read(); err != nil {
					return sequential, search, err
				}
				nanos[readIndex][specIndex] = min(nanos[readIndex][specIndex], float64(time.Since(start)))
			}
		}
	}
	fitCost := func(nanos [2]float64) readCost {
		perFile := nanos[0] / float64(specs[0].FileCount)
		return readCost{perFile, max(nanos[1]-perFile*float64(specs[1].FileCount), 0) / float64(specs[1].TotalBytes)}
	}
	return fitCost(nanos[0]), fitCost(nanos[1]), nil
}
