package plaincopy

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/durable"
)

// recordKeptDirectory precedes the rename of a scratch directory that cannot be deleted.
func (b *Backend) recordKeptDirectory(mountID id.Mount, stored record) error {
	if err := durable.MakeDirectories(b.keptPath, 0o700); err != nil {
		return err
	}
	return writeRecordFile(filepath.Join(b.keptPath, mountID.String()), stored)
}

// ListKeptDirectories returns the directories of ended mounts that still have files, and deletes the records of the others.
func (b *Backend) ListKeptDirectories() (kept []snapshot.KeptDirectory, _ error) {
	entries, err := os.ReadDir(b.keptPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		mountID, err := id.Parse[id.Mount](entry.Name())
		if err != nil {
			continue // It is the temporary file of a record.
		}
		recordPath := filepath.Join(b.keptPath, entry.Name())
		stored, err := readRecordFile(recordPath)
		if err != nil {
			return nil, err
		}
		// The scratch name comes first, because it may be renamed to either of the others meanwhile.
		parent, name := filepath.Split(string(stored.Target))
		var candidates []snapshot.KeptDirectory
		for _, name := range []string{getScratchName(mountID), name, getKeptName(mountID)} {
			candidates = append(candidates, snapshot.KeptDirectory{Path: parent + name, Identity: stored.Identity, WorkspaceID: stored.WorkspaceID})
		}
		first := slices.IndexFunc(candidates, func(candidate snapshot.KeptDirectory) bool { return !candidate.IsEmptyOrRemoved() })
		if first == 0 {
			kept = append(kept, candidates...)
		} else if first > 0 {
			kept = append(kept, candidates[first])
		} else {
			_ = os.Remove(recordPath) // The next call tries again.
		}
	}
	return kept, nil
}
