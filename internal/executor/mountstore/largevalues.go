package mountstore

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quillfern/snapws/internal/format/id"
)

// A commit state, a pending page or a content can hold whole files. Pebble copies a value in each batch, flush and compaction
// of both replicas, so a large one is stored in pieces, and its row has a reference to them.
//
// Each piece is a write of its own, which precedes the reference in the log. Pieces that no reference names go with the mount.
const (
	maxPlainValueBytes = 1 << 20
	pieceBytes         = 256 << 10
	// A reference is referencePrefix, a random value ID and the value's length. No protobuf message starts with a zero byte.
	referencePrefix = "\x00snapws pieces\x00"
	valueIDBytes    = 16
	referenceBytes  = len(referencePrefix) + valueIDBytes + 8
)

// parseReference returns the start of the keys of the pieces, or nil if the value of the row at key is plain.
func parseReference(key, value []byte) (piecePrefix []byte, length uint64) {
	if len(value) != referenceBytes || !bytes.HasPrefix(value, []byte(referencePrefix)) || len(key) <= id.Size {
		return nil, 0
	}
	valueID, encodedLength := value[len(referencePrefix):][:valueIDBytes], value[referenceBytes-8:]
	return makeKey(id.Mount(key[1:]), tagPiece, string(valueID)), binary.BigEndian.Uint64(encodedLength)
}

func makePieceKey(piecePrefix []byte, offset int) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(piecePrefix), uint64(offset))
}

// setValue sets a mount's row in batch, and deletes the pieces of its previous value.
func (s *Store) setValue(batch *pebble.Batch, key, value []byte) error {
	if err := s.deleteValuePieces(batch, key); err != nil {
		return err
	}
	if lookalike, _ := parseReference(key, value); lookalike == nil && len(value) <= maxPlainValueBytes {
		return batch.Set(key, value, nil)
	}
	if err := s.raiseVersion(piecesFormatVersion); err != nil {
		return err
	}
	reference := binary.BigEndian.AppendUint64([]byte(referencePrefix+rand.Text()[:valueIDBytes]), uint64(len(value)))
	piecePrefix, _ := parseReference(key, reference)
	for offset := 0; offset < len(value); offset += pieceBytes {
		if err := s.write(Deferred, func(pieces *pebble.Batch) error {
			return pieces.Set(makePieceKey(piecePrefix, offset), value[offset:min(offset+pieceBytes, len(value))], nil)
		}); err != nil {
			return err
		}
	}
	return batch.Set(key, reference, nil)
}

func (s *Store) deleteValuePieces(batch *pebble.Batch, key []byte) error {
	if s.version.Load() < piecesFormatVersion {
		return nil
	}
	value, err := s.get(key)
	return errors.Join(err, deletePieces(batch, key, value))
}

// deletePieces accepts a plain value.
func deletePieces(batch *pebble.Batch, key, value []byte) (err error) {
	piecePrefix, length := parseReference(key, value)
	for offset := 0; uint64(offset) < length && err == nil; offset += pieceBytes {
		err = batch.Delete(makePieceKey(piecePrefix, offset), nil)
	}
	return err
}

// getValue returns what setValue stored, or nil.
func (s *Store) getValue(key []byte) ([]byte, error) {
	value, err := s.get(key)
	if err != nil {
		return nil, err
	}
	return s.resolveReference(key, value)
}

// resolveReference returns a plain value as it is.
func (s *Store) resolveReference(key, value []byte) ([]byte, error) {
	piecePrefix, length := parseReference(key, value)
	if piecePrefix == nil || s.version.Load() < piecesFormatVersion {
		return value, nil
	}
	var pieces [][]byte
	for offset := 0; uint64(offset) < length; offset += pieceBytes {
		piece, err := s.get(makePieceKey(piecePrefix, offset))
		if err != nil {
			return nil, err
		} else if expected := min(length-uint64(offset), pieceBytes); uint64(len(piece)) != expected {
			return nil, fmt.Errorf("the piece at offset %d of key %x in the mount store %q has %d bytes, expected %d", offset, key, s.directory, len(piece), expected)
		}
		pieces = append(pieces, piece)
	}
	return slices.Concat(pieces...), nil
}
