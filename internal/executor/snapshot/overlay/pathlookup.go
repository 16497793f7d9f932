package overlay

import (
	"golang.org/x/sys/unix"
)

// sampleInodeCount allows for the files of a layer that a higher one hides.
const sampleInodeCount = 16

// newPathLookup returns reads.Layers.ListLowerPaths. Two images can have the same number, and xino puts the layer into the upper 32 bits.
// Their encoding depends on the kernel and on the whole stack, so this learns them from getNumber, which returns the inode number of a path in the new overlay.
func newPathLookup(tables []*inodeTable, getNumber func(path string) uint64) func(number uint64) []string {
	tablesByPrefix := map[uint64]*inodeTable{}
	var otherTables []*inodeTable
	for _, table := range tables {
		if prefix, isKnown := findNumberPrefix(table, getNumber); isKnown && tablesByPrefix[prefix] == nil {
			tablesByPrefix[prefix] = table
		} else {
			otherTables = append(otherTables, table)
		}
	}
	return func(number uint64) (paths []string) {
		if table := tablesByPrefix[number>>32]; table != nil {
			if path, exists := table.getPaths()[uint32(number)]; exists {
				return []string{path}
			}
		}
		for _, table := range otherTables {
			if path, exists := table.getPaths()[uint32(number)]; exists {
				paths = append(paths, path)
			}
		}
		return paths
	}
}

func findNumberPrefix(table *inodeTable, getNumber func(path string) uint64) (prefix uint64, isKnown bool) {
	for _, sample := range table.samples {
		if number := getNumber(sample.Path); uint32(number) == sample.Number && number>>32 != 0 {
			return number >> 32, true
		}
	}
	return 0, false
}

// getInodeNumber returns 0 if path, below the directory root, cannot be examined.
func getInodeNumber(root int, path string) uint64 {
	descriptor, err := unix.Openat2(root, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return 0
	}
	defer unix.Close(descriptor)
	var status unix.Stat_t
	_ = unix.Fstat(descriptor, &status)
	return status.Ino
}
