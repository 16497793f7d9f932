package manifest

import (
	"io/fs"
	"regexp"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/failpoint"
)

// The limits of a workspace.
const (
	MaxEntryCount     = 2_000_000
	MaxWorkspaceBytes = 128 << 30
	MaxPathBytes      = 4095
	MaxNameBytes      = 255
	MaxMessageBytes   = 64 << 10
)

// The limits of one log entry (I4). A larger delta is staged in batches.
const (
	// MaxBatchChanges bounds the changes of one batch.
	MaxBatchChanges = 1024
	// MaxBatchBytes bounds the encoded changes of a batch that has more than one.
	MaxBatchBytes = 512 << 10
	// MaxBatchAncestors and MaxBatchAncestorBytes bound the distinct directories above the paths of one batch, and their paths' total length.
	// Storage writes a record for each. The ancestors of one path always fit.
	MaxBatchAncestors     = 8192
	MaxBatchAncestorBytes = 8 << 20
	// MaxAcceptedAncestors and MaxAcceptedAncestorBytes are the same bounds for a batch that storage receives.
	MaxAcceptedAncestors     = 8 * MaxBatchAncestors
	MaxAcceptedAncestorBytes = 2 * MaxBatchAncestorBytes
	// MaxInlineBytes bounds the encoded inline chunks of one delta. More data goes into packs.
	MaxInlineBytes = 384 << 10
	// MaxCongestedInlineBytes is what a sender keeps to while the leader reports is_log_congested.
	MaxCongestedInlineBytes = 4 << 10
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.@+:/-]*$`)

// ValidateName checks the name of a workspace or tag. kind names it in the error.
func ValidateName(kind, name string) error {
	if len(name) > MaxNameBytes {
		return apierror.New(apierror.LimitExceeded, "%s name has %d bytes, and the limit is %d", kind, len(name), MaxNameBytes)
	}
	if !namePattern.MatchString(name) {
		return apierror.New(apierror.InvalidArgument, "%s name %q must start with a letter, digit or _ and may also contain . @ + : / -", kind, name)
	}
	// Callers use names as directory names, so two names must never mean one path.
	if !fs.ValidPath(name) {
		return apierror.New(apierror.InvalidArgument, "%s name %q has an empty, . or .. component", kind, name)
	}
	return nil
}

// ValidateNamespace checks a name that is not empty, and that GetNamespace can return.
func ValidateNamespace(name string) error {
	if GetNamespace(name) != "" {
		return apierror.New(apierror.InvalidArgument, "namespace name %.200q has a slash, expected the part of a workspace's name before the first", name)
	}
	return ValidateName("namespace", name)
}

// ValidateTotals checks the size of a whole workspace.
func ValidateTotals(entryCount, totalBytes int64) error {
	if limit := failpoint.Override[int64]("manifest.max-entry-count", MaxEntryCount); entryCount > limit {
		return apierror.New(apierror.LimitExceeded, "workspace would have %d entries, and the limit is %d", entryCount, limit)
	}
	if totalBytes > MaxWorkspaceBytes {
		return apierror.New(apierror.LimitExceeded, "workspace would have %d bytes, and the limit is %d", totalBytes, int64(MaxWorkspaceBytes))
	}
	return nil
}

// GetMaxBatchesInFlight bounds the distance from a commit's first unstaged batch to the first that may not be sent yet.
// Another writer's commit can wait for all of them.
func GetMaxBatchesInFlight(isVersion4 bool) int {
	if isVersion4 {
		return 8
	}
	return 4
}
