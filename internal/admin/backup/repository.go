// Package backup copies a cluster to an object store, and starts a new cluster from the copy.
//
// A backup is one snapshot of the replicated state and the packs that it lists. Pages of the state
// are named by their hash and packs by their ID, so backups share whatever did not change. The
// record of a backup is written last and deleted first, so every listed backup is complete.
//
// An object store cannot refuse the requests of a process that was paused and has lost its hold.
// Two rules make such requests harmless:
//
//  1. Pruning deletes only objects that were listed before its own snapshot and that the snapshot does not use.
//     No later backup needs one: a pack never returns to the catalog, a new page has a new name,
//     and only the pages of the newest record are reused.
//  2. A backup writes its record and then lists the records. If another has appeared since it began, it deletes
//     its own and fails. Of two backups that overlap, at most one therefore succeeds and prunes.
package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	formatVersion    = 1
	nameTimeLayout   = "20060102T150405.000Z"
	nameSuffixLength = 4
)

// The kinds of object.
const (
	recordKind = "backups"
	pageKind   = "state"
	packKind   = "packs"
)

const (
	// transferCount bounds the objects in flight, and so the memory, at about 250 MB.
	transferCount = 6
	maxPageBytes  = 64 << 20
)

var errDamagedRecord = errors.New("its record is damaged")

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(transferCount))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxPageBytes))
		return decoder
	})
)

// isBackupObject reports whether name has the form of a page's or a pack's. Pruning deletes no other object.
func isBackupObject(name string) bool {
	kind, text, _ := strings.Cut(name, "/")
	value, err := hex.DecodeString(text)
	return err == nil && (kind == pageKind && len(value) == chunk.HashSize || kind == packKind && len(value) == id.Size)
}

func getPageName(encoded []byte) string  { return pageKind + "/" + chunk.ComputeHash(encoded).String() }
func getPackName(record *pb.Pack) string { return fmt.Sprintf("%s/%x", packKind, record.GetId()) }

func newBackupName() string {
	return time.Now().UTC().Format(nameTimeLayout) + "-" + strings.ToLower(rand.Text()[:nameSuffixLength])
}

// isBackupName reports whether name has the form that newBackupName gives. Other objects are neither read nor deleted.
func isBackupName(name string) bool {
	timestamp, suffix, _ := strings.Cut(name, "-")
	_, err := time.Parse(nameTimeLayout, timestamp)
	return err == nil && len(suffix) == nameSuffixLength && strings.Trim(suffix, "abcdefghijklmnopqrstuvwxyz234567") == ""
}

func readRecord(ctx context.Context, store objectstore.Store, name string) (*pb.BackupRecord, error) {
	if err := manifest.ValidateName("backup", name); err != nil {
		return nil, err
	}
	data, err := store.Get(ctx, recordKind+"/"+name)
	if err != nil {
		return nil, fmt.Errorf("read backup %q: %w", name, err)
	}
	return parseRecord(name, data)
}

func parseRecord(name string, data []byte) (*pb.BackupRecord, error) {
	record := &pb.BackupRecord{}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, record); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "backup %q: %w: %w", name, errDamagedRecord, err)
	}
	checksum := record.GetChecksum()
	// Only the first release wrote records without a checksum, so every later format must keep that field.
	if version := record.GetFormatVersion(); version == 0 || checksum == "" && version != 1 {
		return nil, apierror.New(apierror.InvalidArgument, "backup %q: %w: no release writes format version %d with checksum %q",
			name, errDamagedRecord, version, checksum)
	}
	if checksum != "" && chunk.ComputeHash(bytes.Replace(data, []byte(checksum), []byte(zeroChecksum), 1)).String() != checksum {
		return nil, apierror.New(apierror.InvalidArgument, "backup %q: %w: it does not match its checksum", name, errDamagedRecord)
	}
	if version := record.GetFormatVersion(); version != formatVersion {
		return nil, apierror.New(apierror.InvalidArgument, "backup %q has format version %d, and this build of snapws reads version %d", name, version, formatVersion)
	}
	if err := checkRecord(record, data); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "backup %q: %w: %w", name, errDamagedRecord, err)
	}
	return record, nil
}

var zeroChecksum = chunk.Hash{}.String()

func encodeRecord(record *pb.BackupRecord) ([]byte, error) {
	record.Checksum = zeroChecksum
	data, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(record)
	record.Checksum = chunk.ComputeHash(data).String()
	return bytes.Replace(data, []byte(zeroChecksum), []byte(record.Checksum), 1), err
}

// checkRecord requires that a record without a checksum has only known keys and well-formed object names.
func checkRecord(record *pb.BackupRecord, data []byte) error {
	if record.GetChecksum() != "" {
		return nil
	}
	if index := slices.IndexFunc(record.GetObjects(), func(object string) bool { return !isBackupObject(object) }); index >= 0 {
		return fmt.Errorf("%q is not the name of a page or a pack", record.GetObjects()[index])
	}
	return protojson.Unmarshal(data, &pb.BackupRecord{})
}

// checkLogIndex fails unless stateIndex, which the pages of record hold, is that of record.
func checkLogIndex(record *pb.BackupRecord, stateIndex uint64) error {
	if stateIndex == record.GetLogIndex() && slices.ContainsFunc(record.GetObjects(), isPage) {
		return nil
	}
	return apierror.New(apierror.InvalidArgument, "backup %q: %w: it has log index %d, and its state pages have %d",
		record.GetName(), errDamagedRecord, record.GetLogIndex(), stateIndex)
}

func readPage(ctx context.Context, store objectstore.Store, name string) (*pb.StatePage, error) {
	compressed, err := store.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	page := &pb.StatePage{}
	encoded, err := getDecoder().DecodeAll(compressed, nil)
	if err != nil || getPageName(encoded) != name {
		return nil, fmt.Errorf("%w: object %s does not match its hash", chunk.ErrCorrupt, name)
	}
	return page, proto.Unmarshal(encoded, page)
}

func readPack(ctx context.Context, store objectstore.Store, name string, layout pack.Layout) ([]byte, error) {
	data, err := store.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	if err := pack.Walk(layout, data, func(chunk.Ref, []byte) error { return nil }); err != nil {
		return nil, fmt.Errorf("object %s: %w", name, err)
	}
	return data, nil
}

func isPage(object string) bool { return strings.HasPrefix(object, pageKind+"/") }
