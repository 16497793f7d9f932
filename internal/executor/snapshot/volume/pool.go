package volume

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/statedir"
)

const (
	// minSpareCount volumes are kept ready for the default limit, and for the last other one.
	minSpareCount = 4
	maxSpareCount = 256
	// A spare of any other capacity is destroyed after spareTimeout.
	spareTimeout = 10 * time.Second
)

// Pool creates volumes ahead of their use, and divides the data directory's free space among them.
type Pool struct {
	// directory holds the images of spare and ended volumes.
	directory       string
	fileSystemBytes int64

	mutex     sync.Mutex
	templates map[capacity]func() (template, error)
	// spares is in the order of creation.
	spares []*Volume
	// Spares are created for these capacities, unless they are 0.
	defaultCapacity, lastCapacity capacity

	limitMutex sync.Mutex
	active     map[*Volume]struct{}
	// headroomBytes is what the active volumes may still allocate together, as of the last rebalance.
	headroomBytes     int64
	reserveBytes      int64
	preallocatedBytes int64
	hasEmergencyFile  bool

	refillRequests, rebalanceRequests, closing chan struct{}
	loops                                      sync.WaitGroup
	destructions, flushes                      errgroup.Group
}

// Open returns a pool that keeps spare volumes in directory.
func Open(directory string) (*Pool, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	var status unix.Statfs_t
	space, err := snapshot.GetDiskSpace(directory)
	if err = errors.Join(err, unix.Statfs(directory, &status)); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
	}
	if err != nil {
		return nil, err
	}
	p := &Pool{
		directory: directory, fileSystemBytes: int64(status.Blocks) * status.Bsize, reserveBytes: getReserveBytes(space),
		templates: map[capacity]func() (template, error){}, active: map[*Volume]struct{}{},
		refillRequests: make(chan struct{}, 1), rebalanceRequests: make(chan struct{}, 1), closing: make(chan struct{}),
	}
	p.destructions.SetLimit(16)
	p.flushes.SetLimit(16)
	p.headroomBytes = space.FreeBytes - p.reserveBytes
	p.loops.Go(p.maintainSpares)
	p.loops.Go(p.maintainLimits)
	return p, nil
}

// Prepare fails if this machine or process cannot create volumes. Otherwise spares are kept for defaultSizeLimit, unless it is 0.
func (p *Pool) Prepare(defaultSizeLimit int64) error {
	c := p.getCapacity(defaultSizeLimit)
	v, err := p.createVolume(c)
	if err == nil {
		if err = errors.Join(v.setAllowedBytes(structureBytes), v.CheckIntegrity()); err != nil || !p.addSpare(v) {
			v.destroy()
		}
	}
	// A full disk says nothing about the machine.
	if err != nil && !errors.Is(err, unix.ENOSPC) && p.hasHeadroom() {
		return err
	}
	if defaultSizeLimit > 0 {
		p.mutex.Lock()
		p.defaultCapacity = c
		p.mutex.Unlock()
		notify(p.refillRequests)
	}
	return nil
}

func (p *Pool) hasHeadroom() bool {
	p.limitMutex.Lock()
	defer p.limitMutex.Unlock()
	return p.headroomBytes > 0
}

func (p *Pool) getCapacity(sizeLimit int64) capacity {
	return getCapacity(min(sizeLimit, p.fileSystemBytes))
}

func (p *Pool) getTemplate(c capacity) (template, error) {
	p.mutex.Lock()
	get := p.templates[c]
	if get == nil {
		get = sync.OnceValues(func() (template, error) { return createTemplate(c) })
		p.templates[c] = get
	}
	p.mutex.Unlock()
	blocks, err := get()
	if err != nil {
		p.mutex.Lock()
		delete(p.templates, c)
		p.mutex.Unlock()
	}
	return blocks, err
}

func notify(requests chan<- struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}

// Acquire returns an empty volume with a limit of sizeLimit bytes, whose image is linked at imagePath.
// With mayRaiseLimit it has at least the capacity of a default one, because growing a mounted ext4 needs CAP_SYS_RESOURCE.
func (p *Pool) Acquire(imagePath string, sizeLimit int64, mayRaiseLimit bool) (v *Volume, err error) {
	c := p.getCapacity(sizeLimit)
	if mayRaiseLimit {
		c = max(c, p.getCapacity(p.fileSystemBytes/4))
	}
	if v = p.takeSpare(c); v == nil {
		if v, err = p.createVolume(c); err != nil {
			return nil, fmt.Errorf("create a volume for a size limit of %d bytes: %w", sizeLimit, err)
		}
	}
	if err = v.linkImage(imagePath); err == nil {
		err = v.SetLimit(sizeLimit)
	}
	if err != nil {
		v.destroy()
		return nil, err
	}
	return v, nil
}

func (p *Pool) takeSpare(c capacity) *Volume {
	defer notify(p.refillRequests)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastCapacity = c
	for index, v := range slices.Backward(p.spares) {
		if v.capacity == c {
			p.spares = slices.Delete(p.spares, index, index+1)
			return v
		}
	}
	return nil
}

// Reopen returns the volume whose image an earlier process left at imagePath.
func (p *Pool) Reopen(imagePath string) (*Volume, error) {
	image, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	v := &Volume{pool: p, image: image, mount: -1, runs: -1}
	if err := v.attach(); err != nil {
		v.Close()
		return nil, fmt.Errorf("open the volume %q: %w", imagePath, err)
	}
	v.capacity = getCapacity(v.blockCount*blockSize) / 2
	return v, nil
}

// Detach takes the volume of an ended mount out of its private directory, which the caller then removes. Release must follow.
// Until then the image has a name that statedir.ListEndedPaths reports, so that a purge waits for it.
func (v *Volume) Detach() {
	v.pool.deactivate(v)
	if path := filepath.Join(v.pool.directory, statedir.EndedPrefix+rand.Text()); v.linkImage(path) == nil {
		v.endedPath = path
	}
}

// Release destroys a detached volume, once its overlay is closed. It may wait for the disk.
// No other mount may get the volume, because its journal and free blocks keep the content of deleted files.
func (v *Volume) Release() {
	v.destroy()
	v.pool.requestRebalanceIfLow()
}

func (p *Pool) addSpare(v *Volume) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.spares) >= maxSpareCount {
		return false
	}
	v.idleSince = time.Now()
	p.spares = append(p.spares, v)
	return true
}

func (p *Pool) maintainSpares() {
	for ticks := time.Tick(spareTimeout / 4); ; {
		for c, isShort := p.findShortage(); isShort; c, isShort = p.findShortage() {
			v, err := p.createVolume(c)
			if err != nil {
				slog.Debug("cannot create a spare volume", "error", err)
				break
			} else if !p.addSpare(v) {
				v.destroy()
				break
			}
		}
		select {
		case <-p.closing:
			return
		case <-p.refillRequests:
		case now := <-ticks:
			p.destroySpares(func(v *Volume) bool {
				isNeeded := v.capacity == p.defaultCapacity || v.capacity == p.lastCapacity
				return !isNeeded && now.Sub(v.idleSince) > spareTimeout
			})
		}
	}
}

// findShortage returns a capacity that has too few spares, unless the disk is full.
func (p *Pool) findShortage() (capacity, bool) {
	hasHeadroom := p.hasHeadroom()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	counts := map[capacity]int{}
	for _, v := range p.spares {
		counts[v.capacity]++
	}
	for _, c := range []capacity{p.lastCapacity, p.defaultCapacity} {
		if c != 0 && counts[c] < minSpareCount {
			return c, hasHeadroom
		}
	}
	return 0, false
}

// destroySpares calls isExpired with the pool's mutex held.
func (p *Pool) destroySpares(isExpired func(*Volume) bool) {
	var expired []*Volume
	p.mutex.Lock()
	p.spares = slices.DeleteFunc(p.spares, func(v *Volume) bool {
		if !isExpired(v) {
			return false
		}
		expired = append(expired, v)
		return true
	})
	p.mutex.Unlock()
	for _, v := range expired {
		p.destructions.Go(func() error { v.destroy(); return nil })
	}
}

// Close destroys the spare volumes and closes the active ones. It leaves them limits that all runs together can use without this process.
func (p *Pool) Close() {
	close(p.closing)
	p.loops.Wait()
	p.destroySpares(func(*Volume) bool { return true })
	_ = p.destructions.Wait() // No function returns an error.
	p.rebalance(false)
	_ = p.flushes.Wait() // No function returns an error.
	p.limitMutex.Lock()
	active := slices.Collect(maps.Keys(p.active))
	p.limitMutex.Unlock()
	for _, v := range active {
		p.destructions.Go(func() error { v.Close(); return nil })
	}
	_ = p.destructions.Wait() // No function returns an error.
}
