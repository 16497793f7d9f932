package workload

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// hardLinks maps each name of a regular file with several links to the first name of that file.
type hardLinks map[string]string

func listHardLinks(directory string) (hardLinks, error) {
	links, firstNames := hardLinks{}, map[[2]uint64]string{}
	err := tree.Walk(directory, func(relativePath string, entry fs.DirEntry) error {
		info, err := entry.Info()
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		if status := info.Sys().(*syscall.Stat_t); status.Nlink > 1 {
			inode := [2]uint64{status.Dev, status.Ino}
			if firstNames[inode] == "" {
				firstNames[inode] = relativePath
			}
			links[relativePath] = firstNames[inode]
		}
		return nil
	})
	return links, err
}

func (s *Session) listReferenceLinks() hardLinks {
	links, err := listHardLinks(s.reference)
	if err != nil {
		s.History.AddViolation("the test cannot list the hard links of its reference directory: %w", err)
	}
	return links
}

// separateHardLinks gives each name of a file in directory its own inode.
func separateHardLinks(directory string) error {
	return tree.Walk(directory, func(relativePath string, entry fs.DirEntry) error {
		info, err := entry.Info()
		if err != nil || !info.Mode().IsRegular() || info.Sys().(*syscall.Stat_t).Nlink == 1 {
			return err
		}
		path := filepath.Join(directory, relativePath)
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600), os.Chmod(path, info.Mode()), tree.SetModifiedTime(path, info.ModTime()))
	})
}

// adoptHardLinks creates mountLinks in a reference that has no links. Only an overlay may keep a link, and only one of earlierLinks.
func (s *Session) adoptHardLinks(earlierLinks, mountLinks hardLinks) {
	for name, firstName := range mountLinks {
		if name == firstName {
			continue
		}
		if !s.isOverlay || earlierLinks[name] == "" || earlierLinks[name] != earlierLinks[firstName] {
			s.History.AddViolation("P2: mount %q has an unexpected hard link between %q and %q", s.path, firstName, name)
			continue
		}
		path := filepath.Join(s.reference, name)
		if err := errors.Join(os.Remove(path), os.Link(filepath.Join(s.reference, firstName), path)); err != nil {
			s.History.AddViolation("the test cannot link %q in its reference directory: %w", name, err)
		}
	}
}
