package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/proto/pb"
)

// A backup lacks the revocations that followed it, and a revocation does not reach the CA. But the operator deletes a revoked node's
// directory from the CA's. So the CA records each executor that has had one, and a restored cell revokes those whose directory is gone.
// The same holds for each storage node of that cell, which may have come and left after the backup.

// issuedDirectoryName has a file for each such node. That of an executor is empty. That of a storage node has its qualified name, and its cell as content.
const issuedDirectoryName = "issued"

// recordIdentity does nothing unless directory is the CA's own copy of the identity.
func (a *Authority) recordIdentity(directory string, subject identity.Subject) error {
	if directory != a.GetNodeDirectory(subject.Name) {
		return nil
	}
	issuedDirectory, cell := filepath.Join(a.directory, issuedDirectoryName), ""
	if err := durable.MakeDirectories(issuedDirectory, 0o700); err != nil {
		return err
	} else if subject.Role == identity.Storage {
		cell = strconv.Itoa(a.findCell(directory, subject))
	}
	return os.WriteFile(filepath.Join(issuedDirectory, getRecordedName(subject)), []byte(cell), 0o600)
}

func getRecordedName(subject identity.Subject) string {
	if subject.Role == identity.Storage {
		return identity.GetQualifiedName(subject.Name, subject.NodeID)
	}
	return subject.Name
}

// listDeletedIdentities returns the recorded executors and storage nodes of cell that no longer have a directory.
// It omits an earlier founder whose name one of founders takes, since their certificates do not differ.
func (a *Authority) listDeletedIdentities(cell int, founders []*pb.Member) (names []string, _ error) {
	issuedDirectory := filepath.Join(a.directory, issuedDirectoryName)
	entries, err := os.ReadDir(issuedDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		name := entry.Name()
		recordedCell, readErr := os.ReadFile(filepath.Join(issuedDirectory, name))
		isDeleted, checkErr := a.isDeleted(name)
		isFounder := slices.ContainsFunc(founders, func(member *pb.Member) bool { return identity.GetQualifiedName(member.GetName(), 0) == name })
		isOfOtherCell := len(recordedCell) > 0 && string(recordedCell) != strconv.Itoa(cell)
		if err = errors.Join(err, readErr, checkErr); isDeleted && !isFounder && !isOfOtherCell {
			names = append(names, name)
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
