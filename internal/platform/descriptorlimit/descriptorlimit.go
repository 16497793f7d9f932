// Package descriptorlimit reads this process's limit of open files.
package descriptorlimit

import (
	"math"

	"golang.org/x/sys/unix"
)

// Get returns the soft RLIMIT_NOFILE.
func Get() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(limit.Cur, math.MaxInt32))
}
