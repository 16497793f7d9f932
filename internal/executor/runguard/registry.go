package runguard

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/quillfern/snapws/internal/platform/runroot"
)

// RegistryVariable names the parent of the registries, which all runs and executors of a machine must agree on. The default is /tmp, whatever TMPDIR is.
const RegistryVariable = "SNAPWS_GUARD_REGISTRY"

// A Guard identifies the guard of one isolated run.
type Guard struct {
	MountDirectory string
	// CreatorID is the user that started the run, and owns the guard's socket.
	CreatorID uint32
	// link is the guard's entry in a registry, or "" for a run of the caller's own executor.
	link string
}

// GetRegistry returns the directory in which executors find the runs that creatorID has started on any executor.
// Each run is a symbolic link OWNER/ROOT/NAME to its mount, so a lookup lists only the runs of one owner, and none of the run root that holds the new path.
func GetRegistry(creatorID uint32) string {
	return fmt.Sprintf("%s/snapws-guards-uid%d", cmp.Or(os.Getenv(RegistryVariable), "/tmp"), creatorID)
}

func getRootKey(path string) string {
	digest := sha256.Sum256([]byte(runroot.Find(path)))
	return fmt.Sprintf("%x", digest[:16])
}

// isTrusted reports whether only creatorID can have written the entries of registry.
func isTrusted(registry string, creatorID uint32) bool {
	info, err := os.Lstat(registry)
	return err == nil && info.Mode()&(fs.ModeType|0o022) == fs.ModeDir && info.Sys().(*syscall.Stat_t).Uid == creatorID
}

// register adds the run of ownerID in mountDirectory to this user's registry, and returns its link.
// It returns "" if this user cannot write the registry. Only the run's own executor finds the guard then.
func register(mountDirectory string, ownerID uint32) string {
	creatorID := uint32(os.Geteuid())
	registry := GetRegistry(creatorID)
	if err := os.Mkdir(registry, 0o700); err != nil && !errors.Is(err, fs.ErrExist) || !isTrusted(registry, creatorID) {
		return ""
	}
	link := filepath.Join(registry, strconv.FormatUint(uint64(ownerID), 10), getRootKey(mountDirectory), rand.Text())
	// A run that ends removes the link's parents if they are empty, so each step can lose its directory.
	const maxAttempts = 100
	for range maxAttempts {
		if os.MkdirAll(filepath.Dir(link), 0o700) == nil && os.Symlink(mountDirectory, link) == nil {
			return link
		}
	}
	return ""
}

// unregister removes link, and its two parents if they are empty.
func unregister(link string) {
	for range 3 {
		if link == "" || os.Remove(link) != nil {
			return
		}
		link = filepath.Dir(link)
	}
}

// ListRegistered returns the guards of the machine's isolated runs of ownerID that may reach path.
func ListRegistered(path string, ownerID uint32) (guards []Guard) {
	ownRootKey := getRootKey(path)
	for _, creatorID := range slices.Compact([]uint32{0, ownerID}) { // Only root starts a run for another user.
		if !isTrusted(GetRegistry(creatorID), creatorID) {
			continue
		}
		ownerDirectory := filepath.Join(GetRegistry(creatorID), strconv.FormatUint(uint64(ownerID), 10))
		roots, _ := os.ReadDir(ownerDirectory) // A directory is missing once its last run has ended.
		for _, root := range roots {
			if root.Name() == ownRootKey {
				continue
			}
			entries, _ := os.ReadDir(filepath.Join(ownerDirectory, root.Name()))
			for _, entry := range entries {
				link := filepath.Join(ownerDirectory, root.Name(), entry.Name())
				if directory, err := os.Readlink(link); err == nil && MayReach(directory, path) {
					guards = append(guards, Guard{MountDirectory: directory, CreatorID: creatorID, link: link})
				}
			}
		}
	}
	return guards
}
