package workload

import (
	"crypto/rand"
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/history"
)

const directoryIDAttribute = "user.snapws-test.id"

// identifyDirectories tags the reference's directories with an extended attribute, which a rename keeps and a new directory lacks.
func (s *Session) identifyDirectories(listing tree.Listing) history.DirectoryIDs {
	ids := history.DirectoryIDs{}
	for relativePath, entry := range listing {
		if !entry.Mode.IsDir() {
			continue
		}
		fullPath, value := filepath.Join(s.reference, relativePath), []byte(rand.Text())
		err := unix.Setxattr(fullPath, directoryIDAttribute, value, unix.XATTR_CREATE)
		if errors.Is(err, unix.EEXIST) {
			_, err = unix.Getxattr(fullPath, directoryIDAttribute, value)
		}
		if err != nil {
			s.History.AddViolation("the test cannot tag directory %q: %w", fullPath, err)
		}
		ids[relativePath] = string(value)
	}
	return ids
}
