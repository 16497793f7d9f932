package snapshot

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/mountapi"
)

type watchLimits struct{ watcherCount, watchCount int64 }

// getWatchLimits leaves three quarters of the user's inotify limits to other processes, which may include runs.
var getWatchLimits = sync.OnceValue(func() watchLimits {
	readShare := func(name string) int64 {
		text, _ := os.ReadFile("/proc/sys/fs/inotify/" + name) // A limit that cannot be read counts as 0.
		limit, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
		return limit / 4
	}
	return watchLimits{watcherCount: readShare("max_user_instances"), watchCount: readShare("max_user_watches")}
})

var upperOpenProbe struct {
	mutex            sync.Mutex
	isDone, isPassed bool
}

// reportsUpperOpens reports whether opening a file of an overlay causes an event on its upper inode. That depends on the kernel's version.
func reportsUpperOpens(probeDirectory string) bool {
	p := &upperOpenProbe
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isDone {
		var err error
		if p.isPassed, err = probeUpperOpens(probeDirectory); !p.isPassed {
			slog.Info("every commit reads the metadata of all files that its mount has written: inotify does not report opens through overlayfs", "error", err)
		}
		p.isDone = !errors.Is(err, unix.ENOSPC) && !errors.Is(err, unix.EMFILE)
	}
	return p.isPassed
}

// CreateProbeOverlay calls create with the option volatile, so that the overlay's end waits for no sync.
// The kernel refuses that option while the upper file system has a writeback error that no syncfs has reported.
func CreateProbeOverlay(create func(options ...string) (int, error)) (int, error) {
	overlay, err := create("volatile")
	if errors.Is(err, unix.EIO) {
		return create()
	}
	return overlay, err
}

// probeUpperOpens tests an overlay in probeDirectory.
func probeUpperOpens(probeDirectory string) (isReported bool, err error) {
	parent, err := unix.Open(probeDirectory, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false, os.NewSyscallError("open "+probeDirectory, err)
	}
	defer unix.Close(parent)
	name := ".snapws-probe-" + rand.Text()
	path := GetDescriptorPath(parent) + "/" + name
	defer func() { _ = RemoveTree(parent, name) }() // It goes with the mount's private directory otherwise.
	for _, directory := range []string{"/lower", "/upper", "/work"} {
		err = errors.Join(err, os.MkdirAll(path+directory, 0o700))
	}
	if err = errors.Join(err, os.WriteFile(path+"/upper/file", nil, 0o600)); err != nil {
		return false, err
	}
	options := []string{"lowerdir=" + path + "/lower", "upperdir=" + path + "/upper", "workdir=" + path + "/work"}
	overlay, err := CreateProbeOverlay(func(extraOptions ...string) (int, error) {
		return mountapi.CreateMount("overlay", append(options, extraOptions...), mountapi.SafeAttributes)
	})
	if err != nil {
		return false, err
	}
	defer unix.Close(overlay)
	file, err := os.Open(path + "/upper/file")
	if err != nil {
		return false, err
	}
	defer file.Close()
	var w watcher
	defer w.removeWatches()
	added, err := w.addWatch(int(file.Fd()), unix.IN_OPEN)
	if err != nil {
		return false, err
	}
	writer, err := openAt(overlay, "file", unix.O_RDWR, 0)
	if err != nil {
		return false, err
	}
	defer unix.Close(writer)
	w.readEvents()
	return added.isStale, nil
}
