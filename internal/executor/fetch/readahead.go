package fetch

import (
	"math/bits"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/executor/peer"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/proto/pb"
)

// Only misses are visible here, not which run caused them. Several runs that read scattered files miss as often
// as one that reads everything, so it is the distance between misses, in path order, that tells them apart.
const (
	// Misses at most maxStreakGap positions apart form a streak. One of minStreakLength starts read-ahead.
	maxStreakGap    = 3
	minStreakLength = 3
	// The kernel reads past the end of a chunk of minOverrunBytes, with up to overrunMissCount misses within maxOverrunLength positions.
	minOverrunBytes, overrunMissCount, maxOverrunLength = 32 << 10, 2, 32
	// A window of read-ahead has minWindow batches, and twice as many each time that a reader passes its end.
	// Within a file it also moves with the reader, and grows by minWindow for each miss in it.
	minWindow, maxWindow = 2, 32
	// A miss passes a window if it is at most maxWindowGap positions after it. Parallel readers are that far apart.
	maxWindowGap = 8
	// The download becomes a scan when scanScore batches were read ahead, or after scanMissCount misses in any order.
	// Windows within one file do not count: a scan relies on relays, and their order does not follow one reader's large file.
	scanScore, scanMissCount = 6, 1024
	// Many mounts reach both limits with scattered reads. So each adds missesPerMount, and from 4 mounts on each doubling lengthens the streak between files.
	missesPerMount = 128
	// A scan ends after patternTimeout without a sequential miss.
	patternTimeout = 2 * time.Second

	maxStreakCount = 1 << 16

	hintBatchLength = 32
)

// readPattern describes the recent misses of a download.
type readPattern struct {
	// streakLengths has the positions that were missed.
	streakLengths map[int32]int
	score         int
	// missTime is that of the latest miss, and sequentialTime that of the latest sequential one.
	missTime, sequentialTime time.Time
}

// isScanning reports whether runs are reading most of the files in some part of the download.
func (d *download) isScanning() bool {
	return d.score >= scanScore && time.Since(d.sequentialTime) < patternTimeout || d.missesOften()
}

func (d *download) missesOften() bool {
	return len(d.streakLengths) >= scanMissCount+missesPerMount*int(d.waiterCount.Load()-1) && time.Since(d.missTime) < patternTimeout
}

// isScanningAll reports whether a scan has entered so much of the download that all of it is urgent.
func (d *download) isScanningAll() bool {
	return d.isScanning() && d.enteredCount*wholeScanDivisor >= len(d.batches)
}

// recordMiss moves what follows a sequential reader to the front of the queue, and reports whether the miss is one's. The caller holds the mutex.
func (d *download) recordMiss(positions []int32) (isSequential bool) {
	if time.Since(d.missTime) > patternTimeout || len(d.streakLengths) > maxStreakCount {
		d.readPattern = readPattern{streakLengths: make(map[int32]int)}
	}
	first, last, length := slices.Min(positions), slices.Max(positions), 1
	for gap := int32(1); gap <= maxStreakGap; gap++ {
		length = max(length, d.streakLengths[first-gap]+1, d.streakLengths[last+gap]+1)
	}
	d.streakLengths[first], d.streakLengths[last], d.missTime = length, length, time.Now()
	index := int(d.batchIndexes[first])
	isAfterClaims := d.hasClaimedPair(first - maxWindowGap)
	switch {
	case d.isScanning() && (length > 1 || isAfterClaims || d.hasClaimedPair(last+maxWindowGap-1)):
		d.prioritizeAround(index)
	case d.batches[index].window > 0 && d.isWithinFile(first):
		d.readAhead(first, min(d.batches[index].window+minWindow, maxWindow))
	case d.batches[index].window > 0:
	case index > 0 && d.batches[index-1].window > 0 && isAfterClaims:
		d.readAhead(first, min(2*d.batches[index-1].window, maxWindow))
	case length >= minStreakLength+max(bits.Len(uint(d.waiterCount.Load()/4)), d.countOverrunMisses(first)), length >= minStreakLength && d.isWithinFile(first):
		d.readAhead(first, minWindow)
	case d.missesOften() && !d.hasEnteredRegion(index): // A reader in random order.
		d.prioritizeAround(index)
	default:
		return false
	}
	d.sequentialTime, d.isSorted = time.Now(), false
	d.wake()
	return true
}

// countOverrunMisses returns how many misses of a streak that ends at position may be the kernel's, and no reader's.
func (d *download) countOverrunMisses(position int32) int {
	for other := max(position-maxOverrunLength, 0); other < position; other++ {
		if d.refs[other].Size >= minOverrunBytes && d.streakLengths[other] > 0 {
			return overrunMissCount
		}
	}
	return 0
}

// hasClaimedPair reports whether the chunks at position and after it were requested.
func (d *download) hasClaimedPair(position int32) bool {
	return position >= 0 && int(position)+1 < len(d.claims) && d.claims[position] != unclaimed && d.claims[position+1] != unclaimed
}

// prioritizeAround orders the batches by their distance from a scan's readers, so each reader's next batch precedes any that is further away.
// That goes for both directions: a walker with a stack of directories, such as ripgrep's, takes them in reverse order.
// The distances from earlier misses grow, because their readers have moved on.
func (d *download) prioritizeAround(index int) {
	d.recordScanMiss(index)
	for other, b := range d.batches {
		priority := max(other-index, index-other+1)
		if priority > scanRadius && !d.regions[other].isEntered() {
			priority += beyondScanPriority
		}
		b.priority = min(b.priority+1, priority)
	}
}

func (d *download) isLastOfFile(position int32) bool { return d.refs[position].Size < chunk.MaxSize }

func (d *download) isWithinFile(position int32) bool {
	return position > 0 && !d.isLastOfFile(position-1)
}

// readAhead makes window batches urgent, from the one of position on. Within a file it stops at that file's end.
func (d *download) readAhead(position int32, window int) {
	isWithinFile := d.isWithinFile(position)
	if isWithinFile && d.isLastOfFile(position) {
		return
	}
	if !isWithinFile {
		d.score += window
	}
	index := int(d.batchIndexes[position])
	for distance, b := range d.batches[index:min(index+window, len(d.batches))] {
		b.priority, b.window = min(b.priority, distance), window
		if isWithinFile && slices.ContainsFunc(b.positions, func(other int32) bool { return other > position && d.isLastOfFile(other) }) {
			break
		}
	}
}

// applyHints requests at once the chunks that several earlier runs waited for, and puts the batches
// of those that one did first among the background work. The caller holds the mutex.
func (d *download) applyHints(hints *pb.ReadHints) {
	if len(hints.GetKeys()) == 0 {
		return
	}
	ranks := make(map[uint64]int, len(hints.GetKeys()))
	for rank, key := range hints.GetKeys() {
		ranks[key] = rank
	}
	var repeated []int32
	for position, ref := range d.refs {
		if rank, found := ranks[peer.GetHintKey(ref.Hash)]; found && rank < int(hints.GetRepeatedCount()) {
			repeated = append(repeated, int32(position))
		} else if b := d.batches[d.batchIndexes[position]]; found && b.priority > backgroundPriority/4 {
			b.priority = min(b.priority, backgroundPriority/2) - 1
		}
	}
	for positions := range slices.Chunk(repeated, hintBatchLength) {
		d.enqueue(&batch{positions: positions, priority: maxWindow, isHinted: true})
	}
	d.isSorted = false
}
