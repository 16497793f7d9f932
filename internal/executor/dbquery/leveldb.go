package dbquery

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"strconv"
	"strings"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/lazyregexp"
)

var (
	levelReplacedName = lazyregexp.New(`^(CURRENT|LOG|LOG\.old|MANIFEST-\d+|\d+\.log)$`)
	levelTableName    = lazyregexp.New(`^\d+\.ldb$`)
)

// isLevelDBOnlyOpened relies on the sequence number, which every write increments. Opening also renames LOG, which has
// timestamps, to LOG.old, and that tells the same database from one that was built again with as many writes.
func isLevelDBOnlyOpened(before, after database, changedNames []string) bool {
	for _, name := range changedNames {
		// A compaction deletes tables, and may be what the run is for.
		if isNewTable := levelTableName.Get().MatchString(name) && !before.getEntry(name).Exists(); !isNewTable && !levelReplacedName.Get().MatchString(name) {
			return false
		}
	}
	if log := before.readFile("LOG"); len(log) == 0 || !bytes.Equal(log, after.readFile("LOG.old")) {
		return false
	}
	old, isOldKnown := readLevelState(before)
	current, isCurrentKnown := readLevelState(after)
	// A repair starts again at manifest 1.
	return isOldKnown && isCurrentKnown && current.sequence == old.sequence && current.manifestNumber > old.manifestNumber
}

type levelState struct{ manifestNumber, sequence uint64 }

func readLevelState(d database) (state levelState, ok bool) {
	manifestName := strings.TrimSpace(string(d.readFile("CURRENT")))
	number, err := strconv.ParseUint(strings.TrimPrefix(manifestName, "MANIFEST-"), 10, 64)
	if err != nil {
		return state, false
	}
	state.manifestNumber = number
	edits, ok := readLevelRecords(d, manifestName)
	if !ok || len(edits) == 0 {
		return state, false
	}
	for _, edit := range edits {
		if !state.applyEdit(edit) {
			return state, false
		}
	}
	for entry := range d.Tree.Children(d.directory) {
		_, name := manifest.SplitPath(entry.Path)
		if !strings.HasSuffix(name, ".log") || !levelReplacedName.Get().MatchString(name) {
			continue
		}
		batches, ok := readLevelRecords(d, name)
		if !ok {
			return state, false
		}
		for _, batch := range batches { // A batch starts with its first sequence number and its count.
			if len(batch) < 12 {
				return state, false
			}
			state.sequence = max(state.sequence, binary.LittleEndian.Uint64(batch)+uint64(binary.LittleEndian.Uint32(batch[8:]))-1)
		}
	}
	return state, true
}

// levelEditFields gives the values that follow each tag of a version edit: n for a varint, s for a string. RocksDB has further tags.
var levelEditFields = map[uint64]string{1: "s", 2: "n", 3: "n", levelSequenceTag: "n", 5: "ns", 6: "nn", 7: "nnnss", 9: "n"}

const levelSequenceTag = 4

func (s *levelState) applyEdit(edit []byte) bool {
	for reader := bytes.NewBuffer(edit); reader.Len() > 0; {
		tag, err := binary.ReadUvarint(reader)
		if err != nil || levelEditFields[tag] == "" {
			return false
		}
		for _, field := range levelEditFields[tag] {
			value, err := binary.ReadUvarint(reader)
			switch {
			case err != nil, field == 's' && value > uint64(reader.Len()):
				return false
			case field == 's':
				reader.Next(int(value))
			case tag == levelSequenceTag:
				s.sequence = value
			}
		}
	}
	return true
}

// readLevelRecords parses a log or manifest. It fails unless every record is whole and intact.
func readLevelRecords(d database, name string) (records [][]byte, ok bool) {
	const blockBytes, headerBytes, checksumMask = 32 << 10, 7, 0xa282ead8
	const wholeRecord, lastFragment = 1, 4
	data, table := d.readFile(name), crc32.MakeTable(crc32.Castagnoli)
	var record []byte
	for offset := 0; offset < len(data); {
		if remaining := blockBytes - offset%blockBytes; remaining < headerBytes {
			offset += remaining
			continue
		} else if len(data)-offset < headerBytes {
			return nil, false
		}
		header, end := data[offset:], offset+headerBytes+int(binary.LittleEndian.Uint16(data[offset+4:]))
		if end > len(data) || bits.RotateLeft32(crc32.Checksum(data[offset+6:end], table), 17)+checksumMask != binary.LittleEndian.Uint32(header) {
			return nil, false
		}
		if record, offset = append(record, data[offset+headerBytes:end]...), end; header[6] == wholeRecord || header[6] == lastFragment {
			records, record = append(records, record), nil
		}
	}
	return records, record == nil && int64(len(data)) == d.getEntry(name).Size
}
