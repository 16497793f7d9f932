package cache

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/proto"
)

// A record is its payload's length, a CRC-32C of the length and the payload, and the payload.
const recordHeaderSize = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(length, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(length, castagnoli), castagnoli, payload)
}

func appendRecord(data []byte, message proto.Message) []byte {
	start := len(data)
	// Marshalling fails only for strings that are not UTF-8, and the records have none.
	data, _ = proto.MarshalOptions{}.MarshalAppend(append(data, make([]byte, recordHeaderSize)...), message)
	header, payload := data[start:], data[start+recordHeaderSize:]
	binary.LittleEndian.PutUint32(header, uint32(len(payload)))
	binary.LittleEndian.PutUint32(header[4:], computeChecksum(header[:4], payload))
	return data
}

// readRecords visits the valid prefix of size bytes of records, and reports whether that is all of them.
func readRecords(reader io.Reader, size int64, visit func(payload []byte) error) bool {
	var header [recordHeaderSize]byte
	var payload []byte
	for size > 0 {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return false
		}
		length := int(binary.LittleEndian.Uint32(header[:]))
		if size -= int64(recordHeaderSize + length); size < 0 {
			return false
		}
		payload = slices.Grow(payload[:0], length)[:length]
		if _, err := io.ReadFull(reader, payload); err != nil {
			return false
		}
		if computeChecksum(header[:4], payload) != binary.LittleEndian.Uint32(header[4:]) || visit(payload) != nil {
			return false
		}
	}
	return true
}

// recordLog mirrors in-memory state in an append-only file. Appends are not synced and
// cannot fail: a log that missed a record, or that someone else changed, is stale until
// it is rewritten. Whatever a log loses is fetched from storage again.
type recordLog struct {
	path string
	// addUsage is told of each change of the file's size.
	addUsage func(byteCount int64)

	mutex sync.Mutex
	stamp stamp
	stale bool
	// captured is non-nil during a rewrite, and collects the appends that the new file needs.
	captured []byte
}

// replay reads the file. It precedes every other call.
func (l *recordLog) replay(visit func(payload []byte) error) {
	file, err := os.Open(l.path)
	if err != nil {
		return
	}
	defer file.Close()
	l.stamp = makeStamp(file.Stat())
	l.stale = !readRecords(bufio.NewReaderSize(file, 64<<10), l.stamp.size, visit)
}

func (l *recordLog) append(records []byte) {
	if len(records) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.captured != nil {
		l.captured = append(l.captured, records...)
	}
	l.stale = l.stale || makeStamp(os.Stat(l.path)) != l.stamp
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, fileMode)
	if err == nil {
		_, err = file.Write(records)
		l.setStamp(makeStamp(file.Stat()))
		err = errors.Join(err, file.Close())
	}
	l.stale = l.stale || err != nil
}

func (l *recordLog) setStamp(current stamp) {
	l.addUsage(current.size - l.stamp.size)
	l.stamp = current
}

// getStatus returns the size of the file and whether it needs a rewrite.
func (l *recordLog) getStatus() (size int64, stale bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.stamp.size, l.stale || makeStamp(os.Stat(l.path)) != l.stamp
}

// rewrite replaces the file with the result of encode. Appends do not wait for its
// fsync. Rewrites of one log must not overlap.
func (l *recordLog) rewrite(encode func() []byte) error {
	directory := filepath.Dir(l.path)
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(l.path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(fileMode))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	l.mutex.Lock()
	l.captured = []byte{}
	l.mutex.Unlock()
	if _, err = file.Write(encode()); err == nil {
		err = file.Sync()
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil {
		_, err = file.Write(l.captured)
	}
	if err == nil {
		err = os.Rename(file.Name(), l.path)
	}
	l.captured, l.stale = nil, err != nil
	l.setStamp(makeStamp(os.Stat(l.path)))
	return err
}
