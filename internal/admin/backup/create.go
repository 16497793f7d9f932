package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/admin/adminclient"
	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// withdrawalTimeout bounds the deletion of the record of a backup that failed its last check.
const withdrawalTimeout = 5 * time.Second

// Summary describes a finished backup.
type Summary struct {
	Name string `json:"name"`
	// LogIndex is that of cell 0.
	LogIndex    uint64 `json:"log_index"`
	ObjectCount int    `json:"objects"`
	// WrittenBytes excludes what earlier backups had stored.
	WrittenBytes int64 `json:"written_bytes"`
	// LostPacks are the packs that neither the cluster nor the location has.
	LostPacks []string `json:"lost_packs"`
	// DamagedPacks are those of LostPacks whose loss no operator has accepted: too many of their shards are corrupt or missing.
	DamagedPacks []string `json:"damaged_packs"`
}

// storeError marks a failure of the location, which a snapshot from another node would not avoid.
type storeError struct{ error }

func (e storeError) Unwrap() error { return e.error }

type writer struct {
	name       string
	store      objectstore.Store
	httpClient *http.Client
	cluster    *storageclient.Client
	packs      *packclient.Client
	hold       *hold
	// releaseHold follows the pruning of every cell.
	releaseHold func()
	// before is the location's content before the first snapshot.
	before *inventory
	// record is that of the published backup.
	record *pb.BackupRecord

	mutex sync.Mutex
	// writtenSizes has the objects that this backup wrote.
	writtenSizes map[string]int64
	// damagedPacks are those of the current snapshot that are beyond repair.
	damagedPacks []*pb.Pack
	// unreadableVersions has the version of each pack that was beyond repair in an earlier snapshot, by name.
	unreadableVersions map[string]uint64
}

// readMembership replaces the members of members.json, which keeps removed nodes, so that the hold counts a majority of the current ones.
func (w *writer) readMembership(ctx context.Context) error {
	status, err := w.cluster.GetClusterStatus(ctx)
	if err == nil && status.GetLeader() == "" { // The status does not wait for an election or a slow node.
		ctx, cancel := context.WithTimeout(ctx, 2*holdInterval)
		defer cancel()
		_ = w.cluster.Refresh(ctx) // The hold reports the nodes that do not answer.
	}
	return err
}

// Create backs up every cell of the deployment of the storage node self, one after the other and under one name.
// If keepCount is positive, it deletes older backups beyond that count once every cell has this one.
// A cell that fails does not keep the others from their backups, unless another backup runs there.
func Create(ctx context.Context, self *identity.Identity, store objectstore.Store, keepCount int) (Summary, error) {
	if self.Role != identity.Storage {
		return Summary{}, apierror.New(apierror.PermissionDenied, "a backup requires the identity of a storage node, and %q has role %q", self.Name, self.Role)
	}
	httpClient := transport.NewClient(self, identity.Storage)
	defer httpClient.CloseIdleConnections()
	set, err := adminclient.OpenCells(self, httpClient)
	if err != nil {
		return Summary{}, err
	}
	total := Summary{Name: newBackupName(), LostPacks: []string{}, DamagedPacks: []string{}}
	var errs []error
	var writers []*writer
	for index, cells := 0, set.List(); index < len(cells); index++ {
		w := &writer{name: total.Name, store: objectstore.SelectCell(store, index), httpClient: httpClient, writtenSizes: map[string]int64{}}
		w.cluster, w.packs = cells[index].Storage, cells[index].Packs
		summary, err := w.backUpCell(ctx)
		if writers = append(writers, w); w.releaseHold != nil {
			defer w.releaseHold()
		} else if apierror.HasCode(err, apierror.Busy) { // A hold in a later cell would fail the backup that has this one.
			return Summary{}, errors.Join(append(errs, err)...)
		}
		if index == 0 {
			if total.LogIndex, cells = summary.LogIndex, set.List(); len(cells) > 1 && err == nil {
				var current []*cellclient.Cell
				if current, err = set.ListCurrent(ctx); err == nil { // It omits a cell that was never opened.
					cells = current
				}
			}
		}
		if err != nil && len(cells) > 1 {
			err = fmt.Errorf("backup %s lacks cell %d: %w", total.Name, index, err)
		}
		errs, total.ObjectCount, total.WrittenBytes = append(errs, err), total.ObjectCount+summary.ObjectCount, total.WrittenBytes+summary.WrittenBytes
		total.LostPacks, total.DamagedPacks = append(total.LostPacks, summary.LostPacks...), append(total.DamagedPacks, summary.DamagedPacks...)
	}
	if err = errors.Join(errs...); err == nil && keepCount > 0 {
		err = pruneCells(ctx, writers, keepCount)
	}
	if err != nil {
		return Summary{}, err
	}
	return total, nil
}

func (w *writer) backUpCell(ctx context.Context) (Summary, error) {
	if err := w.readMembership(ctx); err != nil {
		return Summary{}, err
	}
	w.hold = &hold{backupName: w.name, cluster: w.cluster, getService: w.getService}
	ctx, release, err := w.hold.acquire(ctx)
	if err != nil {
		return Summary{}, err
	}
	w.releaseHold = release
	record, err := w.writeBackup(ctx, w.cluster.GetMembership().GetClusterId())
	if w.record, err = record, cmp.Or(context.Cause(ctx), err, w.hold.checkValid()); err != nil {
		return Summary{}, err
	}
	summary := Summary{
		Name: w.name, LogIndex: record.GetLogIndex(), ObjectCount: len(record.GetObjects()), LostPacks: append([]string{}, record.GetLostPacks()...),
	}
	summary.DamagedPacks = []string{}
	for _, source := range w.damagedPacks {
		summary.DamagedPacks = append(summary.DamagedPacks, getPackName(source))
	}
	for _, size := range w.writtenSizes {
		summary.WrittenBytes += size
	}
	return summary, nil
}

func (w *writer) getService(member *pb.Member) pbconnect.BackupServiceClient {
	return pbconnect.NewBackupServiceClient(w.httpClient, "https://"+member.GetAddress(), connect.WithAcceptCompression("gzip", nil, nil))
}

func (w *writer) writeBackup(ctx context.Context, clusterID string) (record *pb.BackupRecord, err error) {
	if w.before, err = readRecords(ctx, w.store); err != nil {
		return nil, err
	}
	// The hold does not exclude another cluster's backups.
	newest := w.before.getNewest()
	if newest != nil && newest.GetClusterId() != clusterID {
		return nil, apierror.New(apierror.AlreadyExists, "the location holds backups of cluster %q; give cluster %q its own", newest.GetClusterId(), clusterID)
	}
	if w.before.sizes, err = listObjects(ctx, w.store); err != nil {
		return nil, err
	}
	// Each further attempt reads a new snapshot from another node, and keeps what was copied.
	var sizes map[string]int64
	w.unreadableVersions = map[string]uint64{}
	for _, member := range packclient.RankMembers(w.cluster.GetMembership().GetMembers(), []byte(w.name)) {
		for range maxSnapshotsPerMember {
			if record, sizes, err = w.copySnapshot(ctx, member); !errors.Is(err, errUnconfirmedDamage) {
				break
			}
		}
		if _, isStoreError := errors.AsType[storeError](err); err == nil || isStoreError || ctx.Err() != nil {
			break
		}
		_, _ = w.cluster.GetClusterStatus(ctx) // Packs may have moved to a new member.
	}
	if err != nil {
		return nil, err
	}
	record.ClusterId, record.Sequence = clusterID, newest.GetSequence()+1
	return record, w.publishRecord(ctx, record, sizes)
}

// publishRecord writes record if the location has its objects, with the expected sizes.
func (w *writer) publishRecord(ctx context.Context, record *pb.BackupRecord, expectedSizes map[string]int64) error {
	sizes, err := listObjects(ctx, w.store)
	if err != nil {
		return err
	}
	for name, expected := range expectedSizes {
		if sizes[name] == expected {
			continue
		}
		if len(sizes) == 0 {
			return cmp.Or(w.checkExclusive(ctx), error(apierror.New(apierror.InvalidArgument, "the location lists none of the objects that were written to it")))
		}
		return apierror.New(apierror.Unavailable, "object %s has %d bytes in the location, expected %d; run the backup again", name, sizes[name], expected)
	}
	encoded, err := encodeRecord(record)
	if err = cmp.Or(err, context.Cause(ctx), w.hold.checkValid()); err != nil {
		return err
	}
	if err := w.putObject(ctx, recordKind+"/"+w.name, encoded); err != nil && ctx.Err() == nil {
		return err
	}
	if err = w.checkExclusive(ctx); err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawalTimeout)
		defer cancel()
		_ = w.store.Delete(ctx, recordKind+"/"+w.name) // If the record stays and its objects do not, Verify reports it and pruning does not count it.
	}
	return err
}

// checkExclusive fails if another backup has appeared in the location since this one began, or the hold has ended.
func (w *writer) checkExclusive(ctx context.Context) error {
	names, err := listBackupNames(ctx, w.store)
	if index := slices.IndexFunc(names, func(name string) bool { return name != w.name && !w.before.hasBackup(name) }); index >= 0 {
		err = apierror.New(apierror.Busy, "backup %q was written to the location while this one ran; run the backup again", names[index])
	}
	return cmp.Or(context.Cause(ctx), err, w.hold.checkValid())
}

func (w *writer) putObject(ctx context.Context, name string, data []byte) error {
	if err := w.store.Put(ctx, name, data); err != nil {
		return storeError{err}
	}
	progress.From(ctx).Add(int64(len(data)))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writtenSizes[name] = int64(len(data))
	return nil
}

// isStored does not trust a name alone: the object may have been truncated.
func (w *writer) isStored(name string, size int64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return cmp.Or(w.writtenSizes[name], w.before.sizes[name]) == size
}

// copySnapshot returns the record of one snapshot, and the sizes of its objects.
func (w *writer) copySnapshot(parent context.Context, member *pb.Member) (*pb.BackupRecord, map[string]int64, error) {
	record, sizes := &pb.BackupRecord{FormatVersion: formatVersion, Name: w.name, Pages: map[string]*pb.BackupPage{}}, map[string]int64{}
	w.damagedPacks = nil
	transfers, ctx := errgroup.WithContext(parent)
	transfers.SetLimit(transferCount)
	addObject := func(name string, size int64, read func() ([]byte, error)) {
		if record.Objects, sizes[name] = append(record.Objects, name), size; w.isStored(name, size) || ctx.Err() != nil {
			return
		}
		transfers.Go(func() error {
			data, err := read()
			if errors.Is(err, errBeyondRepair) {
				return nil
			} else if err != nil {
				return fmt.Errorf("copy %s: %w", name, err)
			}
			return w.putObject(ctx, name, data)
		})
	}

	// The packs come second, so that the node can release its snapshot early.
	progress.From(ctx).Begin("copying", 0)
	var packs, lostPacks []*pb.Pack
	var hasPurged bool
	readErr := w.readState(ctx, member, func(page *pb.StatePage) error {
		for _, row := range page.GetRows() {
			source, logIndex, err := state.InspectRow(row.GetKey(), row.GetValue())
			if err == nil && logIndex > 0 {
				hasPurged, err = state.HasFinishedPurge(row.GetKey(), row.GetValue())
			}
			cellCount, countErr := state.CountCells(row.GetKey(), row.GetValue())
			if err := cmp.Or(err, countErr); err != nil {
				return err
			}
			record.CellCount = max(record.CellCount, uint32(cellCount))
			if record.LogIndex = max(record.LogIndex, logIndex); source != nil {
				packs = append(packs, source)
			}
		}
		rowsHash, stored, data, err := w.encodePage(page)
		if err == nil {
			record.Pages[rowsHash] = stored
			addObject(stored.GetObject(), stored.GetSize(), func() ([]byte, error) { return data, nil })
		}
		return err
	})
	for _, source := range packs {
		if readErr != nil {
			break
		}
		layout, invalidErr := pack.ParseLayout(source)
		name, size := getPackName(source), int64(layout.GetPackSize())
		if invalidErr != nil || redundancy.IsLostWithout(source, w.hold.isMemberLost) {
			lostPacks = append(lostPacks, source)
			continue
		}
		addObject(name, size, func() ([]byte, error) {
			_, data, err := w.packs.ReadPack(ctx, source)
			if err != nil && w.isBeyondRepair(ctx, source) {
				w.mutex.Lock()
				defer w.mutex.Unlock()
				w.damagedPacks, err = append(w.damagedPacks, source), errBeyondRepair
			}
			return data, err
		})
	}
	if err := cmp.Or(transfers.Wait(), readErr, w.confirmDamage()); err != nil {
		return nil, nil, err
	}
	record.SalvagedPacks = map[string]*pb.SalvagedPack{}
	if err := w.adoptLostPacks(parent, record, sizes, lostPacks, hasPurged); err != nil {
		return nil, nil, err
	}
	return record, sizes, w.salvageDamagedPacks(parent, record, sizes)
}

// encodePage returns the object for a page, and its data unless the newest backup has stored the same rows.
func (w *writer) encodePage(page *pb.StatePage) (rowsHash string, stored *pb.BackupPage, data []byte, err error) {
	encoded, err := proto.Marshal(page)
	if err != nil {
		return "", nil, nil, err
	}
	rowsHash = chunk.ComputeHash(encoded).String()
	if stored = w.before.getNewest().GetPages()[rowsHash]; stored != nil && w.isStored(stored.GetObject(), stored.GetSize()) {
		return rowsHash, stored, nil, nil
	}
	encoded, err = proto.MarshalOptions{}.MarshalAppend(encoded, &pb.StatePage{BackupName: w.name})
	data = getEncoder().EncodeAll(encoded, nil)
	return rowsHash, &pb.BackupPage{Object: getPageName(encoded), Size: int64(len(data))}, data, err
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
