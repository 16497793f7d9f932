// Package pool stores the writable layers of overlay mounts in one Btrfs, on a loop device over a fully allocated file.
// So a write that a layer has accepted needs no free space in the data directory. See journal/pool.md.
package pool

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

// Options has the operator's settings of a Pool.
type Options struct {
	// HeadroomBytes is the space that the pool keeps ready for new writes. 0 selects a share of the free space.
	HeadroomBytes int64
	// IsSparse allocates no block before it is written, which saves at least 256 MiB for each executor. It is off because a full
	// disk then loses accepted writes. Turn it on where dozens of executors share one disk. See journal/pool.md.
	IsSparse bool
}

// Config describes a Pool.
type Config struct {
	Options
	// Directory holds the images.
	Directory string
	// GetLinkPath returns the path of the symbolic link that records where the named layer is. A layer exists as long as its link.
	GetLinkPath func(layerName string) string
	// InheritedNames has the names that may have such a link at Open.
	InheritedNames []string
}

// Pool creates layers in its current image. It has another one only while layers remain in an image that has failed, or has maxBallastBytes.
//
// Lock order: image.eraseMutex, image.resizeMutex, Pool.mutex.
type Pool struct {
	config Config

	// mutex guards these fields, and those of each image.
	mutex   sync.Mutex
	images  map[string]*image
	current *image
	layers  map[string]*Layer

	resizeRequests chan struct{}
	// closing ends when Close calls startClosing.
	closing      context.Context
	startClosing context.CancelFunc
	background   sync.WaitGroup
}

// Open deletes the images that no link refers to. It mounts the others when they are first needed.
func Open(config Config) (*Pool, error) {
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	p := &Pool{config: config, images: map[string]*image{}, layers: map[string]*Layer{}, resizeRequests: make(chan struct{}, 1)}
	for _, name := range config.InheritedNames {
		location, err := os.Readlink(config.GetLinkPath(name))
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.EINVAL) {
			continue
		} else if err != nil {
			return nil, err
		}
		imageName := filepath.Base(filepath.Dir(location))
		if p.images[imageName] == nil {
			p.images[imageName] = newImage(config, imageName)
		}
		p.addLayer(name, p.images[imageName], filepath.Base(location))
	}
	entries, err := os.ReadDir(config.Directory)
	for _, entry := range entries {
		if p.images[entry.Name()] == nil {
			err = errors.Join(err, os.Remove(filepath.Join(config.Directory, entry.Name())))
		}
	}
	if err != nil {
		return nil, err
	}
	p.closing, p.startClosing = context.WithCancel(context.Background())
	p.background.Go(p.maintainSize)
	return p, nil
}

// Prepare fails if this machine or process cannot create an image. A full disk says nothing about that.
func (p *Pool) Prepare() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.selectCurrentImage(); err != nil && !apierror.HasCode(err, apierror.NoSpace) {
		return err
	}
	return nil
}

// selectCurrentImage makes p.current an image that accepts writes. The caller holds p.mutex.
func (p *Pool) selectCurrentImage() error {
	if previous := p.current; previous != nil {
		if previous.isUsable() {
			return nil
		}
		p.current = nil
		p.deleteIfUnused(previous)
	}
	for _, i := range p.images {
		if err := p.mountImage(i); err == nil && i.isUsable() {
			p.current = i
			return nil
		}
	}
	i, err := createImage(p.config)
	if err != nil {
		return fmt.Errorf("create the pool in %q: %w", p.config.Directory, err)
	}
	p.images[i.name], p.current = i, i
	return nil
}

// mountImage mounts an inherited image, and starts to delete its layers that have no link. The caller holds p.mutex.
func (p *Pool) mountImage(i *image) error {
	if i.file != nil {
		return nil
	}
	if err := i.open(); err != nil {
		return fmt.Errorf("open the pool %q: %w", i.path, err)
	}
	layerNames, err := i.listLayerNames()
	if err != nil {
		i.close()
		return err
	}
	for subvolume, names := range layerNames {
		for _, name := range names {
			if p.layers[name] == nil {
				orphan := p.addLayer(name, i, subvolume)
				orphan.deleted = make(chan struct{})
				p.background.Go(orphan.Delete)
			}
		}
		if i.layerCounts[subvolume] == 0 {
			i.emptySubvolumes = append(i.emptySubvolumes, subvolume)
		}
	}
	return nil
}

// addLayer needs p.mutex.
func (p *Pool) addLayer(name string, i *image, subvolume string) *Layer {
	p.layers[name] = &Layer{pool: p, image: i, subvolume: subvolume, name: name}
	i.layerCounts[subvolume]++
	return p.layers[name]
}

// deleteIfUnused needs p.mutex.
func (p *Pool) deleteIfUnused(i *image) {
	if i == p.current || len(i.layerCounts) > 0 {
		return
	}
	delete(p.images, i.name)
	if err := os.Remove(i.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot delete an unused pool", "error", err)
	}
	p.background.Go(func() {
		i.eraseMutex.Lock()
		defer i.eraseMutex.Unlock()
		i.resizeMutex.Lock()
		defer i.resizeMutex.Unlock()
		i.closeAndTruncate()
	})
}

// CreateLayer returns an empty layer without a size limit, and creates its link.
func (p *Pool) CreateLayer(name string) (*Layer, error) {
	l, err := p.assignSubvolume(name)
	if err != nil {
		return nil, err
	}
	if err = os.Symlink(filepath.Join(l.image.name, l.subvolume), p.config.GetLinkPath(name)); err == nil {
		err = l.prepare()
	}
	if err != nil {
		l.MarkEnded()
		l.Delete()
		return nil, err
	}
	return l, nil
}

// assignSubvolume first waits for the deletion of an ended layer that has layerName.
func (p *Pool) assignSubvolume(layerName string) (*Layer, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous := p.layers[layerName]; previous != nil && previous.deleted != nil {
		p.mutex.Unlock()
		<-previous.deleted
		p.mutex.Lock()
	}
	if p.layers[layerName] != nil {
		return nil, fmt.Errorf("the pool already has a layer %s", layerName)
	} else if err := p.selectCurrentImage(); err != nil {
		return nil, err
	}
	return p.addLayer(layerName, p.current, p.current.takeSubvolumeName()), nil
}

// ReopenLayer returns a layer of an earlier process. It is empty if a power loss came before its first sync.
func (p *Pool) ReopenLayer(name string) (*Layer, error) {
	l, err := p.findLayer(name)
	if err != nil {
		return nil, err
	} else if l == nil {
		return nil, fmt.Errorf("the pool has no layer %s", name)
	}
	return l, l.createDirectory()
}

// findLayer returns nil for an unknown name. It returns the layer also with an error, which says that its image cannot be mounted.
func (p *Pool) findLayer(name string) (*Layer, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	l := p.layers[name]
	if l == nil || l.deleted != nil {
		return nil, nil
	}
	return l, p.mountImage(l.image)
}

// FindImagePath returns Layer.GetImagePath without mounting that image, or "" for an unknown name.
func (p *Pool) FindImagePath(name string) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if l := p.layers[name]; l != nil {
		return l.GetImagePath()
	}
	return ""
}

// EndLayer calls MarkEnded on a layer that was not reopened, and returns it. It returns nil for an unknown name.
func (p *Pool) EndLayer(name string) *Layer {
	l, _ := p.findLayer(name) // An image that cannot be mounted is deleted with its last layer.
	if l != nil {
		l.MarkEnded()
	}
	return l
}

// EraseFreedBlocks returns a time such that no image has content or names of the layers that had ended before it.
// That is the start of the call, or of an earlier one that failed.
func (p *Pool) EraseFreedBlocks() (erasedTime time.Time, err error) {
	startTime := time.Now()
	var deletions []chan struct{}
	p.mutex.Lock()
	images := slices.Collect(maps.Values(p.images))
	for _, i := range images {
		err = errors.Join(err, p.mountImage(i))
	}
	for _, l := range p.layers {
		if l.deleted != nil {
			deletions = append(deletions, l.deleted)
		}
	}
	p.mutex.Unlock()
	if err != nil {
		return time.Time{}, err
	}
	for _, deleted := range deletions {
		<-deleted
	}
	erasedTime = startTime
	for _, i := range images {
		imageTime, imageErr := i.eraseFreedBlocks(p.closing, startTime)
		if err = errors.Join(err, imageErr); imageTime.Before(erasedTime) {
			erasedTime = imageTime
		}
	}
	return erasedTime, err
}

// Close deletes an image without layers. The others stay mounted as long as an overlay uses them, and cannot grow until the next Open.
func (p *Pool) Close() {
	p.startClosing()
	p.background.Wait()
	if p.current != nil && len(p.current.layerCounts) > 0 {
		p.adjustSize(p.current)
	}
	p.current = nil
	for _, i := range p.images {
		p.deleteIfUnused(i)
	}
	p.background.Wait()
	for _, i := range p.images {
		i.close()
	}
}
