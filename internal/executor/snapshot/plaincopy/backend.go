// Package plaincopy is the snapshot backend that needs no privilege: a mount is
// an ordinary directory with its own copy of every file.
//
// The directory moves between three names in the target's parent, each time by
// one rename, so the name that it has after a crash tells its state:
//
//	.snapws-scratch-ID   being written or deleted: holds nothing of value
//	the target           published
//	.snapws-hidden-ID    out of writers' reach while an unmount or a rebase is checked; the target is then a placeholder
package plaincopy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/statedir"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/durable"
)

// Name is the name of this backend.
const Name = "copy"

const recordVersion = 1

// record is the stored state of a mount.
type record struct {
	Version  int               `json:"version"`
	Target   []byte            `json:"target"`
	Identity snapshot.Identity `json:"identity"`
	// WorkspaceID is Base.WorkspaceID. It is zero in a record of an earlier release.
	WorkspaceID id.Workspace `json:"workspace_id,omitzero"`
	// Covered is the empty directory that was at the target, if any.
	Covered  *ownership `json:"covered,omitempty"`
	Replaces id.Mount   `json:"replaces,omitzero"`
	// UnsyncedBoot is the kernel's boot ID until the copied files are on disk. Only earlier releases set it.
	UnsyncedBoot string `json:"unsynced_boot,omitempty"`
	snapshot.AttachmentRecord
}

type ownership struct {
	UID  uint32 `json:"uid"`
	GID  uint32 `json:"gid"`
	Mode uint32 `json:"mode"`
}

func getScratchName(mountID id.Mount) string { return ".snapws-scratch-" + mountID.String() }
func getKeptName(mountID id.Mount) string    { return ".snapws-kept-" + mountID.String() }
func getHiddenName(mountID id.Mount) string  { return ".snapws-hidden-" + mountID.String() }

// Backend implements snapshot.Backend.
type Backend struct {
	state  *statedir.Directory
	bootID string
	// keptPath holds the records of the ended mounts whose directories were kept.
	keptPath string
	flushers snapshot.FlushGroup
}

// Open opens the backend and completes or undoes what a crash interrupted.
func Open(directory string) (*Backend, error) {
	bootID, err := snapshot.GetBootID()
	if err != nil {
		return nil, err
	}
	state, err := statedir.Open(directory)
	if err != nil {
		return nil, err
	}
	b := &Backend{state: state, bootID: bootID, keptPath: filepath.Join(directory, "kept")}
	for _, mountID := range state.InheritedIDs {
		if err := b.finishInterruptedPublish(mountID); err != nil {
			slog.Warn("cannot examine a mount", "mount", mountID, "error", err)
		}
	}
	return b, nil
}

func (b *Backend) finishInterruptedPublish(mountID id.Mount) error {
	stored, err := b.readRecord(mountID)
	if errors.Is(err, fs.ErrNotExist) {
		return b.state.Remove(mountID)
	} else if err != nil {
		return err
	}
	if hasSibling(stored, getScratchName(mountID)) {
		return b.Discard(mountID, "")
	}
	if !stored.Replaces.IsZero() && hasSibling(stored, filepath.Base(string(stored.Target))) {
		return b.Discard(stored.Replaces, "")
	}
	return nil
}

// hasSibling reports whether the mount's directory has the given name in its target's parent.
func hasSibling(stored record, name string) bool {
	identity, err := snapshot.GetIdentity(unix.AT_FDCWD, filepath.Join(filepath.Dir(string(stored.Target)), name))
	return err == nil && identity == stored.Identity
}

func (b *Backend) readRecord(mountID id.Mount) (record, error) {
	return readRecordFile(filepath.Join(b.state.GetPath(mountID), "record.json"))
}

func readRecordFile(path string) (stored record, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return stored, err
	}
	if err := json.Unmarshal(data, &stored); err != nil {
		return stored, fmt.Errorf("decode %q: %w", path, err)
	}
	if stored.Version != recordVersion {
		return stored, fmt.Errorf("%q has version %d, and this build reads version %d", path, stored.Version, recordVersion)
	}
	return stored, nil
}

func (b *Backend) writeRecord(mountID id.Mount, stored record) error {
	return writeRecordFile(filepath.Join(b.state.GetPath(mountID), "record.json"), stored)
}

func writeRecordFile(path string, stored record) error {
	data, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o600)
}

// Name implements snapshot.Backend.
func (b *Backend) Name() string { return Name }

// Mount implements snapshot.Backend.
func (b *Backend) Mount(ctx context.Context, spec snapshot.Spec) (snapshot.Mount, error) {
	if err := spec.CheckOwner(); err != nil {
		return nil, err
	}
	target, err := snapshot.OpenTarget(spec.Target, spec.Caller, true)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(b.state.GetPath(spec.ID), 0o700); err != nil {
		target.Close()
		return nil, err
	}
	m := &mount{backend: b, id: spec.ID, target: target, root: -1, record: record{Version: recordVersion, Target: []byte(spec.Target)}}
	m.record.WorkspaceID = spec.Base.WorkspaceID()
	m.record.Attachment = snapshot.GetAttachment(b.bootID, target.Parent)
	if err := m.create(ctx, spec); err != nil {
		return nil, errors.Join(err, m.remove())
	}
	return m, nil
}

// Recover implements snapshot.Backend.
func (b *Backend) Recover(ctx context.Context, spec snapshot.Spec) (snapshot.Mount, error) {
	stored, err := b.readRecord(spec.ID)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, statedir.NewUnknownMountError(spec.ID)
	}
	m := &mount{backend: b, id: spec.ID, root: -1, record: stored}
	if err == nil {
		m.target, err = snapshot.OpenTarget(spec.Target, snapshot.Credentials{}, false)
	}
	if err != nil {
		return nil, statedir.NewRecoveryError(spec.Target, err)
	}
	if err := m.resume(ctx, spec); err != nil {
		m.close()
		return nil, statedir.NewRecoveryError(spec.Target, err)
	}
	spec.Base.MarkRemounted() // A copy never reads from the cache again.
	if err := m.syncRecoveredCopy(); err != nil {
		slog.Warn("cannot flush a mount", "mount", m.id, "error", err)
	}
	return m, nil
}

// RemoveUnrecovered implements snapshot.Backend. Without its base, any copy may hold changes.
func (b *Backend) RemoveUnrecovered(keep func(id.Mount) bool) error {
	var errs []error
	for _, mountID := range b.state.InheritedIDs {
		if stored, err := b.readRecord(mountID); err != nil || keep(mountID) {
			continue
		} else if hasSibling(stored, filepath.Base(string(stored.Target))) || hasSibling(stored, getHiddenName(mountID)) {
			slog.Warn("keeping the directory of an unknown mount, which may hold changes", "mount", mountID, "path", string(stored.Target))
		} else {
			errs = append(errs, b.state.Remove(mountID))
		}
	}
	return errors.Join(errs...)
}

// Discard implements snapshot.Backend.
func (b *Backend) Discard(mountID id.Mount, _ string) error {
	stored, err := b.readRecord(mountID)
	if errors.Is(err, fs.ErrNotExist) {
		return b.state.Remove(mountID)
	} else if err != nil {
		return err
	}
	target, err := snapshot.OpenTarget(string(stored.Target), snapshot.Credentials{}, false)
	if apierror.HasCode(err, apierror.NotFound) {
		return b.state.Remove(mountID)
	} else if err != nil {
		return err
	}
	return (&mount{backend: b, id: mountID, target: target, root: -1, record: stored}).remove()
}

// Prepare implements snapshot.Backend. A copy has nothing to prepare.
func (*Backend) Prepare(snapshot.Base) {}

// BlockTarget implements snapshot.Backend. A copy stays in place.
func (*Backend) BlockTarget(id.Mount, string) {}

// GetTraits implements snapshot.Backend.
func (*Backend) GetTraits() snapshot.Traits { return snapshot.Traits{CopiesFiles: true} }

// PrepareTree implements snapshot.Backend. Copies share no work.
func (*Backend) PrepareTree(id.Workspace, manifest.Tree) {}

// DropLayers implements snapshot.Backend. Copies have no layers.
func (*Backend) DropLayers(id.Workspace) {}

// EraseFreedBlocks implements snapshot.Backend. Copies share no file.
func (*Backend) EraseFreedBlocks() (time.Time, error) { return time.Now(), nil }

// RetireSegment implements snapshot.Backend. Copies do not depend on segments.
func (b *Backend) RetireSegment(string) {}

// Close implements snapshot.Backend.
func (b *Backend) Close() error {
	b.flushers.Close()
	b.state.Close()
	return nil
}

// ExposeChanges implements snapshot.Backend. A copy needs no base to be read.
func (*Backend) ExposeChanges(_ id.Mount, target string) (string, error) { return target, nil }
