package snapshot

import (
	"context"
	"os"

	"golang.org/x/sys/unix"
)

const reasonLostData = "moved or given another mode, and its content was in the lost base"

// CaptureUpperDirectory captures the files that a run wrote to the upper directory at path, of an overlay whose base is lost.
// Only the executor may be able to change path's ancestors.
func CaptureUpperDirectory(ctx context.Context, path string) (*Capture, error) {
	root, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	scanner, err := NewScanner(ScannerConfig{Root: int(root.Fd()), IsUpper: true})
	if err != nil {
		return nil, err
	}
	return scanner.Capture(ctx, CaptureOptions{AllowOpenFiles: true})
}
