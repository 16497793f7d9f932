// Package mountrefs reads the kernel's reference count of a mounted file system's root directory, which no system call reports.
// It runs a BPF program that is attached to nothing and only reads. See journal/warm-unmount.md.
package mountrefs

import (
	"errors"
	"fmt"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"
)

// ErrChanging reports that the file system's mounts changed while they were counted.
var ErrChanging = errors.New("the mounts changed while they were counted")

// Counts describes the root directory of one file system at one instant.
type Counts struct {
	// ReferenceCount has one for the superblock, and one for each mount of the root, each open or working directory on it, and each cached child.
	// Any use of another file keeps its ancestors cached.
	ReferenceCount int
	// CopyCount counts the mounts that cover the same directory as the given one, in any namespace, including that one.
	CopyCount int
	// LayerCount counts the directories of the file system that are layers of an overlay, in any namespace.
	LayerCount int
}

// A Reader is safe for concurrent use.
type Reader struct{ program *ebpf.Program }

// Open needs CAP_SYS_ADMIN, and Linux 6.8 with BTF. Lockdown in confidentiality mode refuses it.
func Open() (*Reader, error) {
	types, err := btf.LoadKernelSpec()
	if err != nil {
		return nil, fmt.Errorf("read the kernel's types: %w", err)
	}
	instructions, err := assembleProgram(types)
	if err != nil {
		return nil, err
	}
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "snapws_refs", Type: ebpf.Syscall, Flags: unix.BPF_F_SLEEPABLE, Instructions: instructions,
		License: "Dual MIT/GPL", // The kernel requires it for its two helper functions.
	})
	if err != nil {
		return nil, fmt.Errorf("load a BPF program: %w", err)
	}
	return &Reader{program}, nil
}

// ReadCounts takes a descriptor of the root of a mount, and that root's device number. Counts.CopyCount needs an attached mount.
//
// The program takes no lock. It reads the reference count and then the mounts, so a first run precedes it: a mount that both runs
// find held its reference in between. Mount IDs only grow, so equal counts and sums of IDs mean equal mounts.
func (r *Reader) ReadCounts(root int, device uint64) (Counts, error) {
	var runs [2]programContext
	for index := range runs {
		if _, err := r.program.Run(&ebpf.RunOptions{Context: programContext{Descriptor: uint64(root)}, ContextOut: &runs[index]}); err != nil {
			return Counts{}, err
		}
	}
	const kernelMinorBits = 20
	first, second := runs[0], runs[1]
	kernelDevice := uint64(unix.Major(device))<<kernelMinorBits | uint64(unix.Minor(device))
	if second.Device != kernelDevice || first.CopyCount != second.CopyCount || first.IDSum != second.IDSum {
		return Counts{}, ErrChanging
	}
	return Counts{ReferenceCount: int(second.ReferenceCount), CopyCount: int(second.CopyCount), LayerCount: int(second.LayerCount)}, nil
}
