package consensus

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/internal/storage/consensus/store"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	snapshotOpenPath  = "/consensus/snapshot/open"
	snapshotTablePath = "/consensus/snapshot/table"
	trailerNextKey    = "Snapws-Next-Key"
	maxProgressBytes  = 1 << 20

	// sessionTimeout is how long after its last request a download can resume, and holds back truncation.
	sessionTimeout = time.Minute
	// tableTimeout bounds the sending of one table.
	tableTimeout = 10 * time.Minute
)

// snapshotSession is the source's side of a download: a fixed view of the state.
type snapshotSession struct {
	id, index uint64
	snapshot  *pebble.Snapshot
	userCount int // the requests that use it, plus one while it is registered
	lastUse   time.Time
}

// snapshotSessions holds at most one session for each member.
type snapshotSessions struct {
	mutex    sync.Mutex
	byMember map[uint64]*snapshotSession
}

func (s *snapshotSessions) register(memberID uint64, session *snapshotSession) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.byMember[memberID]; previous != nil {
		previous.releaseLocked()
	}
	session.userCount, session.lastUse, s.byMember[memberID] = 1, time.Now(), session
}

func (session *snapshotSession) releaseLocked() {
	session.lastUse = time.Now()
	if session.userCount--; session.userCount == 0 {
		_ = session.snapshot.Close() // it cannot fail
	}
}

// use calls read with the session's view, or returns errNotFound.
func (s *snapshotSessions) use(memberID, sessionID uint64, read func(*pebble.Snapshot) error) error {
	s.mutex.Lock()
	session := s.byMember[memberID]
	if session == nil || session.id != sessionID {
		s.mutex.Unlock()
		return errNotFound
	}
	session.userCount++
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		session.releaseLocked()
	}()
	return read(session.snapshot)
}

// getHoldIndex returns the index after which some download still needs the log.
func (s *snapshotSessions) getHoldIndex() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := uint64(math.MaxUint64)
	for _, session := range s.byMember {
		index = min(index, session.index)
	}
	return index
}

func (s *snapshotSessions) closeIdle(timeout time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for memberID, session := range s.byMember {
		if session.userCount == 1 && time.Since(session.lastUse) >= timeout {
			session.releaseLocked()
			delete(s.byMember, memberID)
		}
	}
}

func (s *snapshotSessions) closeAll() { s.closeIdle(0) }

func (s *snapshotSessions) expireIdle(ctx context.Context) error {
	for ticks := time.Tick(sessionTimeout / 4); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			s.closeIdle(sessionTimeout)
		}
	}
}

func (n *Node) serveSnapshotOpen(writer http.ResponseWriter, _ *http.Request, from uint64) error {
	if n.checker.isDiverged.Load() {
		return ErrDiverged
	}
	snapshot := n.store.State().NewSnapshot()
	applied, err := store.ReadApplied(snapshot)
	if err != nil {
		return errors.Join(err, snapshot.Close())
	}
	session := &snapshotSession{id: rand.Uint64(), index: applied.GetPosition().GetIndex(), snapshot: snapshot}
	n.sessions.register(from, session)
	data, err := proto.Marshal(&pb.SnapshotProgress{Version: replica.FormatVersion, SourceId: n.config.NodeID, SessionId: session.id, Applied: applied})
	if err == nil {
		_, err = writer.Write(data)
	}
	return err
}

// serveSnapshotTable streams one table. The trailer is sent only if the table is complete.
func (n *Node) serveSnapshotTable(writer http.ResponseWriter, request *http.Request, from uint64) error {
	controller := http.NewResponseController(writer)
	setDeadline := func(deadline time.Time) error {
		return errors.Join(controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline))
	}
	if err := setDeadline(time.Now().Add(tableTimeout)); err != nil {
		return err
	}
	defer context.AfterFunc(n.lifetime, func() { _ = setDeadline(time.Now()) })()
	progress, err := readProgress(request.Body)
	if err != nil {
		return err
	}
	return n.sessions.use(from, progress.GetSessionId(), func(snapshot *pebble.Snapshot) error {
		writer.Header().Set("Trailer", trailerNextKey)
		output := bufio.NewWriterSize(writer, 64<<10)
		nextKey, err := n.store.ExportTable(snapshot, progress.GetNextKey(), n.config.tableBytes, output)
		if err = errors.Join(err, output.Flush()); err == nil {
			writer.Header().Set(trailerNextKey, hex.EncodeToString(nextKey))
		}
		return err
	})
}

func readProgress(body io.Reader) (*pb.SnapshotProgress, error) {
	data, err := io.ReadAll(io.LimitReader(body, maxProgressBytes))
	if err != nil {
		return nil, err
	}
	progress := &pb.SnapshotProgress{}
	return progress, store.DecodeRecord(data, progress)
}

// runDownloads fetches a snapshot from each source, and discards the last one for a nil source.
func (n *Node) runDownloads(ctx context.Context, sources []*pb.Member) error {
	for _, source := range sources {
		if source == nil {
			if err := n.store.DiscardDownload(); err != nil {
				return fmt.Errorf("discard a snapshot: %w", err)
			}
			continue
		}
		fetched, err := n.downloadSnapshot(ctx, laneKey{source.GetId(), source.GetAddress()})
		if err != nil && ctx.Err() == nil {
			n.downloadWarnings.Do(func() {
				slog.Warn("a snapshot download was interrupted; it resumes at the leader's next offer", "member_id", source.GetId(), "error", err)
			})
		}
		n.post(ctx, func() { n.core.MarkFetched(fetched) })
	}
	return nil
}

// downloadSnapshot continues the download from source that is on disk, or else starts one.
func (n *Node) downloadSnapshot(ctx context.Context, source laneKey) (*pb.AppliedState, error) {
	if n.checker.isDiverged.Load() {
		return nil, ErrDiverged
	}
	progress, err := n.store.ReadProgress()
	if err != nil || progress.GetSourceId() != source.id {
		if err := n.store.DiscardDownload(); err != nil {
			return nil, err
		}
		response, err := n.transport.post(ctx, source, snapshotOpenPath, nil)
		if err != nil {
			return nil, err
		}
		defer response.Close()
		if progress, err = readProgress(response); err != nil {
			return nil, err
		}
	}
	for !store.IsComplete(progress) {
		if err := n.downloadTable(ctx, source, progress); errors.Is(err, errNotFound) {
			return nil, errors.Join(err, n.store.DiscardDownload())
		} else if err != nil {
			return nil, err
		}
		if snapshotTables.Inc(); progress.GetTableCount()%32 == 1 {
			slog.Info("downloading a snapshot", "member_id", source.id, "index", progress.GetApplied().GetPosition().GetIndex(), "table_count", progress.GetTableCount())
		}
	}
	return progress.GetApplied(), nil
}

func (n *Node) downloadTable(ctx context.Context, source laneKey, progress *pb.SnapshotProgress) error {
	body, err := proto.Marshal(progress)
	if err != nil {
		return err
	}
	response, err := n.transport.post(ctx, source, snapshotTablePath, body)
	if err != nil {
		return err
	}
	defer response.Close()
	return n.store.ImportTable(progress, response, func() ([]byte, error) { return hex.DecodeString(response.Trailer.Get(trailerNextKey)) })
}
