// Package workload drives mounts with random file operations, and records each call in a history.
package workload

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/client"
)

// exclusiveTimeout bounds a fault's wait for the sessions, whose reads may themselves wait for another fault to end.
const exclusiveTimeout = 3 * time.Second

// Executor is a client of one executor. It knows which failures the faults injected there explain.
type Executor struct {
	Name   string
	Client *client.Client
	// IncompleteMountCount counts the mounts that returned with missing content.
	IncompleteMountCount atomic.Int64
	onDemandCount        atomic.Int64
	// files is held shared while a session uses its mount, and exclusively while a fault changes the executor's files.
	files     *semaphore.Weighted
	filesOnce sync.Once
	// damageCount counts the faults that change files of the cache, and lossCount those that lose the changes of mounts.
	damageCount, lossCount atomic.Int64
	// powerLossCount counts those of the latter that keep what was on disk.
	powerLossCount atomic.Int64
	// spaceEpoch is odd while the disk is full.
	spaceEpoch atomic.Int64
	// deviceServerEpoch is odd while the device server is being killed.
	deviceServerEpoch atomic.Int64
}

// lockFiles returns nil if ctx ends first.
func (e *Executor) lockFiles(ctx context.Context, weight int64) (release func()) {
	e.filesOnce.Do(func() { e.files = semaphore.NewWeighted(math.MaxInt64) })
	if e.files.Acquire(ctx, weight) != nil {
		return nil
	}
	return func() { e.files.Release(weight) }
}

func (e *Executor) useFiles() (release func()) { return e.lockFiles(context.Background(), 1) }

// TryExclusively runs action while no session reads or edits a mount. It returns false if a session's read is still waiting after exclusiveTimeout.
func (e *Executor) TryExclusively(action func()) bool {
	ctx, cancel := context.WithTimeout(context.Background(), exclusiveTimeout)
	defer cancel()
	release := e.lockFiles(ctx, math.MaxInt64)
	if release == nil {
		return false
	}
	defer release()
	action()
	return true
}

// TryDamageCache is TryExclusively for a fault that changes files of the cache. See Session.mayHaveDamagedBase for what that excuses.
func (e *Executor) TryDamageCache(fault func()) bool {
	return e.TryExclusively(func() {
		e.damageCount.Add(1)
		fault()
	})
}

// LoseMounts runs a fault that loses the changes of existing mounts, whose sessions then end. The executor must not be running.
// killDeviceServer ends the reads that wait for it.
func (e *Executor) LoseMounts(killDeviceServer func() bool, fault func()) {
	e.ToggleDeviceServerLoss()
	defer e.ToggleDeviceServerLoss()
	killDeviceServer()
	defer e.lockFiles(context.Background(), math.MaxInt64)()
	e.lossCount.Add(1)
	fault()
}

// ToggleFullDisk is called before the disk fills up, and again after it has space.
func (e *Executor) ToggleFullDisk() { e.spaceEpoch.Add(1) }

// ToggleDeviceServerLoss is called before the device server is killed, and again after the executor can have noticed.
// The mounts of that time may then fail to read and to commit, but show no other bytes.
func (e *Executor) ToggleDeviceServerLoss() { e.deviceServerEpoch.Add(1) }
