package plaincopy

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/quillfern/snapws/internal/executor/snapshot"
)

// A copy does not show which of its directories and files came from the base, so their identities are stored beside the record.

func (m *mount) getDirectoriesPath() string {
	return filepath.Join(m.backend.state.GetPath(m.id), "directories.json")
}

// saveBaseDirectories follows Populate. The file reaches the disk with the copy, in syncBaseDirectories.
func (m *mount) saveBaseDirectories(spec snapshot.Spec) error {
	m.baseDirectories = m.scanner.ListBaseDirectories(spec.Base.Tree())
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

// endingCapturer captures a mount whose mutex is held, and which may be hidden.
type endingCapturer struct{ mount *mount }

// Capture implements snapshot.Capturer.
func (c endingCapturer) Capture(ctx context.Context, options snapshot.CaptureOptions) (*snapshot.Capture, error) {
	capture, err := c.mount.scanner.Capture(ctx, options)
	if err == nil {
		capture.BaseDirectories = c.mount.baseDirectories
	}
	return capture, err
}
