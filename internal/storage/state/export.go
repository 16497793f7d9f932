package state

import (
	"bytes"
	"slices"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// VisitRows calls visit with every key and value in order. Both are valid only during the call.
func (v *View) VisitRows(visit func(key, value []byte) error) (err error) {
	defer catchFailure(&err)
	var key []byte
	for suffix, value := range v.scan([]byte{keyPrefix}, nil) {
		key = append(append(key[:0], keyPrefix), suffix...)
		if err := visit(key, value); err != nil {
			return err
		}
	}
	return nil
}

// InspectRow returns the pack that a row of VisitRows records, or the log index of the state. Most rows have neither.
func InspectRow(key, value []byte) (record *pb.Pack, logIndex uint64, err error) {
	defer catchFailure(&err)
	switch {
	case bytes.HasPrefix(key, makeKey(tablePack)):
		return decodeRecord[pb.PackRecord](value).GetPack(), 0, nil
	case bytes.Equal(key, makeKey(tableGlobal)):
		return nil, decodeRecord[pb.GlobalRecord](value).GetIndex(), nil
	}
	return nil, 0, nil
}

// HasFinishedPurge reports whether a row of VisitRows records that the cluster has finished any purge.
func HasFinishedPurge(key, value []byte) (_ bool, err error) {
	defer catchFailure(&err)
	return bytes.Equal(key, makeKey(tableGlobal)) && decodeRecord[pb.GlobalRecord](value).GetPurgeIndex() > 0, nil
}

// CountCells returns the number of open cells if a row of VisitRows has that, and otherwise 0.
func CountCells(key, value []byte) (cellCount int, err error) {
	defer catchFailure(&err)
	if bytes.Equal(key, makeKey(tableCell)) {
		cellCount = len(decodeRecord[pb.CellRecord](value).GetNamespaceCounts())
	}
	return cellCount, nil
}

// ParseNamespaceRow returns nil unless a row of VisitRows assigns a namespace.
func ParseNamespaceRow(key, value []byte) *pb.Namespace {
	if name, isEntry := bytes.CutPrefix(key, makeKey(tableNamespace)); isEntry && len(value) > 0 {
		return &pb.Namespace{Name: string(name), Cell: uint32(value[0])}
	}
	return nil
}

// ListRowChunks returns the chunks of the file version in a row of VisitRows. Other rows have none.
func ListRowChunks(key, value []byte) (hashes []chunk.Hash, err error) {
	defer catchFailure(&err)
	if bytes.HasPrefix(key, makeKey(tableRow)) {
		for hash := range slices.Chunk(decodeRecord[pb.RowRecord](value).GetEntry().GetChunks(), len(chunk.Hash{})) {
			hashes = append(hashes, chunk.Hash(hash))
		}
	}
	return hashes, nil
}

// AdoptRow returns the value of another cluster's row in this one, whose log starts at logIndex. place gives each pack its new
// holders. The other cluster's mounts and stages are fenced, and every lease is overdue, so the first Tick releases them.
func AdoptRow(key, value []byte, logIndex uint64, place func(*pb.Pack) (*pb.Pack, error)) (_ []byte, err error) {
	defer catchFailure(&err)
	switch {
	case bytes.HasPrefix(key, makeKey(tablePack)):
		record := decodeRecord[pb.PackRecord](value)
		record.Pack, err = place(record.GetPack())
		return encodeRecord(record), err
	case bytes.Equal(key, makeKey(tableGlobal)):
		record := decodeRecord[pb.GlobalRecord](value)
		record.Index, record.FenceIndex, record.ClusterEpoch = logIndex, logIndex, format.NewRestoredEpoch(logIndex)
		record.FenceClock = record.Clock
		return encodeRecord(record), nil
	case bytes.Equal(key, makeKey(tableCell)):
		record := decodeRecord[pb.CellRecord](value)
		record.IsUnreconciled, record.RevocationHorizon = true, nil
		return encodeRecord(record), nil
	case bytes.HasPrefix(key, makeKey(tableSession)):
		record := decodeRecord[pb.SessionRecord](value)
		record.RenewedClock = -maxDuration - 1
		return encodeRecord(record), nil
	}
	return value, nil
}

// DeriveLostPartRow returns the row that does for a pack's lost part what a row of VisitRows does for that pack, or a nil key.
// lostParts is indexed by the pack's ID. Collection keeps such a part, like any lost pack, while a retained chunk is missing.
func DeriveLostPartRow(key, value []byte, lostParts map[id.Pack]*pb.Pack) (partKey, partValue []byte, err error) {
	defer catchFailure(&err)
	isRecord := bytes.HasPrefix(key, makeKey(tablePack))
	if !isRecord && !bytes.HasPrefix(key, makeKey(tablePackReference)) || len(key) < id.Size {
		return nil, nil, nil
	}
	prefix := key[:len(key)-id.Size]
	part := lostParts[id.Pack(key[len(prefix):])]
	if part == nil {
		return nil, nil, nil
	}
	if isRecord {
		value = encodeRecord(&pb.PackRecord{Pack: part, ReferenceCount: decodeRecord[pb.PackRecord](value).GetReferenceCount()})
	}
	return slices.Concat(prefix, part.GetId()), value, nil
}
