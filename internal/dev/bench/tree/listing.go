package tree

import (
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Entry is everything that a snapshot keeps of one path. The zero Entry is an absent path.
type Entry struct {
	Path string
	// Mode holds the type and, except for a symbolic link, the permission bits.
	Mode fs.FileMode
	// Size and Hash describe a regular file.
	Size int64
	Hash [sha256.Size]byte
	// ModifiedNanos is 0 for a directory.
	ModifiedNanos int64
	Target        string
}

// Exists reports whether the entry is not the zero Entry.
func (e Entry) Exists() bool { return e.Path != "" }

// HasSameContent compares everything but the modification time.
func (e Entry) HasSameContent(other Entry) bool {
	e.ModifiedNanos = other.ModifiedNanos
	return e == other
}

func (e Entry) String() string {
	switch {
	case !e.Exists():
		return "absent"
	case e.Mode.IsRegular():
		return fmt.Sprintf("%v size=%d sha256=%x mtime=%d", e.Mode, e.Size, e.Hash[:6], e.ModifiedNanos)
	case e.Target != "":
		return fmt.Sprintf("link to %q mtime=%d", e.Target, e.ModifiedNanos)
	}
	return e.Mode.String()
}

// Listing holds a tree's entries by relative path. The root has no entry.
type Listing map[string]Entry

// ListPaths returns the paths in order, so that a parent precedes its children.
func (l Listing) ListPaths() []string { return slices.Sorted(maps.Keys(l)) }

// Walk calls visit for each descendant of directory, a parent before its children.
// Unlike fs.WalkDir it accepts names that are not UTF-8, and does not sort.
func Walk(directory string, visit func(relativePath string, entry fs.DirEntry) error) error {
	for pending := []string{""}; len(pending) > 0; {
		parent := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		file, err := os.Open(filepath.Join(directory, parent))
		if err != nil {
			return err
		}
		children, err := file.ReadDir(-1)
		file.Close()
		if err != nil {
			return err
		}
		for _, child := range children {
			childPath := path.Join(parent, child.Name())
			if err := visit(childPath, child); err != nil {
				return err
			}
			if child.IsDir() {
				pending = append(pending, childPath)
			}
		}
	}
	return nil
}

// Scan reads and hashes every descendant of directory.
func Scan(directory string) (Listing, error) {
	listing := Listing{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(8)
	walkErr := Walk(directory, func(relativePath string, listed fs.DirEntry) error {
		group.Go(func() error {
			entry, err := readEntry(directory, relativePath)
			if err != nil {
				return err
			}
			if listed.Type() != entry.Mode.Type() {
				return fmt.Errorf("readdir gives %q the type %v, and lstat gives %v", relativePath, listed.Type(), entry.Mode.Type())
			}
			mutex.Lock()
			defer mutex.Unlock()
			if listing[relativePath].Exists() {
				return fmt.Errorf("readdir returns %q twice", relativePath)
			}
			listing[relativePath] = entry
			return nil
		})
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return listing, walkErr
}

func readEntry(directory, relativePath string) (Entry, error) {
	fullPath := filepath.Join(directory, relativePath)
	info, err := os.Lstat(fullPath)
	if err != nil {
		return Entry{}, err
	}
	entry := Entry{Path: relativePath, Mode: info.Mode()}
	switch info.Mode().Type() {
	case fs.ModeSymlink:
		entry.Mode, entry.ModifiedNanos = fs.ModeSymlink, info.ModTime().UnixNano()
		entry.Target, err = os.Readlink(fullPath)
	case 0:
		entry.Size, entry.ModifiedNanos = info.Size(), info.ModTime().UnixNano()
		entry.Hash, err = hashFile(fullPath)
	}
	return entry, err
}

func hashFile(fullPath string) (sum [sha256.Size]byte, err error) {
	file, err := os.Open(fullPath)
	if err != nil {
		return sum, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return [sha256.Size]byte(hash.Sum(nil)), err
}

// FindDifferences returns the sorted paths at which isEqual rejects the two listings' entries.
func FindDifferences(left, right Listing, isEqual func(left, right Entry) bool) []string {
	var paths []string
	for entryPath, entry := range left {
		if !isEqual(entry, right[entryPath]) {
			paths = append(paths, entryPath)
		}
	}
	for entryPath := range right {
		if !left[entryPath].Exists() {
			paths = append(paths, entryPath)
		}
	}
	slices.Sort(paths)
	return paths
}

// CompareListings returns an error that names the first differences, or nil if there are none.
func CompareListings(expected, actual Listing) error {
	const maxReportedCount = 10
	paths := FindDifferences(expected, actual, func(left, right Entry) bool { return left == right })
	if len(paths) == 0 {
		return nil
	}
	var report strings.Builder
	for _, entryPath := range paths[:min(len(paths), maxReportedCount)] {
		fmt.Fprintf(&report, "\n\t%q: expected %v, actual %v", entryPath, expected[entryPath], actual[entryPath])
	}
	return fmt.Errorf("%d paths differ:%s", len(paths), &report)
}

// Compare checks that two directories hold the same names, types, permission bits,
// content, link targets, and modification times of files and links.
func Compare(expectedDirectory, actualDirectory string) error {
	expected, err := Scan(expectedDirectory)
	if err != nil {
		return err
	}
	actual, err := Scan(actualDirectory)
	if err != nil {
		return err
	}
	return CompareListings(expected, actual)
}

// Copy copies the descendants of source into the existing directory target. The owner must be able to write each directory.
func Copy(source, target string) error {
	return Walk(source, func(relativePath string, listed fs.DirEntry) error {
		sourcePath, targetPath := filepath.Join(source, relativePath), filepath.Join(target, relativePath)
		info, err := listed.Info()
		if err != nil {
			return err
		}
		switch info.Mode().Type() {
		case fs.ModeDir:
			err = os.Mkdir(targetPath, 0o700)
		case fs.ModeSymlink:
			return copySymlink(sourcePath, targetPath, info.ModTime())
		default:
			err = copyFile(sourcePath, targetPath, info.ModTime())
		}
		if err != nil {
			return err
		}
		return os.Chmod(targetPath, info.Mode())
	})
}

func copySymlink(sourcePath, targetPath string, modified time.Time) error {
	target, err := os.Readlink(sourcePath)
	if err != nil {
		return err
	}
	if err := os.Symlink(target, targetPath); err != nil {
		return err
	}
	return SetModifiedTime(targetPath, modified)
}

func copyFile(sourcePath, targetPath string, modified time.Time) error {
	input, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer input.Close()
	if err := writeStream(targetPath, input); err != nil {
		return err
	}
	return SetModifiedTime(targetPath, modified)
}
