package packclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// ShardPathPrefix starts the URL path of every shard.
	ShardPathPrefix = "/packs/"

	// MaxSmallUploadSize separates the shard files of ordinary commits from those of imports.
	MaxSmallUploadSize = 4 << 20

	// maxUnannouncedBytes is about TCP's initial window. A larger upload waits for the node's consent, which takes a round trip.
	maxUnannouncedBytes = 16 << 10

	// The stall timeouts end a transfer that moves no bytes. An upload's includes the holder's fsync.
	readStallTimeout   = 10 * time.Second
	uploadStallTimeout = 30 * time.Second

	maxMessageSize = 64 << 10
)

var errStalled = errors.New("transfer stalled")

// watchProgress returns a context that ends once reportProgress has not been called for timeout.
func watchProgress(parent context.Context, timeout time.Duration) (ctx context.Context, reportProgress, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(errStalled) })
	return ctx, func() { timer.Reset(timeout) }, func() {
		timer.Stop()
		cancel(nil)
	}
}

// PutShard stores one shard durably on member and returns the receipt. It makes one attempt.
func (c *Client) PutShard(ctx context.Context, member *pb.Member, header pack.ShardHeader, data []byte) (*pb.PutShardResponse, error) {
	return c.putShard(ctx, member, header, data, func() {})
}

func isLargeUpload(header pack.ShardHeader) bool { return header.GetFileSize() > MaxSmallUploadSize }

// putShard calls onProgress whenever the connection accepts more of the body.
func (c *Client) putShard(ctx context.Context, member *pb.Member, header pack.ShardHeader, data []byte, onProgress func()) (*pb.PutShardResponse, error) {
	ctx, reportProgress, stop := watchProgress(ctx, uploadStallTimeout)
	defer stop()
	body := &revocableReader{source: header.NewFileReader(data), beforeRead: func(byteCount int) error {
		reportProgress()
		onProgress()
		return waitForPacer(ctx, byteCount)
	}}
	defer body.revoke()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, getShardURL(member, header.ID), body)
	if err != nil {
		return nil, err
	}
	request.ContentLength = header.GetFileSize()
	if request.ContentLength > maxUnannouncedBytes {
		request.Header.Set("Expect", "100-continue") // The node then decides when the body crosses its link, and a refusal costs the link nothing.
	}
	if ctx.Value(listedKey{}) != nil {
		request.Header.Set(ListedHeader, "1")
	}
	if ctx.Value(reserveKey{}) != nil {
		request.Header.Set(ReserveHeader, "1")
	}
	inventory, isCompaction := ctx.Value(inventoryKey{}).(inventoryValue)
	if isCompaction {
		request.Header.Set(InventoryHeader, inventory.header)
	}
	response, err := c.requestReceipt(member, header, request)
	if isCompaction && apierror.HasCode(err, apierror.BaseExpired) {
		inventory.cancel(err)
	}
	return response, err
}

func (c *Client) requestReceipt(member *pb.Member, header pack.ShardHeader, request *http.Request) (*pb.PutShardResponse, error) {
	if owner, ok := request.Context().Value(ownerKey{}).(string); ok {
		request.Header.Set(OwnerHeader, owner)
	}
	response := &pb.PutShardResponse{}
	if err := c.sendRequest(member, request, func(received *http.Response) error { return readMessage(received.Body, response) }); err != nil {
		return nil, err
	}
	if receipt := response.GetReceipt(); receipt.GetNodeId() != member.GetId() || receipt.GetIndex() != header.ID.Index {
		return nil, apierror.New(apierror.Unavailable, "node %s with ID %d returned the receipt {%v}", member.GetName(), member.GetId(), receipt)
	}
	c.reportedMembership.Store(response.GetMembership())
	return response, nil
}

// revocableReader lets the owner of source reuse its memory: net/http can read a request body after Do returns.
type revocableReader struct {
	mutex      sync.Mutex
	source     io.Reader
	beforeRead func(byteCount int) error
}

func (r *revocableReader) Read(buffer []byte) (int, error) {
	if err := r.beforeRead(len(buffer)); err != nil {
		return 0, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.source == nil {
		return 0, io.EOF
	}
	return r.source.Read(buffer)
}

func (r *revocableReader) revoke() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.source = nil
}

// getShardRange fills destination from offset in a shard's data. It makes one attempt.
func (c *Client) getShardRange(ctx context.Context, member *pb.Member, shardID pack.ShardID, offset int, destination []byte) error {
	ctx, reportProgress, stop := watchProgress(ctx, readStallTimeout)
	defer stop()
	url := fmt.Sprintf("%s?offset=%d&length=%d", getShardURL(member, shardID), offset, len(destination))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	startTime := time.Now()
	return c.sendRequest(member, request, func(response *http.Response) error {
		for len(destination) > 0 {
			count, err := io.ReadFull(response.Body, destination[:min(len(destination), 64<<10)])
			storageFetchBytes.Add(float64(count))
			if err != nil {
				return fmt.Errorf("read shard %s: %w", shardID, err)
			}
			destination = destination[count:]
			reportProgress()
			c.health.RecordReceived(member, count)
		}
		c.load.recordReadLatency(time.Since(startTime))
		return nil
	})
}

func getShardURL(member *pb.Member, shardID pack.ShardID) string {
	return "https://" + member.GetAddress() + ShardPathPrefix + shardID.String()
}

func (c *Client) sendRequest(member *pb.Member, request *http.Request, readBody func(*http.Response) error) error {
	client := c.httpClient
	if isWaitingRead(request.Context()) {
		client = c.WaitingReadClient
		request.Header.Set(WaitingReadHeader, "1")
	}
	response, err := client.Do(request)
	if err != nil {
		return ConvertError(member, err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return ConvertError(member, readBody(response))
	}
	refusal := &pb.Error{}
	if err := readMessage(response.Body, refusal); err != nil || refusal.GetCode() == "" {
		return ConvertError(member, fmt.Errorf("unexpected HTTP status %q", response.Status))
	}
	return fmt.Errorf("node %s: %w", member.GetName(), apierror.FromProto(refusal))
}

func readMessage(body io.Reader, message proto.Message) error {
	data, err := io.ReadAll(io.LimitReader(body, maxMessageSize))
	if err != nil {
		return err
	}
	return proto.Unmarshal(data, message)
}
