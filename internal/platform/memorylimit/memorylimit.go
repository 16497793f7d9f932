// Package memorylimit keeps a node within the memory limit of its cgroup.
package memorylimit

import (
	"log/slog"
	"math"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

// runtimeShare leaves the rest of the cgroup's limit to socket buffers, dirty pages, mounts and the device server.
const runtimeShare = 0.7

// Apply makes the garbage collector respect the cgroup's limit. GOMEMLIMIT overrides that.
func Apply() {
	if limit, err := memlimit.Set(memlimit.WithRatio(runtimeShare)); err != nil {
		slog.Warn("cannot read the cgroup's memory limit; if there is one, set GOMEMLIMIT", "error", err)
	} else if limit < math.MaxInt64 {
		slog.Info("memory is limited", "runtime_bytes", limit)
	}
}

// GetBudget returns the size of a pool of buffers: the limit divided by divisor, but at least minBytes and at most maxBytes.
func GetBudget(divisor, minBytes, maxBytes int64) int64 {
	return min(max(debug.SetMemoryLimit(-1)/divisor, minBytes), maxBytes)
}

// GetCacheBudget is GetBudget for memory that stays in use, so it also divides the machine's memory.
func GetCacheBudget(divisor, minBytes, maxBytes int64) int64 {
	return GetBudget(divisor, minBytes, min(max(getMachineBytes()/divisor, minBytes), maxBytes))
}

func getMachineBytes() int64 {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // It fails only for an invalid address.
	return int64(machine.Totalram) * int64(machine.Unit)
}
