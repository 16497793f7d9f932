// Package backends selects a snapshot backend. Its tests are the conformance suite of all backends.
package backends

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/overlay"
	"github.com/quillfern/snapws/internal/executor/snapshot/plaincopy"
	"github.com/quillfern/snapws/internal/executor/snapshot/statedir"
)

// Auto selects the backend that has mounts in the directory; else overlay if it works, else copy.
const Auto = "auto"

// Open opens the named backend, which keeps its state under directory.
// An error matches overlay.ErrUnsupported if the overlay backend cannot work here.
func Open(name, directory string, overlayOptions overlay.Options) (snapshot.Backend, error) {
	if name != Auto && name != overlay.Name && name != plaincopy.Name {
		return nil, apierror.New(apierror.InvalidArgument, "backend %q is not one of auto, overlay and copy", name)
	}
	directory, err := filepath.Abs(directory)
	if err == nil {
		err = os.MkdirAll(directory, 0o700)
	}
	if err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	if err != nil {
		return nil, err
	}
	for _, candidate := range []string{overlay.Name, plaincopy.Name} {
		mountIDs, err := statedir.ListMounts(filepath.Join(directory, candidate))
		if err != nil {
			return nil, err
		} else if len(mountIDs) > 0 && name == Auto {
			name = candidate
		} else if len(mountIDs) > 0 && name != candidate {
			return nil, fmt.Errorf("%q has %d mounts of the %s backend: unmount them before switching to %s", directory, len(mountIDs), candidate, name)
		}
	}
	if name != plaincopy.Name {
		backend, err := overlay.Open(filepath.Join(directory, overlay.Name), overlayOptions)
		if err == nil {
			return backend, nil
		} else if name == overlay.Name || !errors.Is(err, overlay.ErrUnsupported) || apierror.HasCode(err, apierror.NoSpace) {
			return nil, err
		}
		slog.Warn("using the copy backend, which copies every file for each mount", "reason", err)
	}
	backend, err := plaincopy.Open(filepath.Join(directory, plaincopy.Name))
	if err != nil {
		return nil, err
	}
	return backend, nil
}
