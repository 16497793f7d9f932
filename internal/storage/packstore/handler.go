package packstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// stallTimeout frees the slot of a client that stops sending or receiving.
const stallTimeout = 10 * time.Second

// ServicePath is the URL path prefix of PackService.
const ServicePath = "/" + pbconnect.PackServiceName + "/"

// Handler serves packclient.ShardPathPrefix and ServicePath.
func (s *Store) Handler() http.Handler {
	_, rpcHandler := pbconnect.NewPackServiceHandler(service{s}, apierror.WithInterceptor(),
		connect.WithReadMaxBytes(2*packclient.MaxResolveCount*chunk.HashSize), connect.WithCompressMinBytes(math.MaxInt))
	mux := http.NewServeMux()
	mux.Handle(pbconnect.PackServiceResolveChunksProcedure, rpcHandler)
	mux.Handle(ServicePath, transport.RequireRole(identity.Storage, rpcHandler))
	mux.HandleFunc("PUT "+packclient.ShardPathPrefix+"{shard}", s.handlePut)
	mux.HandleFunc("POST "+packclient.ShardPathPrefix+"{shard}", s.handleConfirm)
	mux.HandleFunc("GET "+packclient.ShardPathPrefix+"{shard}", s.handleGet)
	return mux
}

func (s *Store) handlePut(writer http.ResponseWriter, request *http.Request) {
	body := &timedReader{controller: http.NewResponseController(writer), source: request.Body}
	receipt, err := s.receiveShard(request, body)
	if apierror.HasCode(err, apierror.NoSpace) || apierror.HasCode(err, apierror.BaseExpired) {
		// A client that is still sending can see a reset connection instead of the response, and would retry.
		_, _ = io.CopyN(io.Discard, body, 2*pack.MaxSize)
	}
	s.writeReceipt(writer, receipt, err)
}

func (s *Store) handleConfirm(writer http.ResponseWriter, request *http.Request) {
	receipt, err := s.confirmShard(request, &timedReader{controller: http.NewResponseController(writer), source: request.Body})
	s.writeReceipt(writer, receipt, err)
}

func (s *Store) writeReceipt(writer http.ResponseWriter, receipt *pb.Shard, err error) {
	if err != nil {
		writeError(writer, err)
		return
	}
	writeMessage(writer, http.StatusOK, &pb.PutShardResponse{Receipt: receipt, Membership: s.config.Replica.GetMembership()})
}

// confirmShard returns a receipt of this boot for the stored shard whose header is in body.
func (s *Store) confirmShard(request *http.Request, body io.Reader) (*pb.Shard, error) {
	shardID, idErr := pack.ParseShardID(request.PathValue("shard"))
	header, headerErr := pack.ReadShardHeader(body, shardID)
	if err := cmp.Or(idErr, headerErr); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%w", err)
	}
	bootID, err := s.checkWritable()
	if err != nil {
		return nil, err
	}
	clock := s.config.Replica.GetClock()
	if err := s.shards.renewReceipt(header, clock); err != nil {
		return nil, err
	}
	s.shards.setOwner(shardID, request.Header.Get(packclient.OwnerHeader))
	return &pb.Shard{NodeId: s.config.NodeID, Index: shardID.Index, BootId: bootID, StoredClock: clock}, nil
}

func (s *Store) receiveShard(request *http.Request, body io.Reader) (*pb.Shard, error) {
	shardID, err := pack.ParseShardID(request.PathValue("shard"))
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%w", err)
	}
	bootID, err := s.checkWritable()
	if err != nil {
		return nil, err
	}
	class, timeout := s.admission.largeUploads, admissionTimeout
	if request.ContentLength <= packclient.MaxSmallUploadSize {
		class = s.admission.smallUploads
	}
	if request.Header.Get("Expect") != "" {
		timeout = queuedUploadTimeout
	}
	release, err := class.acquireSlot(request.Context(), timeout)
	if err != nil {
		return nil, err
	}
	defer release()
	header, err := pack.ReadShardHeader(body, shardID)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%w", err)
	}
	if request.ContentLength != header.GetFileSize() {
		return nil, apierror.New(apierror.InvalidArgument, "shard %s has Content-Length %d, expected %d", shardID, request.ContentLength, header.GetFileSize())
	}
	usesReserve, check := request.Header.Get(packclient.ReserveHeader) != "", s.checkReplaceable
	if transport.GetPeer(request.Context()).Role != identity.Storage {
		usesReserve, check = false, func(header pack.ShardHeader, file io.ReaderAt) error {
			return s.checkExecutorUpload(request.Context(), header, file)
		}
	} else if request.Header.Get(packclient.ListedHeader) != "" {
		// The first check keeps even the temporary file from a node that has finished an erasure.
		check = s.newListedCheck(request.Context())
		if err := check(header, nil); err != nil {
			return nil, err
		}
	} else if inventory := request.Header.Get(packclient.InventoryHeader); inventory != "" {
		if err := s.checkInventory(inventory); err != nil {
			return nil, err
		}
		check = func(header pack.ShardHeader, file io.ReaderAt) error {
			return cmp.Or(s.checkInventory(inventory), s.checkReplaceable(header, file))
		}
	}
	clock, err := s.shards.writeShard(header, body, usesReserve, check, s.config.Replica.GetClock)
	if err != nil {
		return nil, err
	}
	s.shards.setOwner(shardID, request.Header.Get(packclient.OwnerHeader))
	return &pb.Shard{NodeId: s.config.NodeID, Index: shardID.Index, BootId: bootID, StoredClock: clock}, nil
}

// checkWritable returns the boot ID for receipts, or why apply would not count one.
func (s *Store) checkWritable() (uint64, error) {
	bootID, member := s.config.Replica.GetBootID(), s.getOwnMember()
	switch {
	case s.shards.failure.Err() != nil:
		return 0, apierror.New(apierror.Unavailable, "the disk failed: %w", context.Cause(s.shards.failure))
	case bootID == 0:
		return 0, apierror.New(apierror.Unavailable, "the node has not caught up with the log")
	case member == nil || redundancy.IsLeaving(member) && !redundancy.CountsOneLeavingMember(s.config.Replica.GetMembership()):
		return 0, apierror.New(apierror.Unavailable, "the node is leaving the cluster")
	case s.peers.isClockBehind(s.config.Replica.GetClock()):
		return 0, apierror.New(apierror.Unavailable, "the node's log clock has not advanced for %s", maxClockStall)
	}
	return bootID, nil
}

func (s *Store) getOwnMember() *pb.Member {
	return redundancy.FindMember(s.config.Replica.GetMembership(), s.config.NodeID)
}

// handleGet works in any state of the node: shards are immutable, and checked as they are read.
func (s *Store) handleGet(writer http.ResponseWriter, request *http.Request) {
	body := &timedWriter{controller: http.NewResponseController(writer), destination: writer, counter: s.getSentCounter(request.Context())}
	switch err := s.sendRange(request, writer.Header(), body); {
	case err == nil:
	case body.hasWritten:
		panic(http.ErrAbortHandler) // The client sees a short body.
	default:
		writeError(writer, err)
	}
}

func (s *Store) sendRange(request *http.Request, responseHeader http.Header, body io.Writer) error {
	query := request.URL.Query()
	shardID, idErr := pack.ParseShardID(request.PathValue("shard"))
	offset, offsetErr := strconv.Atoi(query.Get("offset"))
	length, lengthErr := strconv.Atoi(query.Get("length"))
	if err := cmp.Or(idErr, offsetErr, lengthErr); err != nil {
		return apierror.New(apierror.InvalidArgument, "range request %q: %w", request.URL, err)
	}
	class := s.admission.executorReads
	if transport.GetPeer(request.Context()).Role == identity.Storage {
		class = s.admission.storageReads
	} else if request.Header.Get(packclient.WaitingReadHeader) != "" {
		class = s.admission.waitingReads
		defer prometheus.NewTimer(waitingReadSeconds).ObserveDuration()
	}
	release, err := class.admitRequest(request.Context())
	if err != nil {
		return cmp.Or(s.CheckDisk(), err) // A reader waits for a busy node, and replaces an unavailable one.
	}
	defer release()
	return s.shards.readShard(shardID, func(header pack.ShardHeader, file io.ReaderAt) error {
		if offset < 0 || length <= 0 || length > header.DataSize-offset {
			return apierror.New(apierror.InvalidArgument, "offset %d and length %d are outside shard %s of %d bytes", offset, length, shardID, header.DataSize)
		}
		responseHeader.Set("Content-Type", "application/octet-stream")
		if parts := query[packclient.ExtractParameter]; len(parts) > 0 {
			return sendFrameParts(header, file, offset, length, parts, responseHeader, body)
		}
		responseHeader.Set("Content-Length", strconv.Itoa(length))
		return header.CopyRange(body, file, offset, length)
	})
}

func (s *Store) getSentCounter(ctx context.Context) prometheus.Counter {
	peer, zone := transport.GetPeer(ctx), "other"
	if peer.Zone == s.getOwnMember().GetZone() {
		zone = "same"
	}
	return sentBytes.WithLabelValues(string(peer.Role), zone)
}

func writeError(writer http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	switch {
	case apierror.HasCode(err, apierror.NotFound):
		status = http.StatusNotFound
	case apierror.HasCode(err, apierror.InvalidArgument):
		status = http.StatusBadRequest
	case errors.Is(err, chunk.ErrCorrupt):
		status = http.StatusInternalServerError
	}
	writeMessage(writer, status, apierror.ToProto(err))
}

func writeMessage(writer http.ResponseWriter, status int, message proto.Message) {
	data, _ := proto.Marshal(message) // Both messages always encode.
	writer.Header().Set("Content-Type", "application/proto")
	writer.Header().Set("Content-Length", strconv.Itoa(len(data)))
	writer.WriteHeader(status)
	_, _ = writer.Write(data) // The client retries without a response.
}

// timedReader applies stallTimeout to each read of a request body.
type timedReader struct {
	controller *http.ResponseController
	source     io.Reader
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	if err := r.controller.SetReadDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return r.source.Read(buffer)
}

// timedWriter applies stallTimeout to each write of a response body, and counts the bytes.
type timedWriter struct {
	controller  *http.ResponseController
	destination io.Writer
	counter     prometheus.Counter
	hasWritten  bool
}

func (w *timedWriter) Write(data []byte) (int, error) {
	if err := w.controller.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	w.hasWritten = true
	count, err := w.destination.Write(data)
	w.counter.Add(float64(count))
	return count, err
}
