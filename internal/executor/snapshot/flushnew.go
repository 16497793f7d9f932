package snapshot

import (
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// FlushNewTree makes the directory root and its content durable. No other process may have written there.
// A small tree takes no syncfs, which would wait for other runs' writes. fileSystem was opened there before the first write.
func FlushNewTree(root, fileSystem int) error {
	paths, isSmall := listSmallTree(root)
	if !isSmall {
		return os.NewSyscallError("syncfs", unix.Syncfs(fileSystem))
	}
	var group errgroup.Group
	group.SetLimit(maxWorkerCount)
	for _, path := range paths {
		group.Go(func() error {
			descriptor, err := openAt(root, path, fileFlags, unix.RESOLVE_NO_XDEV)
			if err != nil {
				return NewPathError("open", path, err)
			}
			defer unix.Close(descriptor)
			return os.NewSyscallError("fsync", unix.Fsync(descriptor))
		})
	}
	return group.Wait()
}

// listSmallTree returns the files and directories of a tree that a flush would sync one by one, as listDirtyInodes and syncInodes decide.
func listSmallTree(root int) (paths []string, isSmall bool) {
	var byteCount int64
	rootPath := GetDescriptorPath(root) + "/"
	err := filepath.WalkDir(rootPath, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type()&fs.ModeCharDevice != 0 {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		paths, byteCount = append(paths, "./"+path[len(rootPath):]), byteCount+info.Size()
		if isSmall = len(paths) <= maxFlushedInodes && byteCount <= maxVerifiedBytes && entry.Type() != fs.ModeSymlink; !isSmall {
			return fs.SkipAll
		}
		return nil
	})
	return paths, isSmall && err == nil
}
