package workspaceapi

import (
	"cmp"
	"encoding/hex"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// NormalizePaths validates paths and cleans them in place. The root, "" or ".", becomes empty.
func NormalizePaths(paths [][]byte) error {
	for index, original := range paths {
		cleaned := path.Clean(string(original))
		if cleaned == "." {
			cleaned = ""
		} else if err := manifest.ValidatePath(cleaned); err != nil {
			return err
		}
		paths[index] = []byte(cleaned)
	}
	return nil
}

// NormalizePreconditions is NormalizePaths, but keeps a path with "..", whose meaning depends on the symbolic links before it.
func NormalizePreconditions(paths [][]byte) error {
	for index, original := range paths {
		if err := NormalizePaths(paths[index : index+1]); err != nil {
			return err
		}
		if slices.Contains(strings.Split(string(original), "/"), "..") {
			paths[index] = original
		}
	}
	return nil
}

// normalizePath is NormalizePaths for one path.
func normalizePath(path []byte) (string, error) {
	paths := [][]byte{path}
	err := NormalizePaths(paths)
	return string(paths[0]), err
}

// ValidateTTL rejects a negative TTL.
func ValidateTTL(ttlNanos int64) error {
	if ttlNanos < 0 {
		return apierror.New(apierror.InvalidArgument, "the TTL is %v, and must not be negative", time.Duration(ttlNanos))
	}
	return nil
}

// ParseCheckpointID returns not_found for a malformed ID, because an ID is opaque to clients.
func ParseCheckpointID(text string) (id.Workspace, error) {
	data, err := hex.DecodeString(text)
	if err != nil || len(data) != id.Size {
		return id.Workspace{}, apierror.New(apierror.NotFound, "checkpoint %.80q does not exist: an ID has %d hexadecimal digits", text, 2*id.Size)
	}
	return id.Workspace(data), nil
}

// ValidateMessage rejects a commit message that exceeds manifest.MaxMessageBytes.
func ValidateMessage(message string) error {
	if len(message) > manifest.MaxMessageBytes {
		return apierror.New(apierror.LimitExceeded, "the message has %d bytes, and the limit is %d", len(message), manifest.MaxMessageBytes)
	}
	return nil
}

// ValidateCommit also normalizes the request's paths.
func ValidateCommit(request *pb.CommitRequest) error {
	if err := ValidateMessage(request.GetMessage()); err != nil {
		return err
	}
	if slices.ContainsFunc(request.GetPaths(), func(path []byte) bool { return len(path) == 0 }) {
		return apierror.New(apierror.InvalidArgument, "a path to commit is empty; \".\" names the whole mount")
	}
	if _, ok := pb.ReplayedChanges_name[int32(request.GetReplayedChanges())]; !ok {
		return apierror.New(apierror.InvalidArgument, "replayed_changes is %d, which is unknown", request.GetReplayedChanges())
	}
	if err := normalizeOverrides(request.GetSavedPaths(), request.GetOmittedPaths()); err != nil {
		return err
	}
	if request.GetToFork() == "" {
		return cmp.Or(ValidateMergeMode(request.GetMerge()),
			NormalizePreconditions(request.GetRequireUnchanged()), NormalizeSelection(request.GetPaths()))
	}
	if len(request.GetPaths()) > 0 {
		return apierror.New(apierror.InvalidArgument, "a commit to a fork saves the whole mount, so it takes no paths")
	}
	if request.GetMerge() != pb.MergeMode_MERGE_MODE_NONE || request.GetRequireHead() || len(request.GetRequireUnchanged()) > 0 {
		return apierror.New(apierror.InvalidArgument, "a commit to a fork cannot conflict, so it takes no merge mode and no preconditions")
	}
	return manifest.ValidateName("workspace", request.GetToFork())
}

// ValidateMergeMode rejects an unknown mode.
func ValidateMergeMode(mode pb.MergeMode) error {
	if _, ok := pb.MergeMode_name[int32(mode)]; !ok {
		return apierror.New(apierror.InvalidArgument, "merge mode %d is unknown", mode)
	}
	return nil
}

// NormalizeSelection is NormalizePaths, but refuses an empty path, which an unset variable gives.
func NormalizeSelection(paths [][]byte) error {
	if slices.ContainsFunc(paths, func(path []byte) bool { return len(path) == 0 }) {
		return apierror.New(apierror.InvalidArgument, `a path is empty; "." selects the whole mount`)
	}
	return NormalizePaths(paths)
}

// normalizeOverrides validates the --save and --omit paths of a commit, and cleans them in place.
func normalizeOverrides(savedPaths, omittedPaths [][]byte) error {
	if err := cmp.Or(NormalizeSelection(savedPaths), NormalizeSelection(omittedPaths)); err != nil {
		return err
	}
	isSaved := map[string]bool{}
	for _, path := range savedPaths {
		isSaved[string(path)] = true
	}
	for _, path := range omittedPaths {
		if isSaved[string(path)] {
			return apierror.New(apierror.InvalidArgument, "path %q is given for both --save and --omit", cmp.Or(string(path), "."))
		}
	}
	return nil
}
