package writeback

import (
	"context"
	"fmt"

	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/internal/pathrules"
	"github.com/quillfern/snapws/proto/pb"
)

// Base is the generation that a mount shows.
type Base interface {
	Tree() manifest.Tree
	ReadChunk(ctx context.Context, ref chunk.Ref, buffer []byte) ([]byte, error)
	CheckIntegrity() error
}

// savedPath is a pb.SavedPath without its entry and content.
type savedPath struct {
	baseGeneration manifest.Generation
	diverged       bool
}

// Ledger is the commit state of one mount. The caller serializes its use.
//
// For each path that the mount has saved, it keeps the content that was captured and the base
// generation. The base advances only when storage took that content verbatim. After a merge
// the mount lacks the other side's lines, so its next change of the path must conflict again
// and merge against the captured content; otherwise it would drop those lines.
type Ledger struct {
	*Writer
	mountID     id.Mount
	workspaceID id.Workspace
	record      *pb.LocalMount
	rules       *pathrules.Rules
	state       *pb.CommitState
	saved       map[string]savedPath

	base Base
	// savedTree is the base with the saved entries applied. Until there is a base, unappliedEntries holds them, oldest first.
	savedTree        manifest.Tree
	unappliedEntries []manifest.Entry
}

// OpenLedger returns the ledger of a new or stored mount. Only ResolvePending works before SetBase.
func (w *Writer) OpenLedger(stored *mountstore.Mount) (*Ledger, error) {
	workspaceID, err := id.FromBytes[id.Workspace](stored.Record.GetWorkspace().GetId())
	if err != nil {
		return nil, fmt.Errorf("workspace of mount %s: %w", stored.ID, err)
	}
	rules, err := pathrules.New(stored.Record.GetWorkspace().GetRules())
	if err != nil {
		return nil, err
	}
	l := &Ledger{Writer: w, mountID: stored.ID, workspaceID: workspaceID, record: stored.Record, rules: rules, state: stored.CommitState, saved: map[string]savedPath{}}
	l.forEachPendingID(w.session.Hold)
	return l, l.addSaved(stored.SavedPaths)
}

// SetBase attaches the mount's generation.
func (l *Ledger) SetBase(base Base) {
	if l.base != nil {
		l.unappliedEntries = manifest.ListChanges(l.base.Tree(), l.savedTree)
	}
	l.base, l.savedTree, l.unappliedEntries = base, base.Tree().Apply(l.unappliedEntries), nil
}

func (l *Ledger) addSaved(messages []*pb.SavedPath) error {
	entries := make([]manifest.Entry, len(messages))
	for index, message := range messages {
		entry, err := manifest.FromProto(message.GetEntry())
		if err != nil {
			return fmt.Errorf("saved path of mount %s: %w", l.mountID, err)
		}
		entries[index] = entry
		l.saved[entry.Path] = savedPath{baseGeneration: manifest.Generation(message.GetBaseGeneration()), diverged: message.GetDiverged()}
	}
	if l.base == nil {
		l.unappliedEntries = append(l.unappliedEntries, entries...)
	} else {
		l.savedTree = l.savedTree.Apply(entries)
	}
	return nil
}

func (l *Ledger) getGeneration() manifest.Generation {
	return manifest.Generation(l.record.GetGeneration())
}

func (l *Ledger) getBaseGeneration(path string) manifest.Generation {
	return max(l.saved[path].baseGeneration, l.getGeneration())
}

// getMinIndex returns a log index at which storage has everything that the mount pins.
func (l *Ledger) getMinIndex() uint64 { return max(l.record.GetIndex(), l.state.GetLastIndex()) }

// update stores the next state, and then adopts it.
func (l *Ledger) update(update mountstore.Update, durability mountstore.Durability) error {
	update.DeletesPendingPages = l.state.GetPending().GetPageCount() > 0 && update.State.GetPending() != l.state.GetPending()
	if err := l.store.Apply(l.mountID, update, durability); err != nil {
		return err
	}
	l.forEachPendingID(func(liveID [id.Size]byte) {
		if update.State.GetPending() != l.state.GetPending() {
			l.session.Release(liveID)
		}
	})
	l.state = update.State
	l.forEachPendingID(l.session.Hold)
	return l.addSaved(update.SavedPaths)
}

// newState returns the current state without a pending or unreported commit.
func (l *Ledger) newState() *pb.CommitState {
	return &pb.CommitState{LastGeneration: l.state.GetLastGeneration(), LastIndex: l.state.GetLastIndex()}
}

// forEachPendingID visits the request ID and the stage ID of the pending commit, if they exist.
func (l *Ledger) forEachPendingID(visit func([id.Size]byte)) {
	command := l.state.GetPending().GetCommand()
	for _, data := range [][]byte{command.GetRequestId(), command.GetCommit().GetPayload().GetStageId()} {
		if len(data) == id.Size {
			visit([id.Size]byte(data))
		}
	}
}

// Close releases what the pending commit holds, once the mount's record is deleted.
func (l *Ledger) Close() { l.forEachPendingID(l.session.Release) }
