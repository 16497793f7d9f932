package cache

import (
	"os"
	"syscall"
)

// stamp is the metadata that any change of a file alters. No call can set the change time.
type stamp struct {
	inode                       uint64
	size                        int64
	modifiedNanos, changedNanos int64
}

// makeStamp converts the results of a stat call. A failure gives the zero stamp.
func makeStamp(info os.FileInfo, err error) stamp {
	if err != nil {
		return stamp{}
	}
	status := info.Sys().(*syscall.Stat_t)
	return stamp{inode: status.Ino, size: status.Size, modifiedNanos: status.Mtim.Nano(), changedNanos: status.Ctim.Nano()}
}
