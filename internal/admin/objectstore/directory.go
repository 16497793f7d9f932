package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/durable"
)

// directory stores each object in a file of mode 0600. If the files get another owner, the directories stay
// root's and are readable by all: object names reveal no content, and that owner cannot redirect root's writes.
type directory struct {
	path string
	// ownerID is the user who gets the files, or -1.
	ownerID      int
	ownerWarning sync.Once
}

func openDirectory(path string, ownerID int) *directory {
	if os.Geteuid() != 0 || ownerID == 0 {
		ownerID = -1
	}
	return &directory{path: filepath.Clean(path), ownerID: ownerID}
}

func (d *directory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d *directory) Put(_ context.Context, name string, data []byte) error {
	path := d.getPath(name)
	if err := d.makeDirectories(filepath.Dir(path)); err != nil {
		return err
	}
	if err := durable.WriteFile(path, data, 0o600); err != nil || d.ownerID < 0 {
		return err
	}
	// Some network file systems have no owners, and root can still restore from them.
	if err := os.Lchown(path, d.ownerID, -1); err != nil {
		d.ownerWarning.Do(func() { slog.Warn("only root will be able to read the backup", "error", err) })
	}
	return nil
}

func (d *directory) makeDirectories(path string) error {
	if _, err := os.Stat(path); d.ownerID < 0 || !errors.Is(err, fs.ErrNotExist) {
		return durable.MakeDirectories(path, 0o700)
	}
	if err := errors.Join(d.makeDirectories(filepath.Dir(path)), durable.MakeDirectories(path, 0o700)); err != nil {
		return err
	}
	_ = os.Chmod(path, 0o755) // The umask must not apply. Put warns about a file system without permissions.
	return nil
}

func (d *directory) Get(_ context.Context, name string) ([]byte, error) {
	data, err := os.ReadFile(d.getPath(name))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, apierror.New(apierror.NotFound, "%w", err)
	case errors.Is(err, fs.ErrPermission):
		return nil, apierror.New(apierror.PermissionDenied, "%w; run this command as root", err)
	}
	return data, err
}

func (d *directory) List(_ context.Context, kind string) (map[string]int64, error) {
	entries, err := os.ReadDir(d.getPath(kind))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, entry := range entries {
		if entry.IsDir() {
			continue
		}
		name := kind + "/" + entry.Name()
		if info, err := os.Stat(d.getPath(name)); err == nil {
			sizes[name] = info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return sizes, nil
}

func (d *directory) Delete(_ context.Context, name string) error {
	path := d.getPath(name)
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(path))
}
