package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/quillfern/snapws/internal/platform/pebblefs"
)

const (
	// divergenceName is among the databases, so that moving them aside clears it.
	divergenceName = "DIVERGED"
	// checkedBytesPerRow makes a large row count as several.
	checkedBytesPerRow = 256
)

// ComputeChecksum hashes about maxRowCount of the state machine's rows from startKey on, each with the value that
// normalizeValue returns. It returns the key after them. The empty key stands for the start of the state.
// All builds must agree on the result, so changing it takes a new format version.
func ComputeChecksum(
	reader pebble.Reader, startKey []byte, maxRowCount int, normalizeValue func(key, value []byte) []byte,
) (checksum uint64, nextKey []byte, err error) {
	if len(startKey) == 0 {
		startKey = machineStartKey
	}
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: startKey, UpperBound: stateEndKey})
	if err != nil {
		return 0, nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	hash := xxhash.New()
	var row []byte
	for rowCount, isValid := 0, iterator.First(); isValid; isValid = iterator.Next() {
		key := iterator.Key()
		if rowCount >= maxRowCount {
			return hash.Sum64(), bytes.Clone(key), nil
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return 0, nil, err
		}
		if normalizeValue != nil {
			value = normalizeValue(key, value)
		}
		row = binary.AppendUvarint(binary.AppendUvarint(row[:0], uint64(len(key))), uint64(len(value)))
		row = append(append(row, key...), value...)
		_, _ = hash.Write(row) // it cannot fail
		rowCount += 1 + len(row)/checkedBytesPerRow
	}
	return hash.Sum64(), nil, nil
}

// WriteDivergence durably records that the state differs from that of a majority.
func (s *Store) WriteDivergence(report string) error {
	if err := s.writeFile(s.fs.PathJoin(s.directory, divergenceName), strings.NewReader(report)); err != nil {
		return err
	}
	return pebblefs.SyncDirectory(s.fs, s.directory)
}

// ReadDivergence returns the report of WriteDivergence, or "".
func (s *Store) ReadDivergence() (string, error) {
	file, err := s.fs.Open(s.fs.PathJoin(s.directory, divergenceName))
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer file.Close()
	report, err := io.ReadAll(file)
	return string(report), err
}
