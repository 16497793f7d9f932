// Package tree generates seeded directory trees and compares trees exactly.
// It shares no code with the product's capture, so that it can check it.
package tree

import (
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	medianFileBytes = 4096
	// A tree has one large file for each bytesPerLargeFile of its size.
	bytesPerLargeFile = 400_000_000
	minLargeFileBytes = 50_000_000
	maxLargeFileBytes = 200_000_000
	directoryFanout   = 8
	// One file in filesPerSymlink has a symbolic link and an empty directory beside it.
	filesPerSymlink = 400
)

// Spec determines a tree. Every file is a function of the Spec and its index,
// so a caller can name or regenerate one file without building the tree.
type Spec struct {
	Seed           uint64
	FileCount      int
	DirectoryCount int
	// TotalBytes is met within a few percent.
	TotalBytes int64
}

// NewSpec returns a tree with the proportions of Large and Small.
func NewSpec(seed uint64, fileCount int, totalBytes int64) Spec {
	return Spec{Seed: seed, FileCount: fileCount, DirectoryCount: fileCount * 3 / 40, TotalBytes: totalBytes}
}

// Large returns a tree of 80,000 files, 6,000 directories and 2 GB.
func Large(seed uint64) Spec { return NewSpec(seed, 80_000, 2_000_000_000) }

// Small returns a tree of 2,000 files and 50 MB.
func Small(seed uint64) Spec { return NewSpec(seed, 2_000, 50_000_000) }

// File is one regular file of a generated tree.
type File struct {
	Path     string
	Mode     fs.FileMode
	Modified time.Time
	Content
}

var fileModes = [...]fs.FileMode{0o644, 0o644, 0o644, 0o644, 0o644, 0o644, 0o755, 0o600}

// GetFile returns the file at index, in [0, FileCount).
func (s Spec) GetFile(index int) File {
	random := rand.New(rand.NewPCG(s.Seed, uint64(index)))
	content := Content{Seed: random.Uint64(), Size: s.getFileSize(index), IsText: index%2 == 0}
	name := "file" + strconv.Itoa(index) + ".bin"
	if content.IsText {
		name = "file" + strconv.Itoa(index) + ".txt"
	}
	return File{
		Path:     path.Join(getDirectoryPath(random.IntN(s.DirectoryCount+1)), name),
		Mode:     fileModes[random.IntN(len(fileModes))],
		Modified: time.Unix(1_600_000_000+random.Int64N(100_000_000), random.Int64N(1e9)),
		Content:  content,
	}
}

// getFileSize takes evenly spaced quantiles of a log-normal distribution, which
// keeps the total close to TotalBytes for every seed. The last files are the large ones.
func (s Spec) getFileSize(index int) int64 {
	largeCount := int(min(s.TotalBytes/bytesPerLargeFile, int64(s.FileCount-1)))
	smallCount := s.FileCount - largeCount
	if index >= smallCount {
		quantile := (float64(index-smallCount) + 0.5) / float64(largeCount)
		return minLargeFileBytes + int64(quantile*(maxLargeFileBytes-minLargeFileBytes))
	}
	mean := float64(s.TotalBytes-int64(largeCount)*(minLargeFileBytes+maxLargeFileBytes)/2) / float64(smallCount)
	if mean <= 0 {
		return 0
	}
	sigma := math.Sqrt(2 * math.Log(max(mean/medianFileBytes, 2)))
	// The mean size between two quantiles is a difference of the normal distribution function.
	getShareBelow := func(rank int) float64 {
		return (1 + math.Erf(math.Erfinv(2*float64(rank)/float64(smallCount)-1)-sigma/math.Sqrt2)) / 2
	}
	return int64(math.Round(mean * float64(smallCount) * (getShareBelow(index+1) - getShareBelow(index))))
}

// getDirectoryPath numbers directories in heap order. Index 0 is the root.
func getDirectoryPath(index int) string {
	if index == 0 {
		return ""
	}
	return path.Join(getDirectoryPath((index-1)/directoryFanout), "dir"+strconv.Itoa(index))
}

// Generate writes the tree into directory, which it creates if it is absent.
func Generate(directory string, spec Spec) error {
	if spec.FileCount < 0 || spec.DirectoryCount < 0 || spec.TotalBytes < 0 {
		return fmt.Errorf("tree spec %+v has a negative count or size", spec)
	}
	for index := range spec.DirectoryCount + 1 {
		if err := os.MkdirAll(filepath.Join(directory, getDirectoryPath(index)), 0o755); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for index := spec.FileCount - 1; index >= 0; index-- {
		group.Go(func() error {
			file := spec.GetFile(index)
			if err := WriteFile(directory, file); err != nil || index%filesPerSymlink != 0 {
				return err
			}
			fullPath := filepath.Join(directory, file.Path)
			if err := os.Mkdir(fullPath+".empty", 0o750); err != nil {
				return err
			}
			if err := os.Symlink(path.Base(file.Path), fullPath+".link"); err != nil {
				return err
			}
			return SetModifiedTime(fullPath+".link", file.Modified)
		})
	}
	return group.Wait()
}

// WriteFile creates or overwrites file under directory.
func WriteFile(directory string, file File) error {
	fullPath := filepath.Join(directory, file.Path)
	if err := writeStream(fullPath, file.Content); err != nil {
		return err
	}
	if err := os.Chmod(fullPath, file.Mode); err != nil {
		return err
	}
	return SetModifiedTime(fullPath, file.Modified)
}

func writeStream(fullPath string, source io.WriterTo) error {
	output, err := os.OpenFile(fullPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	if _, err := source.WriteTo(output); err != nil {
		return err
	}
	return output.Close()
}

// SetModifiedTime sets the modification time of fullPath without following a symbolic link.
func SetModifiedTime(fullPath string, modified time.Time) error {
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(modified.UnixNano())}
	if err := unix.UtimesNanoAt(unix.AT_FDCWD, fullPath, times, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return &fs.PathError{Op: "utimensat", Path: fullPath, Err: err}
	}
	return nil
}
