package plaincopy

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/platform/durable"
)

// A copy does not show which of its directories and files came from the base, so their identities are stored beside the record.

func (m *mount) getDirectoriesPath() string {
	return filepath.Join(m.backend.state.GetPath(m.id), "directories.json")
}

// saveBaseDirectories follows Populate.
func (m *mount) saveBaseDirectories(spec snapshot.Spec) error {
	m.baseDirectories = m.scanner.ListBaseDirectories(spec.Base.Tree())
	var data bytes.Buffer
	if err := json.NewEncoder(&data).Encode(m.baseDirectories); err != nil {
		return err
	}
	return durable.WriteFile(m.getDirectoriesPath(), data.Bytes(), 0o600)
}

// syncBaseDirectories flushes the file of an earlier release.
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

// loadBaseDirectories leaves them nil for a mount of the first release.
func (m *mount) loadBaseDirectories() error {
	data, err := os.ReadFile(m.getDirectoriesPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	m.baseDirectories = snapshot.BaseDirectories{}
	if err := json.Unmarshal(data, &m.baseDirectories); err != nil { // Every directory would count as replaced by the run.
		_ = m.flusher.MarkDataLost(fmt.Sprintf("decode %q: %v", m.getDirectoriesPath(), err)) // Every capture reports it.
	}
	return nil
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
