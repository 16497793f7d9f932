package writeback

import (
	"context"
	"fmt"
	"iter"

	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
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
	isRetained     bool
	directoryID    snapshot.DirectoryID
	changeSetID    string
	resumedDigest  string
	// commitGeneration is 0 if the mount has not committed the path, or the generation is unknown.
	commitGeneration uint64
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
	state       *pb.CommitState
	saved       map[string]savedPath
	early       earlyUploads

	indexConversions map[string]indexConversion
	// checkpointPacks has the packs of the last checkpoint, which the next one can reference.
	checkpointPacks map[chunk.Hash]*packSet
	// isChunkConfirmed has the chunks that repairChunks found in storage, or uploaded. A later loss ends the pin.
	isChunkConfirmed map[chunk.Hash]bool
	// isTransient is set for a put, which has no mount to recover, and so stores nothing.
	isTransient        bool
	requestDescription string
	// putPath is the path of a put.
	putPath string
	// isRequestUnstored says that the stored state has no open request, and otherwise equals state.
	isRequestUnstored bool
	// isRebasingLive is set while a live rebase is planned.
	isRebasingLive bool
	// isRequiredOutput is the result of findRequiredOutputs for the commit or rebase that is being planned.
	isRequiredOutput map[string]bool

	// checkpointedFiles has the checkpointed_file of each saved path that has one.
	checkpointedFiles map[string]*pb.CheckpointedFile
	// mayLackChangeSets is set from a restart until recoverChangeSets succeeds.
	mayLackChangeSets bool
	// mayLackCommits is set from a restart until checkForgottenCommits has found none.
	mayLackCommits bool

	base Base
	// rebasedBase is the generation of the last live rebase, if the cache has it.
	rebasedBase Base
	// savedTree is the base with the saved entries applied. Until there is a base, unappliedEntries holds them, oldest first.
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
	l.isChunkConfirmed, l.checkpointedFiles = map[chunk.Hash]bool{}, map[string]*pb.CheckpointedFile{}
	l.migrateRequest()
	l.forEachPendingID(w.session.Hold)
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
		commitGeneration := message.GetCommitGeneration()
		if !message.GetDiverged() { // An earlier release stored only the base.
			commitGeneration = max(commitGeneration, message.GetBaseGeneration())
		}
		l.saved[entry.Path] = savedPath{
			baseGeneration: manifest.Generation(message.GetBaseGeneration()), diverged: message.GetDiverged(),
			hasLocalTime: message.GetHasLocalTime(), directoryID: snapshot.DirectoryID(message.GetDirectoryId()),
			changeSetID: string(message.GetChangeSetId()), resumedDigest: string(message.GetResumedDigest()),
			isRetained: message.GetIsRetained() || message.GetDirectoryId() == releasedRetainedID, commitGeneration: commitGeneration,
		}
		if file := message.GetCheckpointedFile(); file != nil {
			l.checkpointedFiles[entry.Path] = file
		} else {
			delete(l.checkpointedFiles, entry.Path)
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

// update stores the next state, and then adopts it.
func (l *CommitState) update(update mountstore.Update, durability mountstore.Durability) error {
	update.DeletesPendingPages = l.state.GetPending().GetPageCount() > 0 && update.State.GetPending() != l.state.GetPending()
	for _, saved := range update.SavedPaths {
		if saved.GetCommitGeneration() == 0 {
			saved.CommitGeneration = l.saved[string(saved.GetEntry().GetPath())].commitGeneration
		}
	}
	if !l.isTransient {
		if err := l.store.Apply(l.mountID, update, durability); err != nil {
			return err
		}
	}
	l.forEachPendingID(func(liveID [id.Size]byte) {
		if update.State.GetPending() != l.state.GetPending() {
			l.session.Release(liveID)
		}
	})
	l.state, l.isRequestUnstored = update.State, false
	l.forEachPendingID(l.session.Hold)
	return l.addSaved(update.SavedPaths)
}

// newState returns the current state without a pending commit.
func (l *CommitState) newState() *pb.CommitState {
	return &pb.CommitState{
		OpenRequest: l.state.GetOpenRequest(), Unreported: l.state.GetUnreported(), Superseding: l.state.GetSuperseding(),
		LastGeneration: l.state.GetLastGeneration(), LastIndex: l.state.GetLastIndex(), Rebased: l.GetRebased(),
		ChangeSetCount: l.state.GetChangeSetCount(), ForgottenChangeSetIds: l.state.GetForgottenChangeSetIds(), InheritedMountIds: l.state.GetInheritedMountIds(),
		AcknowledgedRefusal: l.state.GetAcknowledgedRefusal(), LastAcknowledgementId: l.state.GetLastAcknowledgementId(),
		LastGenerationBeforeRebase: l.state.GetLastGenerationBeforeRebase(),
	}
}

// forEachPendingID visits the request ID and the stage ID of the pending commit, if they exist.
func (l *CommitState) forEachPendingID(visit func([id.Size]byte)) {
	command := l.state.GetPending().GetCommand()
	for _, data := range [][]byte{command.GetRequestId(), command.GetCommit().GetPayload().GetStageId(), command.GetCreateWorkspace().GetPayload().GetStageId()} {
		if len(data) == id.Size {
			visit([id.Size]byte(data))
		}
	}
}

// Close releases what the pending commit holds, once the mount's record is deleted.
func (l *CommitState) Close() { l.forEachPendingID(l.session.Release) }
