// Package backup copies a cluster to an object store, and starts a new cluster from the copy.
//
// A backup is one snapshot of the replicated state and the packs that it lists. Pages of the state
// are named by their hash and packs by their ID, so backups share whatever did not change. The
// record of a backup is written last and deleted first, so every listed backup is complete.
package backup

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/internal/objectstore"
	"github.com/quillfern/snapws/internal/pack"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	formatVersion  = 1
	nameTimeLayout = "20060102T150405.000Z"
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

// isBackupObject reports whether name has the form of a page's or a pack's. prune deletes no other object.
func isBackupObject(name string) bool {
	value, err := hex.DecodeString(path.Base(name))
	return err == nil && (isPage(name) && len(value) == chunk.HashSize || !isPage(name) && len(value) == id.Size)
}

func getPageName(encoded []byte) string  { return pageKind + "/" + chunk.ComputeHash(encoded).String() }
func getPackName(record *pb.Pack) string { return fmt.Sprintf("%s/%x", packKind, record.GetId()) }

func newBackupName() string {
	return time.Now().UTC().Format(nameTimeLayout) + "-" + strings.ToLower(rand.Text()[:4])
}

// isBackupName reports whether name has the form that newBackupName gives. Other objects are neither read nor deleted.
func isBackupName(name string) bool {
	timestamp, _, _ := strings.Cut(name, "-")
	_, err := time.Parse(nameTimeLayout, timestamp)
	return err == nil
}

// List returns the names of the complete backups in store, oldest first.
func List(ctx context.Context, store objectstore.Store) ([]string, error) {
	objects, err := store.List(ctx, recordKind)
	names := []string{}
	for _, object := range objects {
		if name := path.Base(object); isBackupName(name) {
			names = append(names, name)
		}
	}
	return names, err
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
		return nil, apierror.New(apierror.InvalidArgument, "backup %q is damaged: %w", name, err)
	}
	if version := record.GetFormatVersion(); version != formatVersion {
		return nil, apierror.New(apierror.InvalidArgument, "backup %q has format version %d, and this build of snapws reads version %d", name, version, formatVersion)
	}
	return record, nil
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

func listObjects(ctx context.Context, store objectstore.Store) (map[string]bool, error) {
	objects := map[string]bool{}
	for _, kind := range []string{pageKind, packKind} {
		names, err := store.List(ctx, kind)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if isBackupObject(name) {
				objects[name] = true
			}
		}
	}
	return objects, nil
}

// checkOwner refuses a store that holds backups of another cluster, whose own backups could run at the same time.
func checkOwner(ctx context.Context, store objectstore.Store, clusterID string) error {
	names, err := List(ctx, store)
	if err != nil || len(names) == 0 {
		return err
	}
	newest, err := readRecord(ctx, store, names[len(names)-1])
	if err == nil && newest.GetClusterId() != clusterID {
		return apierror.New(apierror.AlreadyExists, "the location holds backups of cluster %q; give cluster %q its own", newest.GetClusterId(), clusterID)
	}
	return err
}

// prune deletes all but keepCount backups, the newest and current among them, and then the objects that only the others needed.
func prune(ctx context.Context, store objectstore.Store, current string, keepCount int) error {
	names, err := List(ctx, store)
	if err != nil {
		return err
	}
	unused, err := listObjects(ctx, store)
	if err != nil {
		return err
	}
	names = append(slices.DeleteFunc(names, func(name string) bool { return name == current }), current)
	var obsolete []string
	for index, name := range names {
		if index < len(names)-keepCount {
			obsolete = append(obsolete, recordKind+"/"+name)
			continue
		}
		record, err := readRecord(ctx, store, name)
		if err != nil {
			return err
		}
		for _, object := range record.GetObjects() {
			delete(unused, object)
		}
	}
	for _, object := range slices.AppendSeq(obsolete, maps.Keys(unused)) {
		if err := store.Delete(ctx, object); err != nil {
			return err
		}
	}
	return nil
}

func isPage(object string) bool { return strings.HasPrefix(object, pageKind+"/") }
