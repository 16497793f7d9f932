package state

import (
	"bytes"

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

// AdoptRow returns the value of another cluster's row in this one. place gives each pack its new
// holders. The other cluster's mounts and stages are fenced, and every lease is overdue, so the first Tick releases them.
func AdoptRow(key, value []byte, place func(*pb.Pack) (*pb.Pack, error)) (_ []byte, err error) {
	defer catchFailure(&err)
	switch {
	case bytes.HasPrefix(key, makeKey(tablePack)):
		record := decodeRecord[pb.PackRecord](value)
		record.Pack, err = place(record.GetPack())
		return encodeRecord(record), err
	case bytes.Equal(key, makeKey(tableGlobal)):
		record := decodeRecord[pb.GlobalRecord](value)
		record.FenceIndex = record.Index
		return encodeRecord(record), nil
	case bytes.HasPrefix(key, makeKey(tableSession)):
		record := decodeRecord[pb.SessionRecord](value)
		record.RenewedClock = -maxDuration - 1
		return encodeRecord(record), nil
	}
	return value, nil
}
