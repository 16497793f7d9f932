package plaincopy

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/quillfern/snapws/internal/executor/snapshot"
)

// A copy does not show which of its directories came from the base, so their identities are stored beside the record.

func (m *mount) getDirectoriesPath() string {
	return filepath.Join(m.backend.state.GetPath(m.id), "directories.json")
}

// saveBaseDirectories follows Populate. The file reaches the disk with the copy, in syncBaseDirectories.
func (m *mount) saveBaseDirectories(spec snapshot.Spec) error {
	m.baseDirectories = m.scanner.ListBaseDirectories(spec.Base.Tree(), spec.TracksFiles)
	var data bytes.Buffer
	if err := json.NewEncoder(&data).Encode(m.baseDirectories); err != nil {
		return err
	}
	return os.WriteFile(m.getDirectoriesPath(), data.Bytes(), 0o600)
}

func (m *mount) syncBaseDirectories() error {
	file, err := os.Open(m.getDirectoriesPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

// loadBaseDirectories leaves them nil for a mount of an earlier release. After any other failure, every directory counts as replaced.
func (m *mount) loadBaseDirectories() {
	data, err := os.ReadFile(m.getDirectoriesPath())
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	m.baseDirectories = snapshot.BaseDirectories{}
	if err == nil {
		err = json.NewDecoder(bytes.NewReader(data)).Decode(&m.baseDirectories)
	}
	if err != nil {
		slog.Warn("cannot read the identities of a mount's directories", "mount", m.id, "error", err)
	}
}

// addBaseDirectories returns check, which may be nil, for the scanner's captures.
func (m *mount) addBaseDirectories(check func(*snapshot.Capture) error) func(*snapshot.Capture) error {
	if check == nil {
		return nil
	}
	return func(capture *snapshot.Capture) error {
		capture.BaseDirectories = m.baseDirectories
		return check(capture)
	}
}
