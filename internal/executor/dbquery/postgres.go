package dbquery

import (
	"bytes"
	"encoding/binary"
	"strconv"

	"github.com/quillfern/snapws/internal/platform/lazyregexp"
)

// Offsets in global/pg_control, for the versions of PostgreSQL 12 to 18 on a 64-bit machine.
const (
	minControlVersion, maxControlVersion = 1201, 1800
	// The system identifier, the versions and the state come first.
	controlVersionOffset, controlStateOffset, controlIdentityEnd = 8, 16, 20
	checkpointOffset                                             = 32
	// The next transaction ID, object ID and multixact ID.
	countersOffset, countersEnd = 64, 80
	// The settings follow the copy of the checkpoint, and end with a CRC.
	settingsOffset = 128
	shutDownState  = 1
	// minCheckpointBytes is less than the size of a checkpoint's record in the WAL.
	minCheckpointBytes = 100
)

var (
	postgresScratchName = lazyregexp.New(`^(global/pg_control|(global|base/\d+)/pg_internal\.init|base/pgsql_tmp|pg_stat(_tmp)?/[^/]+|` +
		`pg_(xact|subtrans|notify|multixact/(offsets|members))/[0-9A-F]+|pg_logical/replorigin_checkpoint|postmaster\.opts)$`)
	// A query sets hint bits and prunes pages. VACUUM, which may be what the run is for, also changes the _vm fork.
	postgresRelationName = lazyregexp.New(`^((?:global|base/\d+)/\d+)(_fsm)?(\.\d+)?$`)
	postgresSegmentName  = lazyregexp.New(`^pg_wal/[0-9A-F]{8}([0-9A-F]{8})([0-9A-F]{8})$`)
)

// isPostgresOnlyStarted relies on the next transaction ID, which every write takes, between two clean shutdowns.
func isPostgresOnlyStarted(before, after database, changedNames []string) bool {
	var segmentNames []string
	for _, name := range changedNames {
		if relation := postgresRelationName.Get().FindStringSubmatch(name); relation != nil {
			// An unlogged sequence advances without a transaction ID.
			if before.getEntry(name).Size != after.getEntry(name).Size || before.getEntry(relation[1]+"_init").Exists() {
				return false
			}
		} else if postgresSegmentName.Get().MatchString(name) {
			segmentNames = append(segmentNames, name)
		} else if !postgresScratchName.Get().MatchString(name) {
			return false
		}
	}
	old, current := before.readFile("global/pg_control"), after.readFile("global/pg_control")
	settingsEnd := min(len(bytes.TrimRight(old, "\x00")), len(bytes.TrimRight(current, "\x00"))) - 4
	if settingsEnd < settingsOffset {
		return false
	}
	isEqual := func(start, end int) bool { return bytes.Equal(old[start:end], current[start:end]) }
	version, state := binary.NativeEndian.Uint32(old[controlVersionOffset:]), binary.NativeEndian.Uint32(old[controlStateOffset:])
	return version >= minControlVersion && version <= maxControlVersion && state == shutDownState &&
		isEqual(0, controlIdentityEnd) && isEqual(countersOffset, countersEnd) && isEqual(settingsOffset, settingsEnd) &&
		continuesLog(before, after, segmentNames, binary.NativeEndian.Uint64(old[checkpointOffset:]))
}

// continuesLog reports whether the WAL still has the earlier checkpoint. A copy of the cluster with another history could have equal counters.
func continuesLog(before, after database, segmentNames []string, checkpoint uint64) bool {
	for _, name := range segmentNames {
		size, numbers := uint64(before.getEntry(name).Size), postgresSegmentName.Get().FindStringSubmatch(name)
		high, _ := strconv.ParseUint(numbers[1], 16, 32) // The pattern admits only hexadecimal digits.
		low, _ := strconv.ParseUint(numbers[2], 16, 32)
		if offset := checkpoint - (high<<32 + low*size); offset < size {
			old, current, end := before.readFile(name), after.readFile(name), min(offset+minCheckpointBytes, size)
			return uint64(len(old)) == size && bytes.HasPrefix(current, old[:end])
		}
	}
	return false
}
