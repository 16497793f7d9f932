package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

const searchThreadCount = 8

// fileState summarizes a file. A CRC can be extended by an append without the earlier bytes. The zero value is an absent file.
type fileState struct {
	ownerMode fs.FileMode
	checksum  uint32
	size      int64
	// With countsMatches, matchCount counts searchText, and tail holds the last bytes, in which a match can begin.
	countsMatches bool
	matchCount    int
	tail          string
}

func (s *fileState) Write(data []byte) (int, error) {
	s.checksum = crc32.Update(s.checksum, crc32.MakeTable(crc32.Castagnoli), data)
	s.size += int64(len(data))
	if s.countsMatches {
		text := append([]byte(s.tail), data...)
		s.matchCount += bytes.Count(text, []byte(searchText))
		s.tail = string(text[max(len(text)-len(searchText)+1, 0):])
	}
	return len(data), nil
}

func (s fileState) exists() bool { return s.ownerMode != 0 }

// getDigest is a file's term in the sum that stands for a set of files. Git's index has none, because its cached data belongs to one mount.
func (s fileState) getDigest(path string) uint64 {
	if !s.exists() || path == gitIndexPath {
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

// timeReader returns the digest of what read reads, and its time beyond a plain directory.
func timeReader(directory string, cost readCost, read func(*reader) error) (uint64, time.Duration, error) {
	files, start := &reader{directory: directory}, time.Now()
	err := read(files)
	return files.digest.Load(), max(time.Since(start)-cost.estimateTime(files), 0), err
}

// plainCosts holds what each kind of read takes on a plain directory of this machine.
type plainCosts struct {
	sequential, search readCost
	tools              map[toolKey]time.Duration
}

func measurePlainCosts(ctx context.Context, target Target) (*plainCosts, error) {
	var costs plainCosts
	var err error
	if costs.sequential, costs.search, err = measureReadCosts(target.ScratchDirectory); err == nil && target.Corpus != nil {
		costs.tools, err = target.Corpus.measureToolCosts(ctx)
	}
	return &costs, err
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
