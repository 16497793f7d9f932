package replica

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/proto/pb"
)

// The first byte of an entry's payload. An empty payload is an entry with no effect.
const (
	payloadCommand = 1
	payloadChange  = 2
	payloadCheck   = 3 // since format version 2 of the state
	// payloadCompressedCommand is followed by a Zstandard frame of a command. It exists since format version 4.
	payloadCompressedCommand = 4
)

// StateMachine is the replicated state.
type StateMachine interface {
	// Apply is deterministic. batch is an indexed batch that may span several entries. Every key
	// that Apply writes starts with the byte 's'. An error stops the node; result goes to the local
	// proposer. Apply must not modify membership or command.
	Apply(batch *pebble.Batch, index uint64, membership *pb.Membership, command []byte) (result any, err error)
	// Reload drops whatever is cached in memory. It is called at start and after a snapshot is installed.
	Reload(reader pebble.Reader) error
}

// A Fencer is a StateMachine that must know where acknowledged entries may have been lost.
type Fencer interface {
	// FenceHoldings is Apply for an entry that removes a member that was declared lost. nonce is MembershipChange.nonce.
	FenceHoldings(batch *pebble.Batch, index, nonce uint64) error
}

// A Prefetcher is a StateMachine that can read for later entries of a batch while it applies the earlier ones.
type Prefetcher interface {
	// Prefetch precedes the batch's first Apply. database does not change until stop has returned. An element of commands may be nil.
	Prefetch(database pebble.Reader, firstIndex uint64, commands [][]byte) (stop func())
}

// minPrefetchedEntries take long enough to apply for a second goroutine to get ahead.
const minPrefetchedEntries = 4

// StartPrefetch calls Prefetch for the consecutive entries of one batch, if machine has it. stop may be called again.
func StartPrefetch(machine StateMachine, database pebble.Reader, entries []*raftpb.Entry) (stop func()) {
	prefetcher, ok := machine.(Prefetcher)
	if !ok || len(entries) < minPrefetchedEntries {
		return func() {}
	}
	commands := make([][]byte, len(entries))
	for position, entry := range entries {
		if data := entry.GetData(); entry.GetType() == raftpb.EntryNormal && len(data) > 0 && data[0] == payloadCommand {
			commands[position] = data[1:]
		}
	}
	return sync.OnceFunc(prefetcher.Prefetch(database, entries[0].GetIndex(), commands))
}

// Result is the outcome of the entry at Term and Index.
type Result struct {
	Term, Index uint64
	Value       any
	Refusal     error // why a membership change was not made
}

// NewCommandEntry returns an entry that carries a copy of command to StateMachine.Apply.
func NewCommandEntry(command []byte) *raftpb.Entry {
	return &raftpb.Entry{Data: append([]byte{payloadCommand}, command...)}
}

// EncodeCommandEntry is NewCommandEntry for the encoding of command, without the copy. Each attempt of a command gets the same bytes.
func EncodeCommandEntry(command proto.Message) (*raftpb.Entry, error) {
	data, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte{payloadCommand}, command)
	return &raftpb.Entry{Data: data}, err
}

// NewCheckEntry returns an entry with no effect on the state, at which the members compare their rows from startKey on.
func NewCheckEntry(startKey []byte) *raftpb.Entry {
	return &raftpb.Entry{Data: append([]byte{payloadCheck}, startKey...)}
}

// DecodeCheckEntry is the inverse of NewCheckEntry.
func DecodeCheckEntry(entry *raftpb.Entry) (startKey []byte, isCheck bool) {
	if data := entry.GetData(); entry.GetType() == raftpb.EntryNormal && len(data) > 0 && data[0] == payloadCheck {
		return data[1:], true
	}
	return nil, false
}

// newChangeEntry marks all but boot IDs as Raft configuration changes, so that Raft admits one at a time.
func newChangeEntry(change *pb.MembershipChange) (*raftpb.Entry, error) {
	payload, err := proto.MarshalOptions{}.MarshalAppend([]byte{payloadChange}, change)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidMembership, err)
	}
	if change.GetKind() == pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REJOIN {
		return &raftpb.Entry{Data: payload}, nil
	}
	data, err := proto.Marshal(&raftpb.ConfChange{Context: payload})
	return &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data}, err
}

// decodeEntry returns a command that is not nil, a change, or neither.
func decodeEntry(entry *raftpb.Entry) (command []byte, change *pb.MembershipChange, err error) {
	payload := entry.GetData()
	if entry.GetType() == raftpb.EntryConfChange {
		wrapper := &raftpb.ConfChange{}
		if err := proto.Unmarshal(payload, wrapper); err != nil {
			return nil, nil, err
		}
		payload = wrapper.GetContext()
	}
	switch {
	case len(payload) == 0, payload[0] == payloadCheck:
		return nil, nil, nil
	case payload[0] == payloadCommand:
		return payload[1:], nil, nil
	case payload[0] == payloadCompressedCommand:
		command, err = getDecoder().DecodeAll(payload[1:], nil)
		if err != nil {
			return nil, nil, err
		}
		return command, nil, nil
	case payload[0] == payloadChange:
		change = &pb.MembershipChange{}
		return nil, change, proto.Unmarshal(payload[1:], change)
	default:
		return nil, nil, fmt.Errorf("payload kind %d was written by a newer version of snapws", payload[0])
	}
}

func removesLostMember(configuration *pb.Configuration, change *pb.MembershipChange) bool {
	return change.GetKind() == pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REMOVE_LOST && findMember(configuration, change.GetMember().GetId()) != nil
}

// ApplyEntries applies committed entries to batch, skipping those that applied already covers. The
// driver stores the returned state atomically with batch.
func ApplyEntries(machine StateMachine, batch *pebble.Batch, applied *pb.AppliedState, entries []*raftpb.Entry) (*pb.AppliedState, []Result, error) {
	configuration := applied.GetConfiguration()
	results := make([]Result, 0, len(entries))
	next := applied.GetPosition().GetIndex() + 1
	for _, entry := range entries {
		if entry.GetIndex() < next {
			continue
		}
		if entry.GetIndex() > next {
			return nil, nil, fmt.Errorf("apply entry %d: expected entry %d", entry.GetIndex(), next)
		}
		result := Result{Term: entry.GetTerm(), Index: next}
		command, change, err := decodeEntry(entry)
		if command != nil {
			result.Value, err = machine.Apply(batch, next, configuration.GetMembership(), command)
		} else if fencer, ok := machine.(Fencer); ok && err == nil && removesLostMember(configuration, change) {
			err = fencer.FenceHoldings(batch, next, change.GetNonce())
		}
		if err != nil {
			return nil, nil, fmt.Errorf("apply entry %d: %w", next, err)
		}
		if change != nil {
			configuration, result.Refusal = applyChange(configuration, change, getPosition(entry))
		}
		results = append(results, result)
		next++
	}
	if len(results) == 0 {
		return applied, nil, nil
	}
	return &pb.AppliedState{Version: FormatVersion, Position: getPosition(entries[len(entries)-1]), Configuration: configuration}, results, nil
}
