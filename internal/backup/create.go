package backup

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/identity"
	"github.com/quillfern/snapws/internal/objectstore"
	"github.com/quillfern/snapws/internal/packclient"
	"github.com/quillfern/snapws/internal/progress"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storageclient"
	"github.com/quillfern/snapws/internal/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const holdInterval = packstore.HoldDuration / 6

// Summary describes a finished backup.
type Summary struct {
	Name        string `json:"name"`
	LogIndex    uint64 `json:"log_index"`
	ObjectCount int    `json:"objects"`
	// WrittenBytes excludes what earlier backups had stored.
	WrittenBytes int64 `json:"written_bytes"`
}

type writer struct {
	name         string
	store        objectstore.Store
	httpClient   *http.Client
	cluster      *storageclient.Client
	packs        *packclient.Client
	writtenBytes atomic.Int64
}

// Create backs up the cluster of the storage node self. If keepCount is positive, it then deletes older backups beyond that count.
func Create(ctx context.Context, self *identity.Identity, store objectstore.Store, keepCount int) (Summary, error) {
	if self.Role != identity.Storage {
		return Summary{}, apierror.New(apierror.PermissionDenied, "a backup requires the identity of a storage node, and %q has role %q", self.Name, self.Role)
	}
	w := &writer{name: newBackupName(), store: store, httpClient: transport.NewClient(self, identity.Storage)}
	defer w.httpClient.CloseIdleConnections()
	var err error
	if w.cluster, err = storageclient.New(self, w.httpClient); err != nil {
		return Summary{}, err
	}
	w.packs = packclient.New(w.httpClient, w.cluster, self.Zone)
	if _, err := w.cluster.GetClusterStatus(ctx); err != nil {
		return Summary{}, err
	}
	ctx, release, err := w.holdPacks(ctx)
	if err != nil {
		return Summary{}, err
	}
	defer release()
	if err := checkOwner(ctx, store, self.ClusterID); err != nil {
		return Summary{}, err
	}

	// Each further attempt reads a new snapshot from another node, and keeps what was copied.
	var record *pb.BackupRecord
	for _, member := range packclient.RankMembers(w.cluster.GetMembership().GetMembers(), []byte(w.name)) {
		if record, err = w.copySnapshot(ctx, member); err == nil || ctx.Err() != nil {
			break
		}
	}
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return Summary{}, err
	}
	record.ClusterId = self.ClusterID
	encoded, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(record)
	if err == nil {
		err = w.putObject(ctx, recordKind+"/"+w.name, encoded)
	}
	if err == nil && keepCount > 0 {
		err = prune(ctx, store, w.name, keepCount)
	}
	return Summary{Name: w.name, LogIndex: record.GetLogIndex(), ObjectCount: len(record.GetObjects()), WrittenBytes: w.writtenBytes.Load()}, err
}

func (w *writer) getService(member *pb.Member) pbconnect.BackupServiceClient {
	return pbconnect.NewBackupServiceClient(w.httpClient, "https://"+member.GetAddress(), connect.WithAcceptCompression("gzip", nil, nil))
}

// holdPacks keeps the cluster from deleting pack files, and other backups from running,
// until release is called. The returned context ends if another backup takes over.
func (w *writer) holdPacks(parent context.Context) (ctx context.Context, release func(), err error) {
	send := func(isRelease bool) error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(parent), holdInterval)
		defer cancel()
		var group errgroup.Group
		for _, member := range w.cluster.GetMembership().GetMembers() {
			group.Go(func() error {
				_, err := w.getService(member).HoldPacks(ctx, &pb.HoldPacksRequest{BackupName: w.name, Release: isRelease})
				if refusal, ok := apierror.FromConnect(err); ok {
					return refusal
				}
				return nil // The other nodes hold enough shards.
			})
		}
		return group.Wait()
	}
	if err := send(false); err != nil {
		_ = send(true)
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(parent)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for {
			select {
			case <-ctx.Done():
				_ = send(true) // The hold also ends by itself.
				return
			case <-time.After(holdInterval):
				if err := send(false); err != nil {
					cancel(err)
				}
			}
		}
	}()
	return ctx, func() { cancel(nil); <-done }, nil
}

func (w *writer) putObject(ctx context.Context, name string, data []byte) error {
	w.writtenBytes.Add(int64(len(data)))
	progress.From(ctx).Add(int64(len(data)))
	return w.store.Put(ctx, name, data)
}

func (w *writer) copySnapshot(ctx context.Context, member *pb.Member) (*pb.BackupRecord, error) {
	isStored, err := listObjects(ctx, w.store)
	if err != nil {
		return nil, err
	}
	record := &pb.BackupRecord{FormatVersion: formatVersion, Name: w.name}
	transfers, ctx := errgroup.WithContext(ctx)
	transfers.SetLimit(transferCount)
	addObject := func(name string, read func() ([]byte, error)) {
		if record.Objects = append(record.Objects, name); isStored[name] || ctx.Err() != nil {
			return
		}
		transfers.Go(func() error {
			data, err := read()
			if err != nil {
				return fmt.Errorf("copy %s: %w", name, err)
			}
			return w.putObject(ctx, name, data)
		})
	}

	// The packs come second, so that the node can release its snapshot early.
	progress.From(ctx).Begin("copying", 0)
	var packs []*pb.Pack
	readErr := w.readState(ctx, member, func(page *pb.StatePage) error {
		for _, row := range page.GetRows() {
			pack, logIndex, err := state.InspectRow(row.GetKey(), row.GetValue())
			if err != nil {
				return err
			}
			if record.LogIndex = max(record.LogIndex, logIndex); pack != nil {
				packs = append(packs, pack)
			}
		}
		encoded, err := proto.Marshal(page)
		addObject(getPageName(encoded), func() ([]byte, error) { return getEncoder().EncodeAll(encoded, nil), nil })
		return err
	})
	for _, pack := range packs {
		addObject(getPackName(pack), func() ([]byte, error) {
			_, data, err := w.packs.ReadPack(ctx, pack)
			return data, err
		})
	}
	return record, cmp.Or(transfers.Wait(), readErr)
}

func (w *writer) readState(ctx context.Context, member *pb.Member, visit func(*pb.StatePage) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A paused node must not stall the backup.
	idle := time.AfterFunc(packstore.HoldDuration, cancel)
	defer idle.Stop()
	stream, err := w.getService(member).ReadState(ctx, &pb.ReadStateRequest{})
	if err != nil {
		return packclient.ConvertError(member, err)
	}
	defer stream.Close()
	for ; stream.Receive(); idle.Reset(packstore.HoldDuration) {
		idle.Stop()
		if err := visit(stream.Msg()); err != nil {
			return err
		}
	}
	return packclient.ConvertError(member, stream.Err())
}
