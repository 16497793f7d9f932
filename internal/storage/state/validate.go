package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// The limits of a command, beyond those in package manifest.
const (
	// MaxConflicts bounds the conflicts that a refusal lists.
	MaxConflicts = manifest.MaxBatchChanges
	// MaxPreconditions bounds the preconditions of a commit.
	MaxPreconditions = 8192
	// MaxListLength bounds the inline chunks, packs or sources of a delta, and the lists of other commands.
	MaxListLength = 8192
	// MaxLiveIDs bounds the IDs that a session lists when it renews its lease.
	MaxLiveIDs = 1 << 16
	// MaxOpenStages bounds the open stages of a workspace.
	MaxOpenStages = 256

	maxStageBatches      = 1 << 16
	maxStagePacks        = 1 << 15
	maxTagsPerGeneration = 256
	maxShards            = 256
	maxTextBytes         = 1024
	maxLabelBytes        = 16 << 10
	// maxRulesBytes holds four kinds of 256 globs of 1,024 bytes.
	maxRulesBytes = 1088 << 10
)

func checkLimit(subject string, value, limit int) error {
	if value > limit {
		return apierror.New(apierror.LimitExceeded, "%s is %d, and the limit is %d", subject, value, limit)
	}
	return nil
}

func validateID(field string, value []byte) error {
	if len(value) != id.Size {
		return apierror.New(apierror.InvalidArgument, "%s has %d bytes, expected %d", field, len(value), id.Size)
	}
	return nil
}

func validateEnvelope(command *pb.Command) error {
	if strings.IndexByte(command.Session, 0) >= 0 {
		return apierror.New(apierror.InvalidArgument, "session %.80q contains NUL", command.Session)
	}
	if isRecorded(command) {
		if err := validateID("request_id", command.RequestId); err != nil {
			return err
		}
	}
	return cmp.Or(
		checkLimit("the length of the session name", len(command.Session), maxTextBytes),
		checkLimit("the length of the request key", len(command.RequestKey), maxTextBytes),
	)
}

func validateDescription(author, message string) error {
	return cmp.Or(
		checkLimit("the length of the author", len(author), maxTextBytes),
		checkLimit("the length of the message", len(message), manifest.MaxMessageBytes),
	)
}

func validateRules(rules *pb.PathRules) error {
	return checkLimit("the size of the path rules", proto.Size(rules), maxRulesBytes)
}

// validatePathOrRoot also accepts the empty path.
func validatePathOrRoot(path []byte) error {
	if len(path) == 0 {
		return nil
	}
	return manifest.ValidatePath(string(path))
}

func validatePayload(payload *pb.Payload) error {
	if len(payload.GetStageId()) > 0 && proto.Size(payload.Delta) > 0 {
		return apierror.New(apierror.InvalidArgument, "the payload has both a delta and stage %x", payload.StageId)
	}
	return nil
}

// parseDelta checks the limits and the order of a batch, whose paths must follow lastPath, and returns its entries.
func parseDelta(delta *pb.Delta, lastPath string) ([]manifest.Entry, error) {
	changes := delta.GetChanges()
	changeBytes, sourceCount, inlineBytes := 0, 0, 0
	for _, change := range changes {
		sourceCount += len(change.Sources)
		if len(changes) > 1 {
			changeBytes += proto.Size(change)
		}
	}
	for _, inline := range delta.GetInlineChunks() {
		if len(inline.Hash) != chunk.HashSize || len(inline.Data) == 0 || len(inline.Data) > chunk.MaxEncodedSize {
			return nil, apierror.New(apierror.InvalidArgument, "an inline chunk has a hash of %d bytes and data of %d bytes", len(inline.Hash), len(inline.Data))
		}
		inlineBytes += len(inline.Data)
	}
	if err := cmp.Or(
		checkLimit("the number of changes in a batch", len(changes), manifest.MaxBatchChanges),
		checkLimit("the size of the changes in a batch", changeBytes, manifest.MaxBatchBytes),
		checkLimit("the size of the inline chunks", inlineBytes, manifest.MaxInlineBytes),
		checkLimit("the number of inline chunks", len(delta.GetInlineChunks()), MaxListLength),
		checkLimit("the number of packs in a batch", len(delta.GetPacks()), MaxListLength),
		checkLimit("the number of sources in a batch", sourceCount, MaxListLength),
	); err != nil {
		return nil, err
	}
	return parseChanges(changes, lastPath)
}

// CheckAncestors refuses a batch that would write too many summaries (I4). The leader calls it and not apply, so it holds at every format version.
func CheckAncestors(delta *pb.Delta) error {
	var ancestors manifest.AncestorCounter
	for _, change := range delta.GetChanges() {
		if ancestors.AddPath(string(change.GetEntry().GetPath())); ancestors.IsExcessive() {
			return apierror.New(apierror.LimitExceeded,
				"the paths of a batch have more than %d parent directories, or those have more than %d bytes; an upgraded executor sends smaller batches",
				manifest.MaxAcceptedAncestors, manifest.MaxAcceptedAncestorBytes)
		}
	}
	return nil
}

// parseChanges is parseDelta for a batch whose limits were checked.
func parseChanges(changes []*pb.Change, lastPath string) ([]manifest.Entry, error) {
	entries := make([]manifest.Entry, len(changes))
	for i, change := range changes {
		entry, err := manifest.FromProto(change.Entry)
		if err != nil {
			return nil, err
		}
		if entry.Path <= lastPath {
			return nil, apierror.New(apierror.InvalidArgument, "changes must be sorted by path, but %q follows %q", entry.Path, lastPath)
		}
		if slices.ContainsFunc(change.Sources, func(source *pb.Source) bool { return bytes.IndexByte(source.Path, 0) >= 0 }) {
			return nil, apierror.New(apierror.InvalidArgument, "the path of a source of %q contains NUL", entry.Path)
		}
		entries[i], lastPath = entry, entry.Path
	}
	return entries, nil
}

// GetDelta returns the delta that the command carries, or nil.
func GetDelta(command *pb.Command) *pb.Delta {
	return cmp.Or(command.GetStageDelta().GetDelta(), getPayload(command).GetDelta())
}

func getPayload(command *pb.Command) *pb.Payload {
	return cmp.Or(command.GetCommit().GetPayload(), command.GetCreateWorkspace().GetPayload(), command.GetCreateCheckpoint().GetPayload())
}
