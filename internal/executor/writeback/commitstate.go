package writeback

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// Base is the generation that a mount shows.
type Base interface {
	Tree() manifest.Tree
	ReadChunk(ctx context.Context, ref chunk.Ref, buffer []byte) ([]byte, error)
	// ReadCachedChunk fetches nothing, and returns cache.ErrMissing instead.
	ReadCachedChunk(hash chunk.Hash, buffer []byte) ([]byte, error)
	// VerifyChunks hashes cached chunks, so that CheckIntegrity reports damage that changed no timestamp.
	VerifyChunks(hashes iter.Seq[chunk.Hash])
	CheckIntegrity() error
}

// savedPath is a pb.SavedPath without its entry and content.
type savedPath struct {
	baseGeneration manifest.Generation
	diverged       bool
	hasLocalTime   bool
	// mayBeReleasedOmission says that the record is as an earlier release wrote it for an omitted output.
	mayBeReleasedOmission bool
	// isMoveTarget is the mark of an earlier release.
	isMoveTarget  bool
	directoryID   snapshot.DirectoryID
	resumedDigest string
}

// CommitState is what one mount remembers between commits. The caller serializes its use.
//
// For each path that the mount has saved, it keeps the content that was captured and the base
// generation. The base advances only when storage took that content verbatim. After a merge
// the mount lacks the other side's lines, so its next change of the path must conflict again
// and merge against the captured content; otherwise it would drop those lines.
type CommitState struct {
	*Writer
	mountID     id.Mount
	workspaceID id.Workspace
	record      *pb.LocalMount
	rules       *pathrules.Rules
	// outputs is that of the last capture whose changes were listed.
	outputs *changeset.Outputs
	// unlistedPaths are the differences of that capture which the run has not made, and which no result lists.
	unlistedPaths []string
	// state is the stored form of protocol, with the fields that are not the protocol's.
	state    *pb.CommitState
	protocol commitfsm.State
	saved    map[string]savedPath
	early    earlyUploads

	indexConversions map[string]indexConversion
	// checkpointPacks has the packs of the last checkpoint, which the next one can reference.
	checkpointPacks map[chunk.Hash]*upload.PackSet
	// isChunkConfirmed has the chunks that repairChunks found in storage, or uploaded. A later loss ends the pin.
	isChunkConfirmed map[chunk.Hash]bool
	// isTransient is set for a call that has no mount to recover, and so stores nothing.
	isTransient        bool
	requestDescription string
	// These three are set only by CommitFiles: the paths of its changes, the arguments that name those, and the preconditions of its unchanged files.
	sentPaths        map[string]bool
	requestArguments []string
	confirmedScopes  []changeset.Scope
	// proposal is set if the changes are those of a Proposal, whose state is transient too.
	proposal *Proposal
	// getReads is nil unless the mount tracks reads.
	getReads func() *pb.TrackedReads
	// ownLinks are those of RecordLinks.
	ownLinks []manifest.Entry
	// movedEntries are those of recordMovedEntries since the last TakeMovedKeys, by their key as a read.
	movedEntries map[string]manifest.Entry
	// charge is set while a commit of more than maxUnchargedChanges runs.
	charge *commitCharge
	// isRebasingLive is set while a live rebase is planned.
	isRebasingLive bool

	// mayHaveReleasedOmissions is set from the load of such a record until convertReleasedOmissions succeeds.
	mayHaveReleasedOmissions bool
	// mayLackCopyGroups is set from a restart until recoverCopyGroups succeeds.
	mayLackCopyGroups bool
	// mayLackCommits is set from a restart until checkForgottenCommits has found none.
	mayLackCommits bool
	// isRecoveredCopy is the argument of MarkRecovered.
	isRecoveredCopy bool

	base Base
	// rebasedBase is the generation of the last live rebase, if the cache has it.
	rebasedBase Base
	// savedTree is the base with the entries that storage has accepted, verbatim or merged.
	// Until there is a base, unappliedEntries holds them, oldest first.
	savedTree        manifest.Tree
	unappliedEntries []manifest.Entry
}

// OpenCommitState returns the commit state of a new or stored mount. Nothing that captures the mount works before SetBase.
func (w *Writer) OpenCommitState(stored *mountstore.Mount) (*CommitState, error) {
	workspaceID, err := id.FromBytes[id.Workspace](stored.Record.GetWorkspace().GetId())
	if err != nil {
		return nil, fmt.Errorf("workspace of mount %s: %w", stored.ID, err)
	}
	rules, err := pathrules.New(stored.Record.GetWorkspace().GetRules())
	if err != nil {
		return nil, err
	}
	l := &CommitState{
		Writer: w, mountID: stored.ID, workspaceID: workspaceID, record: stored.Record, rules: rules, state: stored.CommitState, saved: map[string]savedPath{},
	}
	l.indexConversions, l.requestDescription = map[string]indexConversion{}, commitDescription
	l.isChunkConfirmed = map[chunk.Hash]bool{}
	commitfsm.MigrateCopyGroups(l.state, stored.SavedPaths)
	l.protocol = l.decodeProtocol(l.state)
	l.forEachPendingID(Session.Hold)
	return l, l.addSaved(stored.SavedPaths)
}

// SetBase attaches the mount's generation.
func (l *CommitState) SetBase(base Base) {
	if l.base != nil {
		l.unappliedEntries = manifest.ListChanges(l.base.Tree(), l.savedTree)
	}
	l.base, l.savedTree, l.unappliedEntries = base, base.Tree().Apply(l.unappliedEntries), nil
}

func (l *CommitState) addSaved(messages []*pb.SavedPath) error {
	entries := make([]manifest.Entry, len(messages))
	for index, message := range messages {
		entry, err := manifest.FromProto(message.GetEntry())
		if err != nil {
			return fmt.Errorf("saved path of mount %s: %w", l.mountID, err)
		}
		entries[index] = entry
		mayBeOmission := message.GetDiverged() && len(message.GetContent()) == 0 && !l.state.GetOmitsOutputs() &&
			(entry.Exists() || message.GetRole() == changeset.RoleRegenerable)
		l.mayHaveReleasedOmissions = l.mayHaveReleasedOmissions || mayBeOmission
		l.saved[entry.Path] = savedPath{
			mayBeReleasedOmission: mayBeOmission,
			baseGeneration:        manifest.Generation(message.GetBaseGeneration()), diverged: message.GetDiverged(),
			hasLocalTime: message.GetHasLocalTime(), directoryID: snapshot.DirectoryID(message.GetDirectoryId()),
			resumedDigest: string(message.GetResumedDigest()),
			isMoveTarget:  message.GetIsRetained() || message.GetDirectoryId() == releasedRetainedID,
		}
	}
	if l.base == nil {
		l.unappliedEntries = append(l.unappliedEntries, entries...)
	} else {
		l.savedTree = l.savedTree.Apply(entries)
	}
	return nil
}

func (l *CommitState) getGeneration() manifest.Generation {
	return manifest.Generation(l.record.GetGeneration())
}

func (l *CommitState) getBaseGeneration(path string) manifest.Generation {
	return max(l.saved[path].baseGeneration, l.GetShownGeneration())
}

// getMinIndex returns a log index at which storage has everything that the mount pins.
func (l *CommitState) getMinIndex() uint64 {
	return max(l.record.GetIndex(), l.state.GetLastIndex(), l.GetRebased().GetIndex())
}

func (l *CommitState) decodeProtocol(state *pb.CommitState) commitfsm.State {
	return commitfsm.Decode(state, string(l.record.GetDirectory()), max(l.record.GetGeneration(), state.GetRebased().GetGeneration()))
}

// update stores the next state, and then adopts it. The state of the protocol stays as it is.
func (l *CommitState) update(update mountstore.Update, durability mountstore.Durability) error {
	return l.updateProtocol(l.protocol, update, durability)
}

// updateProtocol is update with the next state of the protocol.
func (l *CommitState) updateProtocol(protocol commitfsm.State, update mountstore.Update, durability mountstore.Durability) error {
	update.State = copyState(cmp.Or(update.State, l.state))
	protocol.Encode(update.State)
	update.DeletesPendingPages = l.protocol.Attempt().GetPageCount() > 0 && protocol.Attempt() != l.protocol.Attempt()
	if !l.isTransient {
		if err := l.store.Apply(l.mountID, update, durability); err != nil {
			return err
		}
	}
	l.forEachPendingID(func(session Session, liveID [id.Size]byte) {
		if protocol.Attempt() != l.protocol.Attempt() {
			session.Release(liveID)
		}
	})
	l.state, l.protocol = update.State, protocol
	l.forEachPendingID(Session.Hold)
	return l.addSaved(update.SavedPaths)
}

// newState returns a shallow copy of the current state.
func (l *CommitState) newState() *pb.CommitState { return copyState(l.state) }

func copyState(state *pb.CommitState) *pb.CommitState {
	copied := &pb.CommitState{}
	state.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.ProtoReflect().Set(field, value)
		return true
	})
	return copied
}

// forEachPendingID visits the request ID and the stage ID of the pending commit, if they exist, with the session of its cell.
func (l *CommitState) forEachPendingID(visit func(Session, [id.Size]byte)) {
	command := l.protocol.Attempt().GetCommand()
	for _, data := range [][]byte{command.GetRequestId(), command.GetCommit().GetPayload().GetStageId(), command.GetCreateWorkspace().GetPayload().GetStageId()} {
		if len(data) == id.Size {
			visit(l.getAttemptWriter().session, [id.Size]byte(data))
		}
	}
}

// Close releases what the pending commit holds, once the mount's record is deleted.
func (l *CommitState) Close() { l.forEachPendingID(Session.Release) }
