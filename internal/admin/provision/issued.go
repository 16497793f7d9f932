package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/platform/durable"
)

// A backup lacks the revocations that followed it, and a revocation does not reach the CA. But the operator deletes a revoked node's
// directory from the CA's. So the CA records each executor that has had one, and a restored cell revokes those whose directory is gone.

// issuedDirectoryName has an empty file for each such executor.
const issuedDirectoryName = "issued"

// recordExecutor does nothing unless directory is the CA's own copy of an executor's identity.
func (a *Authority) recordExecutor(directory string, subject identity.Subject) error {
	if subject.Role != identity.Executor || directory != a.GetNodeDirectory(subject.Name) {
		return nil
	}
	issuedDirectory := filepath.Join(a.directory, issuedDirectoryName)
	if err := durable.MakeDirectories(issuedDirectory, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(issuedDirectory, subject.Name), nil, 0o600)
}

// listDeletedExecutors returns the recorded executors that no longer have a directory.
func (a *Authority) listDeletedExecutors() (names []string, _ error) {
	entries, err := os.ReadDir(filepath.Join(a.directory, issuedDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if _, statErr := os.Lstat(a.GetNodeDirectory(entry.Name())); errors.Is(statErr, fs.ErrNotExist) {
			names = append(names, entry.Name())
		} else {
			err = errors.Join(err, statErr)
		}
	}
	return names, err
}
