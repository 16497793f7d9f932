package client

import (
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"unicode/utf8"

	"github.com/quillfern/snapws/internal/platform/localpath"
	"github.com/quillfern/snapws/proto/pb"
)

// ChangeKind says what happened to a path.
type ChangeKind string

// The kinds of change.
const (
	Added    ChangeKind = "added"
	Modified ChangeKind = "modified"
	Deleted  ChangeKind = "deleted"
	// Touched is a change of the modification time alone. It never conflicts, and does not block an unmount.
	Touched ChangeKind = "touched"
)

// Change is one changed path.
type Change struct {
	Path string     `json:"path"`
	Kind ChangeKind `json:"kind"`
}

// SkippedPath is a path that was not saved.
type SkippedPath struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// Conflict is a path that another commit changed after the mount's base.
type Conflict struct {
	Path       string `json:"path"`
	Generation uint64 `json:"generation"`
	Author     string `json:"author"`
	// Labels are those of the mount that committed Generation, or nil.
	Labels map[string]string `json:"labels,omitempty"`
}

// rawPath carries a path that a JSON string cannot.
type rawPath struct {
	PathBase64 []byte `json:"path_base64,omitempty"`
}

func newRawPath(path string) rawPath {
	if utf8.ValidString(path) {
		return rawPath{}
	}
	return rawPath{[]byte(path)}
}

// MarshalJSON adds path_base64 if Path is not UTF-8.
func (c Change) MarshalJSON() ([]byte, error) {
	type fields Change
	return json.Marshal(struct {
		fields
		rawPath
	}{fields(c), newRawPath(c.Path)})
}

// MarshalJSON adds path_base64 if Path is not UTF-8.
func (s SkippedPath) MarshalJSON() ([]byte, error) {
	type fields SkippedPath
	return json.Marshal(struct {
		fields
		rawPath
	}{fields(s), newRawPath(s.Path)})
}

// MarshalJSON adds path_base64 if Path is not UTF-8.
func (c Conflict) MarshalJSON() ([]byte, error) {
	type fields Conflict
	return json.Marshal(struct {
		fields
		rawPath
	}{fields(c), newRawPath(c.Path)})
}

// MarshalJSON adds path_base64 if Path is not UTF-8.
func (m Mount) MarshalJSON() ([]byte, error) {
	type fields Mount
	return json.Marshal(struct {
		fields
		rawPath
	}{fields(m), newRawPath(m.Path)})
}

// MarshalJSON adds path_base64 if Path is not UTF-8.
func (k KeptMount) MarshalJSON() ([]byte, error) {
	type fields KeptMount
	return json.Marshal(struct {
		fields
		rawPath
	}{fields(k), newRawPath(k.Path)})
}

// MarshalJSON adds merged_paths_base64, which has each of MergedPaths that is not UTF-8.
func (r CommitResult) MarshalJSON() ([]byte, error) {
	type fields CommitResult
	var rawPaths [][]byte
	for _, path := range r.MergedPaths {
		if !utf8.ValidString(path) {
			rawPaths = append(rawPaths, []byte(path))
		}
	}
	return json.Marshal(struct {
		fields
		MergedPathsBase64 [][]byte `json:"merged_paths_base64,omitempty"`
	}{fields(r), rawPaths})
}

func convertChange(change *pb.PathChange) Change {
	return Change{string(change.GetPath()), ChangeKind(change.GetKind())}
}

func convertSkipped(skipped *pb.SkippedPath) SkippedPath {
	return SkippedPath{string(skipped.GetPath()), skipped.GetReason()}
}

func convertConflict(conflict *pb.Conflict) Conflict {
	return Conflict{string(conflict.GetPath()), conflict.GetGeneration(), conflict.GetAuthor(), conflict.GetLabels()}
}

func encodePaths(paths []string) [][]byte {
	return convertAll(paths, func(path string) []byte { return []byte(path) })
}

// encodeDirectory makes a local directory absolute, because the executor does not share the working directory.
// It leaves a symbolic link before a ".." to the executor, which refuses one that a run controls.
func encodeDirectory(directory string) ([]byte, error) {
	resolved, err := resolveDirectory(directory)
	if err != nil {
		return nil, err
	}
	if workingDirectory, err := syscall.Getwd(); err == nil && !filepath.IsAbs(directory) {
		directory = workingDirectory + "/" + directory
	}
	if filepath.IsAbs(directory) && filepath.Clean(directory) != resolved {
		return []byte(directory), nil
	}
	return []byte(resolved), nil
}

func resolveDirectory(directory string) (string, error) {
	if directory == "" {
		return "", newError(ErrInvalidArgument, "directory is empty")
	}
	absolute, err := localpath.MakeAbsolute(directory)
	if err != nil {
		return "", newError(ErrInvalidArgument, "resolve directory %q: %w", directory, err)
	}
	return absolute, nil
}

// checkNotWorkingDirectory refuses to mount on this process's empty working directory, in which it would then miss the snapshot.
func checkNotWorkingDirectory(directory string) error {
	working, _ := os.Stat(".") // SameFile is false for nil.
	if target, _ := os.Stat(directory); !os.SameFile(working, target) {
		return nil
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil // The executor refuses it, unless the call repeats the one that mounted there.
	}
	return newError(ErrInvalidArgument, "%q is the working directory, which would not show the mount: mount from another directory, and then enter it", directory)
}
