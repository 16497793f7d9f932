package state

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// keyPrefix starts every key. The consensus package owns the rest of the database.
const keyPrefix = 's'

// A table is the second byte of a key. Numbers in keys are big-endian.
type table byte

const (
	tableGlobal          table = 'G' // -> GlobalRecord
	tableCursor          table = 'U' // table, kind -> where a Tick resumes
	tableName            table = 'N' // name -> ID of a live workspace
	tableDeletedName     table = 'D' // name -> ID of the workspace that was deleted last
	tableWorkspace       table = 'W' // workspace -> WorkspaceRecord
	tableCollectionQueue table = 'C' // clock, workspace -> when it was queued or last worked on
	tableSession         table = 'S' // session -> SessionRecord
	tableAcknowledgement table = 'A' // session -> AcknowledgementRecord
	tableHolding         table = 'H' // session, NUL, mount or stage -> the log index that opened it
	tableMount           table = 'M' // mount -> MountRecord
	tableStage           table = 'T' // stage -> StageRecord
	tableBatch           table = 'B' // stage, batch index -> Delta; stage -> the publishing Command
	tableResult          table = 'R' // request -> ResultRecord
	tableRequestKey      table = 'K' // operation, workspace, NUL, request key -> Result
	tableTimer           table = 'Q' // kind, clock, subject -> see timerKind
	tablePack            table = 'P' // pack -> PackRecord
	tableDroppedLayout   table = 'L' // layout -> the clock at which it left the catalog
	tableRevocation      table = 'V' // cluster, NUL, name -> nothing; cluster -> the log index of the last revocation
	tableMemberNames     table = 'E' // cluster -> the members' names at the last Tick, separated by spaces
	tablePurge           table = 'X' // workspace -> PurgeRecord
	tablePurgeOrder      table = 'Y' // finish index, workspace -> nothing
	tableReservedMark    table = 'O' // workspace -> the clock of its last MarkReserved
	tableTombstone       table = 'Z' // workspace -> the part of its WorkspaceRecord that a purge needs after its retention
	tableCopyLink        table = 'I' // erased workspace -> a WorkspaceRecord with its copied_layers
	tableCopyReference   table = 'J' // copied layer [, fork] -> the layer's generation
	tableAncestry        table = 'F' // workspace -> AncestryRecord
	tableChild           table = 'o' // parent, child -> nothing
	tableQuota           table = 'q' // prefix -> Quota, with only its limits
	tablePrefixUsage     table = 'a' // prefix -> Quota, with only its usage
	tableResultBytes     table = 'x' // prefix -> the bytes of its keyed results that have no generation
	tableCheckpointBytes table = 'e' // workspace -> the stored bytes of its checkpoints
	tableLabels          table = 'l' // workspace -> LabelsRecord
	tableCell            table = 'w' // -> CellRecord
	tableNamespace       table = 'm' // namespace -> the index of its cell, in one byte

	// The keys of these tables continue with a workspace ID.
	tableRow           table = 'r' // path, NUL, ^generation [, stage number] -> RowRecord
	tableSummary       table = 'd' // directory, or NUL and its hash -> SummaryRecord
	tableGeneration    table = 'g' // generation -> GenerationRecord
	tableChangeList    table = 'c' // stage number, batch index -> paths, each followed by NUL
	tablePublication   table = 'u' // stage number -> PublicationRecord
	tablePin           table = 'n' // generation -> count
	tableBasePin       table = 'b' // generation -> count
	tableTag           table = 't' // name -> generation
	tableInlineChunk   table = 'i' // hash -> the log index that wrote it, encoded chunk
	tablePackReference table = 'p' // pack -> the log index that wrote it

	tableSourcePin      table = 'f' // generation, fork that can be merged into it -> nothing
	tableSurvivor       table = 'v' // collected generation from before a loss -> its ID
	tableCheckpoint     table = 'k' // checkpoint -> the generation that it pins
	tableInheritedMount table = 'h' // mount -> the number of checkpoints and open mounts that inherit its commits or have it as an origin
	tableChangeSet      table = 's' // change set, generation that committed a part of it -> nothing; getCounterID, generation after a checkpoint -> count
)

var workspaceTables = []table{
	tableRow, tableSummary, tableGeneration, tableChangeList, tablePublication, tablePin, tableBasePin, tableTag, tableInlineChunk, tablePackReference,
	tableChangeSet,
}

// isCached selects the tables of small records that most commands read.
func (t table) isCached() bool {
	switch t {
	case tableName, tableWorkspace, tableSession, tableAcknowledgement, tableMount, tableSummary, tablePublication, tablePin, tableGeneration,
		tableRevocation, tableMemberNames,
		tableCell, tableNamespace, tableQuota, tablePrefixUsage:
		return true
	default:
		return false
	}
}

// IsShortLived reports whether key is one that each mount writes and deletes.
func IsShortLived(key []byte) bool {
	return len(key) > 1 && (table(key[1]) == tableMount || table(key[1]) == tableHolding || table(key[1]) == tablePin)
}

func makeKey(t table, parts ...[]byte) []byte {
	length := 2
	for _, part := range parts {
		length += len(part)
	}
	key := append(make([]byte, 0, length), keyPrefix, byte(t))
	for _, part := range parts {
		key = append(key, part...)
	}
	return key
}

var separator = []byte{0}

func encodeNumber(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// decodeNumber returns 0 for the value of a missing key.
func decodeNumber(data []byte) uint64 {
	if len(data) == 0 {
		return 0
	}
	return binary.BigEndian.Uint64(data)
}

// encodeClock keeps the order of negative clocks too.
func encodeClock(clock int64) []byte { return encodeNumber(uint64(clock) ^ 1<<63) }
func decodeClock(data []byte) int64  { return int64(decodeNumber(data) ^ 1<<63) }

// getPrefixEnd returns the first key after all keys that start with prefix, which starts with keyPrefix.
func getPrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	end := bytes.Clone(prefix[:length])
	end[length-1]++
	return end
}

// getSuccessor returns the first key after key. The empty key stands for the start of a table.
func getSuccessor(key []byte) []byte {
	if len(key) == 0 {
		return nil
	}
	return slices.Concat(key, separator)
}
