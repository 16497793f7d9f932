package volume

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// openSettingModes lists the sysfs files that every run uses, with their access modes. They stay
// open, because a lookup in sysfs waits for a lock that creating or destroying any volume holds.
var openSettingModes = map[string]int{"reserved_clusters": unix.O_WRONLY, "warning_count": unix.O_RDONLY, "errors_count": unix.O_RDONLY}

func (v *Volume) getSettingPath(name string) string {
	return filepath.Join("/sys/fs/ext4", filepath.Base(v.devicePath), name)
}

func (v *Volume) openSettings() error {
	v.settings = map[string]*os.File{}
	for name, mode := range openSettingModes {
		path := v.getSettingPath(name)
		descriptor, err := unix.Open(path, mode|unix.O_CLOEXEC, 0) // os.Open would add the file to the runtime's poller.
		if err != nil {
			return &os.PathError{Op: "open", Path: path, Err: err}
		}
		v.settings[name] = os.NewFile(uintptr(descriptor), path)
	}
	return nil
}

// readSetting returns the current value of an open setting: sysfs formats it again for each read at offset 0.
func (v *Volume) readSetting(name string) (string, error) {
	var buffer [32]byte
	length, err := v.settings[name].ReadAt(buffer[:], 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return string(bytes.TrimSpace(buffer[:length])), err
}

func (v *Volume) writeSetting(name string, value int64) error {
	text := strconv.AppendInt(nil, value, 10)
	if file := v.settings[name]; file != nil {
		_, err := file.WriteAt(text, 0)
		return err
	}
	return os.WriteFile(v.getSettingPath(name), text, 0)
}
