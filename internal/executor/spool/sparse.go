package spool

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
)

const (
	// maxExtentCount bounds the memory of one sparse map to 64 MiB.
	maxExtentCount = 4 << 20
	// maxHeaderBytes bounds the extended headers of one member. Package tar has that limit for each of them.
	maxHeaderBytes = 1 << 20

	sparseRecordPrefix = "GNU.sparse."
	// Package tar takes a member of an unknown sparse version for a regular file.
	sparseVersionRecord, hiddenVersionRecord = "22 GNU.sparse.major=1\n", "22 GNU.sparse.major=-\n"
)

// The layout of a GNU header, and of the blocks that continue its sparse map.
const (
	numberBytes     = 12
	sizeOffset      = 124
	typeOffset      = 156
	headerMapOffset = 386
	headerMapEnd    = 482
	realSizeOffset  = 483
	blockMapEnd     = 504
)

var errSparseMap = errors.New("a member has an invalid sparse map")

// sparseFilter takes sparse maps out of an archive, because package tar refuses one above 1 MiB, which is about 45,000 extents.
// It handles the two formats that current programs write: GNU's own, and version 1.0 for pax. Package tar then sees a regular file.
type sparseFilter struct {
	source io.Reader
	// pending has the bytes that readHeaders took from source.
	pending bytes.Buffer
	// file is set if the current member has GNU's own sparse format.
	file *sparseFile
}

func (f *sparseFilter) Read(buffer []byte) (int, error) {
	if f.pending.Len() > 0 {
		return f.pending.Read(buffer)
	}
	return f.source.Read(buffer)
}

// readAhead appends count bytes to pending, and returns them. They may be modified until the next call.
func (f *sparseFilter) readAhead(count int64) ([]byte, error) {
	start := f.pending.Len()
	_, err := io.CopyN(&f.pending, f.source, count)
	return f.pending.Bytes()[start:], err
}

// readHeaders reads the headers of the member that starts after paddingBytes. It leaves the end of the input and malformed headers to package tar.
func (f *sparseFilter) readHeaders(paddingBytes int64) (err error) {
	for f.file = nil; err == nil; {
		var data []byte
		if data, err = f.readAhead(paddingBytes + tarBlockBytes); err != nil {
			break
		}
		header := data[paddingBytes:]
		switch flag, size := header[typeOffset], parseNumber(header[sizeOffset:]); {
		case flag == tar.TypeGNUSparse:
			return f.readGNUMap(header)
		case size < 0, flag != tar.TypeXHeader && flag != tar.TypeGNULongName && flag != tar.TypeGNULongLink:
			return nil
		case size > int64(maxHeaderBytes-f.pending.Len()):
			return apierror.New(apierror.LimitExceeded, "a member of the archive has an extended header of %d bytes, and the limit is %d; "+
				"for a sparse file, use --sparse-version=1.0", size, maxHeaderBytes)
		default:
			data, err = f.readAhead(size)
			if flag == tar.TypeXHeader {
				hideSparseVersion(data)
			}
			paddingBytes = -size & (tarBlockBytes - 1)
		}
	}
	if err == io.EOF { //nolint:errorlint // A wrapped EOF is a failure of the reader.
		return nil
	}
	return err
}

// hideSparseVersion modifies the records of an extended header, each of which starts with its length.
func hideSparseVersion(records []byte) {
	for !bytes.HasPrefix(records, []byte(sparseVersionRecord)) {
		prefix, _, _ := bytes.Cut(records, []byte(" "))
		length := parseInteger(string(prefix), 10)
		if length <= 0 || length >= int64(len(records)) {
			return
		}
		records = records[length:]
	}
	copy(records, hiddenVersionRecord)
}

func (f *sparseFilter) readGNUMap(header []byte) error {
	// The header's last byte is unused, and keeps its checksum.
	header[typeOffset], header[tarBlockBytes-1] = tar.TypeReg, header[tarBlockBytes-1]+tar.TypeGNUSparse-tar.TypeReg
	f.file = &sparseFile{size: parseNumber(header[realSizeOffset:])}
	block := make([]byte, tarBlockBytes)
	for fields, hasMore := header[headerMapOffset:headerMapEnd], header[headerMapEnd] != 0; ; fields, hasMore = block[:blockMapEnd], block[blockMapEnd] != 0 {
		for pair := range slices.Chunk(fields, 2*numberBytes) {
			if pair[0] == 0 {
				break
			}
			if err := f.file.addExtent(parseNumber(pair), parseNumber(pair[numberBytes:])); err != nil {
				return err
			}
		}
		if !hasMore {
			return nil
		}
		if _, err := io.ReadFull(f.source, block); err != nil {
			return err
		}
	}
}

// parseNumber returns the value of the octal or base-256 field that data starts with, or -1.
func parseNumber(data []byte) int64 {
	if value := new(big.Int).SetBytes(data[1:numberBytes]); data[0] == 0x80 && value.IsInt64() {
		return value.Int64()
	}
	return parseInteger(strings.Trim(string(data[:numberBytes]), " \x00"), 8)
}

// parseInteger returns -1 for invalid text.
func parseInteger(text string, base int) int64 {
	value, err := strconv.ParseInt(text, base, 64)
	if err != nil {
		return -1
	}
	return value
}

// openMember returns the content of the current member, whose stored bytes data has. It gives header the name and size of a sparse file.
func (f *sparseFilter) openMember(header *tar.Header, data io.Reader) (_ io.Reader, err error) {
	getRecord := func(name string) string { return header.PAXRecords[sparseRecordPrefix+name] }
	file, dataBytes := f.file, header.Size
	switch version := getRecord("major") + "." + getRecord("minor"); {
	case file != nil:
		file.data = data
	case version == "-.0":
		file = &sparseFile{size: parseInteger(getRecord("realsize"), 10)}
		header.Name = cmp.Or(getRecord("name"), header.Name)
		if dataBytes, err = file.readPAXMap(bufio.NewReader(data), dataBytes); err != nil {
			return nil, err
		}
	case version == "." || version == "0.0" || version == "0.1":
		return data, nil
	default:
		return nil, fmt.Errorf("its member %q has the unsupported sparse version %.20q", header.Name, version)
	}
	if file.size < file.getEnd() || file.dataBytes != dataBytes {
		return nil, errSparseMap
	}
	header.Size = file.size
	return file, nil
}

// sparseFile reads the extents of a file from data, and zeros between them.
type sparseFile struct {
	data io.Reader
	// extents are ascending and not empty. Read removes those that it has passed.
	extents                 []extent
	size, dataBytes, offset int64
}

type extent struct{ start, end int64 }

func (f *sparseFile) getEnd() int64 {
	if len(f.extents) == 0 {
		return 0
	}
	return f.extents[len(f.extents)-1].end
}

func (f *sparseFile) addExtent(start, length int64) error {
	switch {
	case start < f.getEnd() || start+length < start:
		return errSparseMap
	case len(f.extents) == maxExtentCount:
		return apierror.New(apierror.LimitExceeded, "a sparse file of the archive has more than %d extents; create the archive without --sparse", maxExtentCount)
	case length > 0:
		f.extents, f.dataBytes = append(f.extents, extent{start, start + length}), f.dataBytes+length
	}
	return nil
}

// readPAXMap reads the blocks that start a member of memberBytes, and returns the number of bytes after them.
// They have decimal lines: the number of extents, and the offset and length of each.
func (f *sparseFile) readPAXMap(data *bufio.Reader, memberBytes int64) (_ int64, err error) {
	var mapBytes int64
	readNumber := func() int64 {
		line, readErr := data.ReadSlice('\n')
		mapBytes, err = mapBytes+int64(len(line)), cmp.Or(err, readErr)
		return parseInteger(strings.TrimSuffix(string(line), "\n"), 10)
	}
	for count := readNumber(); count != 0 && err == nil; count-- {
		start, length := readNumber(), readNumber()
		err = cmp.Or(err, f.addExtent(start, length))
	}
	paddingBytes, discardErr := data.Discard(int(-mapBytes & (tarBlockBytes - 1)))
	f.data = data
	return memberBytes - mapBytes - int64(paddingBytes), cmp.Or(err, discardErr)
}

func (f *sparseFile) Read(buffer []byte) (count int, err error) {
	next := extent{f.size, f.size}
	if len(f.extents) > 0 {
		next = f.extents[0]
	}
	switch {
	case f.offset == f.size:
		return 0, io.EOF
	case f.offset < next.start:
		count = int(min(int64(len(buffer)), next.start-f.offset))
		clear(buffer[:count])
	default:
		// data has exactly the bytes of the extents, and reports a cut archive itself.
		count, err = io.ReadFull(f.data, buffer[:min(int64(len(buffer)), next.end-f.offset)])
		if f.offset+int64(count) == next.end {
			f.extents = f.extents[1:]
		}
	}
	f.offset += int64(count)
	return count, err
}
