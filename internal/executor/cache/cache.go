// Package cache keeps verified chunks and manifests on an executor's disk (I2).
//
// The directory has a subdirectory for each workspace, with the files "index" and
// "manifests" and a few segments. Nothing is synced on the mount path: everything
// can be fetched again, and is checked before it is trusted.
package cache

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/id"
)

// Runs must not read the cache, which holds other workspaces too.
const (
	directoryMode = 0o700
	fileMode      = 0o600
)

// stateSuffix names the file that records what mounts use. It lies beside the
// directory, so that deleting the directory is safe at any time.
const stateSuffix = ".state"

// Config configures a Cache.
type Config struct {
	Directory string
	// SizeLimit bounds the bytes in Directory. The default is half of its file system.
	SizeLimit int64
	// Observer is optional.
	Observer Observer
	// IsContended reports whether other processes need the cores, which postpones optional work. It is optional.
	IsContended func() bool
	// CountReadErrors, if set, returns a number that each failed read of the file system of Directory increases.
	CountReadErrors func() uint64
}

// Cache is a bounded set of workspaces, evicted whole in least recently used order.
type Cache struct {
	config   Config
	epoch    uint64
	bootID   string
	stateLog recordLog
	// used counts the bytes on disk, and reserved those that Writers are about to add.
	used, reserved atomic.Int64
	writerCount    atomic.Int64
	// spaceMutex serializes reservations.
	spaceMutex   sync.Mutex
	onRetired    atomic.Pointer[func(segmentPath string)]
	changed      chan struct{}
	pages        pageReserve
	writeWatcher writeWatcher
	// deletionMutex is read-locked for each deleted file whose space is still being freed.
	deletionMutex sync.RWMutex

	// mutex may be taken with a workspace's locks held, never the other way around.
	mutex              sync.Mutex
	slots              map[id.Workspace]*slot
	holders            map[id.Mount]holder
	rewrittenStateSize int64
}

// slot is what stays in memory of a workspace that is not loaded.
type slot struct {
	cache *Cache
	id    id.Workspace
	usage atomic.Int64
	// loadMutex is held while the workspace is loaded, maintained, unloaded or evicted.
	loadMutex sync.Mutex
	// loaded changes only with both loadMutex and the cache's mutex held, and becomes nil only without references.
	loaded *Workspace
	// inherited holds incomplete segments until the workspace is first loaded.
	inherited []*Segment

	// The rest is guarded by the cache's mutex.
	referenceCount int
	usedTime       time.Time
	// summaries is indexed by TreeKey.ForkID.
	summaries map[id.Workspace]Summary
	dirty     bool // The state log lacks the last two fields.
}

func (s *slot) addUsage(byteCount int64) {
	s.usage.Add(byteCount)
	s.cache.used.Add(byteCount)
}

func makeDirectory(path string) error {
	return errors.Join(os.MkdirAll(path, directoryMode), os.Chmod(path, directoryMode))
}

// Open opens or creates a cache. It reads no workspace's files.
func Open(config Config) (*Cache, error) {
	if err := makeDirectory(config.Directory); err != nil {
		return nil, err
	}
	if config.SizeLimit <= 0 {
		var status unix.Statfs_t
		if err := unix.Statfs(config.Directory, &status); err != nil {
			return nil, fmt.Errorf("get the size of the file system of %q: %w", config.Directory, err)
		}
		config.SizeLimit = int64(status.Blocks) * status.Bsize / 2
	}
	if config.Observer == nil {
		config.Observer = noObserver{}
	}
	if config.CountReadErrors == nil {
		config.CountReadErrors = func() uint64 { return 0 }
	}
	if config.IsContended == nil {
		config.IsContended = func() bool { return false }
	}
	c := &Cache{config: config, slots: make(map[id.Workspace]*slot), holders: make(map[id.Mount]holder), changed: make(chan struct{}, 1)}
	c.pages.requested = make(chan struct{}, 1)
	c.stateLog = recordLog{path: filepath.Clean(config.Directory) + stateSuffix, addUsage: func(byteCount int64) { c.used.Add(byteCount) }}
	entries, err := os.ReadDir(config.Directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if workspaceID, err := id.Parse[id.Workspace](entry.Name()); err == nil && entry.IsDir() {
			files, _ := os.ReadDir(c.getDirectory(workspaceID)) // Loading the workspace reports the error.
			for _, file := range files {
				c.getSlot(workspaceID).addUsage(makeStamp(file.Info()).size)
			}
		}
	}
	if err := c.loadState(); err != nil {
		return nil, err
	}
	// The new header is not closed, so from here on a crash changes the epoch.
	if err := c.stateLog.rewrite(c.encodeState); err != nil {
		c.stateLog.append(c.encodeHeader(false)) // A full disk must not keep the executor from recovering its mounts.
	}
	limitBytes.Set(float64(config.SizeLimit))
	return c, nil
}

// Close records a clean shutdown. Pins with a holder stay. Nothing may use the cache afterwards.
func (c *Cache) Close() error {
	var err error
	for _, s := range c.listSlots() {
		s.loadMutex.Lock()
		if s.loaded != nil {
			err = errors.Join(err, s.loaded.unload())
		}
		s.loadMutex.Unlock()
	}
	c.writeWatcher.close()
	c.waitForDeletions()
	c.flushSummaries()
	c.stateLog.append(c.encodeHeader(true))
	return err
}

func (c *Cache) getDirectory(workspaceID id.Workspace) string {
	return filepath.Join(c.config.Directory, workspaceID.String())
}

// getSlot creates the slot if necessary. The caller holds the mutex.
func (c *Cache) getSlot(workspaceID id.Workspace) *slot {
	if c.slots[workspaceID] == nil {
		c.slots[workspaceID] = &slot{cache: c, id: workspaceID, summaries: map[id.Workspace]Summary{}, usedTime: time.Unix(0, 0)}
	}
	return c.slots[workspaceID]
}

// Acquire loads a workspace, which is empty if it was not cached. The caller releases it.
func (c *Cache) Acquire(workspaceID id.Workspace) (*Workspace, error) {
	c.mutex.Lock()
	s := c.getSlot(workspaceID)
	s.referenceCount++
	w := s.loaded
	c.mutex.Unlock()
	if w != nil {
		return w, nil
	}
	s.loadMutex.Lock()
	defer s.loadMutex.Unlock()
	if s.loaded == nil {
		w, err := loadWorkspace(c, s)
		if err != nil {
			c.releaseSlot(s)
			return nil, err
		}
		c.mutex.Lock()
		s.loaded = w
		c.mutex.Unlock()
	}
	return s.loaded, nil
}

// AcquireIfLoaded is Acquire, but returns nil instead of loading the workspace.
func (c *Cache) AcquireIfLoaded(workspaceID id.Workspace) *Workspace {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.slots[workspaceID]
	if s == nil || s.loaded == nil {
		return nil
	}
	s.referenceCount++
	return s.loaded
}

// HasWorkspace reports whether anything of a workspace is cached.
func (c *Cache) HasWorkspace(workspaceID id.Workspace) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.slots[workspaceID] != nil
}

func (c *Cache) releaseSlot(s *slot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.referenceCount--
	s.usedTime, s.dirty = time.Now(), true
}

// OnSegmentRetired sets the function that is told when new pins can no longer have a
// segment. It may be told more than once, and must not wait for a call into the cache.
func (c *Cache) OnSegmentRetired(notify func(segmentPath string)) { c.onRetired.Store(&notify) }

func (c *Cache) notifyRetired(segmentPath string) {
	if notify := c.onRetired.Load(); notify != nil {
		(*notify)(segmentPath)
	}
}

// removeFiles deletes the files of a workspace's directory that keep does not accept.
func (c *Cache) removeFiles(directory string, keep func(name string) bool) {
	entries, _ := os.ReadDir(directory) // A directory that is gone has nothing to delete.
	for _, entry := range entries {
		if keep(entry.Name()) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		if strings.HasSuffix(path, segmentSuffix) {
			c.notifyRetired(path)
		}
		// The last close frees the blocks and the page cache, and a mount must not wait for that.
		file, err := os.OpenFile(path, unix.O_PATH|unix.O_NOFOLLOW, 0)
		if _ = os.RemoveAll(path); err == nil {
			c.deletionMutex.RLock()
			go func() { _ = file.Close(); c.deletionMutex.RUnlock() }()
		}
	}
}
