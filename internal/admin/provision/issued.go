package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/platform/durable"
)

// A backup lacks the revocations that followed it, and a revocation does not reach the CA. But the operator deletes a revoked node's
// directory from the CA's. So the CA records each executor that has had one, and a restored cell revokes those whose directory is gone.
// The same holds for each storage node that has joined a cell, which may have joined and left after the backup.

// issuedDirectoryName has an empty file for each such node. That of a storage node has its qualified name.
const issuedDirectoryName = "issued"

// recordIdentity does nothing unless directory is the CA's own copy of the identity of an executor, or of a storage node that joins.
func (a *Authority) recordIdentity(directory string, subject identity.Subject) error {
	if subject.Role == identity.Storage && subject.NodeID == 0 || directory != a.GetNodeDirectory(subject.Name) {
		return nil
	}
	issuedDirectory := filepath.Join(a.directory, issuedDirectoryName)
	if err := durable.MakeDirectories(issuedDirectory, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(issuedDirectory, getRecordedName(subject)), nil, 0o600)
}

func getRecordedName(subject identity.Subject) string {
	if subject.Role == identity.Storage {
		return identity.GetQualifiedName(subject.Name, subject.NodeID)
	}
	return subject.Name
}

// listDeletedIdentities returns the recorded nodes that no longer have a directory.
func (a *Authority) listDeletedIdentities() (names []string, _ error) {
	entries, err := os.ReadDir(filepath.Join(a.directory, issuedDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		isDeleted, checkErr := a.isDeleted(entry.Name())
		if err = errors.Join(err, checkErr); isDeleted {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// isDeleted takes a result of getRecordedName. Another node may have taken the name of a storage node.
func (a *Authority) isDeleted(recordedName string) (bool, error) {
	name, _, isStorage := strings.Cut(recordedName, "#")
	if _, err := os.Lstat(a.GetNodeDirectory(name)); errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil || !isStorage {
		return false, err
	}
	subject, _, err := identity.ReadCertificate(a.GetNodeDirectory(name))
	return err == nil && getRecordedName(subject) != recordedName, err
}
