package snapshot

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// recentFileSet remembers the stat data of the files that this process wrote into mounts in the last two seconds.
//
// A file system reuses the inode numbers of an ended mount at once. Within one second, a file of another generation
// could so get all the stat data that Git compares. In any later second its change time differs.
type recentFileSet struct {
	seed  maphash.Seed
	mutex sync.Mutex
	// seconds is indexed by the parity of a change time in seconds.
	seconds [2]struct {
		changedSeconds int64
		// contents maps the hash of a coarseStat to the hash of the file's chunk hashes.
		contents map[uint64]uint64
	}
}

// coarseStat is what a program that ignores nanoseconds and high inode bits knows of a file, besides its change time.
type coarseStat struct {
	path                  string
	inode                 uint32
	size, modifiedSeconds int64
}

var recentFiles = recentFileSet{seed: maphash.MakeSeed()}

// addUnlessAmbiguous records a file, unless other content had the same coarseStat and change time.
func (s *recentFileSet) addUnlessAmbiguous(entry manifest.Entry, version fileVersion) (isAdded bool) {
	key := maphash.Comparable(s.seed, coarseStat{entry.Path, uint32(version.inode), version.size, time.Unix(0, version.modifiedNanos).Unix()})
	var content maphash.Hash
	content.SetSeed(s.seed)
	for index := range entry.Chunks {
		_, _ = content.Write(entry.Chunks[index][:]) // It never fails.
	}
	changedSeconds := version.changedNanos / int64(time.Second)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	second := &s.seconds[changedSeconds&1]
	if second.contents == nil || second.changedSeconds != changedSeconds {
		second.changedSeconds, second.contents = changedSeconds, map[uint64]uint64{}
	}
	if earlier, ok := second.contents[key]; ok {
		return earlier == content.Sum64()
	}
	second.contents[key] = content.Sum64()
	return true
}
