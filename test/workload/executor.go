// Package workload drives mounts with random file operations, and records each call in a history.
package workload

import (
	"sync"
	"sync/atomic"

	"github.com/quillfern/snapws/client"
)

// Executor is a client of one executor. It knows which failures the faults injected there explain.
type Executor struct {
	Name   string
	Client *client.Client
	// HasOutages is set if storage may be unreachable, which makes reads of a lazy mount fail with EIO.
	HasOutages bool
	// files is held shared while a session uses its mount, and exclusively while a fault changes the executor's files.
	files sync.RWMutex
	// damageCount counts the faults that change the bytes under mounts, and lossCount those that also lose their changes.
	damageCount, lossCount atomic.Int64
	// spaceEpoch is odd while the disk is full.
	spaceEpoch atomic.Int64
	// shutdownEpoch is odd while the process is being ended.
	shutdownEpoch atomic.Int64
}

// RunExclusively runs action while no session reads or edits a mount.
func (e *Executor) RunExclusively(action func()) {
	e.files.Lock()
	defer e.files.Unlock()
	action()
}

// DamageMounts runs a fault after which the mounts that already exist may fail or show other bytes.
// Later mounts must be exact, and a commit that is accepted must still be right.
func (e *Executor) DamageMounts(fault func()) {
	e.RunExclusively(func() {
		e.damageCount.Add(1)
		fault()
	})
}

// LoseMounts runs a fault that loses the changes of existing mounts, whose sessions then end. The executor must not be running.
func (e *Executor) LoseMounts(fault func()) {
	e.DamageMounts(func() {
		e.lossCount.Add(1)
		fault()
	})
}

// ToggleFullDisk is called before the disk fills up, and again after it has space.
func (e *Executor) ToggleFullDisk() { e.spaceEpoch.Add(1) }

// ToggleShutdown is called before the process is ended, and again after it has exited.
func (e *Executor) ToggleShutdown() { e.shutdownEpoch.Add(1) }
