package linkpacer

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/cluster/packclient"
)

// simulatedLink is a FIFO queue without a bound, in virtual time.
type simulatedLink struct {
	bytesPerSecond float64
	// addedDelay follows the queue. The kernel's lowest round trip is from before it.
	addedDelay time.Duration

	mutex     sync.Mutex
	drainTime time.Time
	sentBytes int
	maxDelay  time.Duration
}

// enqueue returns when the bytes will have arrived.
func (l *simulatedLink) enqueue(byteCount int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := max(time.Until(l.drainTime), 0) + time.Duration(float64(byteCount)/l.bytesPerSecond*float64(time.Second))
	l.drainTime, l.sentBytes, l.maxDelay = time.Now().Add(delay), l.sentBytes+byteCount, max(l.maxDelay, delay)
	return l.drainTime.Add(l.addedDelay)
}

// sendHeartbeats feeds a monitored stream until ctx ends. A dead peer acknowledges nothing.
func (l *simulatedLink) sendHeartbeats(ctx context.Context, pacer *Pacer, isDead bool) {
	var mutex sync.Mutex
	var arrivalTimes []time.Time
	var sendTime time.Time
	pacer.streams.addStream(&stream{readInfo: func() (*unix.TCPInfo, error) {
		mutex.Lock()
		defer mutex.Unlock()
		info := &unix.TCPInfo{Bytes_sent: uint64(len(arrivalTimes)), Last_data_sent: uint32(time.Since(sendTime).Milliseconds())}
		info.Rtt = uint32(l.addedDelay.Microseconds())
		for _, arrivalTime := range arrivalTimes {
			if isDead || time.Now().Before(arrivalTime) {
				info.Unacked++
			} else {
				info.Bytes_acked, info.Last_ack_recv = info.Bytes_acked+1, uint32(time.Since(arrivalTime).Milliseconds())
			}
		}
		return info, nil
	}})
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		mutex.Lock()
		arrivalTimes, sendTime = append(arrivalTimes, l.enqueue(100)), time.Now()
		mutex.Unlock()
	}
}

func TestSaturatedLinkKeepsAShortQueue(t *testing.T) {
	const duration = 10 * time.Second
	for name, bytesPerSecond := range map[string]float64{"200 Mbit/s": 25e6, "1 Gbit/s": 125e6, "5 Gbit/s": 625e6} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), duration)
				defer cancel()
				pacer, link := New(), &simulatedLink{bytesPerSecond: bytesPerSecond}
				var group sync.WaitGroup
				group.Go(func() { assert.NoError(t, pacer.Run(ctx)) })
				for _, isDead := range []bool{false, true, true} {
					group.Go(func() { link.sendHeartbeats(ctx, pacer, isDead) })
				}
				for range 16 {
					group.Go(func() {
						for body := (transfer{ctx: ctx, pacer: pacer, direction: &pacer.egress}); body.waitForPiece(pieceBytes) == nil; {
							link.enqueue(pieceBytes)
						}
					})
				}
				group.Wait()
				utilization := float64(link.sentBytes) / bytesPerSecond / duration.Seconds()
				t.Logf("longest queue %s, utilization %.2f", link.maxDelay, utilization)
				require.Less(t, link.maxDelay, 300*time.Millisecond, "the election timeout is 400 ms")
				require.Greater(t, utilization, 0.8)
			})
		})
	}
}

func TestDelayThatAPauseDoesNotShortenStopsNoTransfer(t *testing.T) {
	for name, isDead := range map[string]bool{"longer route": false, "dead leader": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				pacer, link := New(), &simulatedLink{bytesPerSecond: 625e6, addedDelay: 100 * time.Millisecond}
				var group sync.WaitGroup
				group.Go(func() { assert.NoError(t, pacer.Run(ctx)) })
				group.Go(func() { link.sendHeartbeats(ctx, pacer, isDead) })
				body := transfer{ctx: ctx, pacer: pacer, direction: &pacer.egress}
				for body.byteCount < 64<<20 && assert.NoError(t, body.waitForPiece(pieceBytes)) {
					link.enqueue(pieceBytes)
				}
				group.Wait()
			})
		})
	}
}

// linkWriter sends a response over a simulatedLink.
type linkWriter struct {
	http.ResponseWriter
	link      *simulatedLink
	sentBytes *atomic.Int64
}

func (w linkWriter) Write(data []byte) (int, error) {
	w.link.enqueue(len(data))
	w.sentBytes.Add(int64(len(data)))
	return len(data), nil
}

func TestSmallResponsesOfEveryClassArePaced(t *testing.T) {
	const duration, responseBytes, readerCount = 10 * time.Second, 60 << 10, 32
	newRequest := func(path string, isWaiting bool) *http.Request {
		request := httptest.NewRequest(http.MethodGet, path, nil)
		if isWaiting {
			request.Header.Set(packclient.WaitingReadHeader, "1")
		}
		return request
	}
	call, waiting, bulk := newRequest("/call", false), newRequest(packclient.ShardPathPrefix, true), newRequest(packclient.ShardPathPrefix, false)
	// measureShares returns each request's share of the bytes sent. Its readers repeat it as fast as the pacer allows, within a limit far above the link's.
	measureShares := func(t *testing.T, requests ...*http.Request) (shares []float64) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			pacer, link, response := New(), &simulatedLink{bytesPerSecond: 25e6}, make([]byte, responseBytes)
			var group sync.WaitGroup
			group.Go(func() { assert.NoError(t, pacer.Run(ctx)) })
			group.Go(func() { link.sendHeartbeats(ctx, pacer, false) })
			synctest.Wait()
			handler := pacer.WrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(response) }))
			sentBytes := make([]atomic.Int64, len(requests))
			for index := range readerCount * len(requests) {
				group.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
						handler.ServeHTTP(linkWriter{nil, link, &sentBytes[index/readerCount]}, requests[index/readerCount].WithContext(ctx))
					}
				})
			}
			group.Wait()
			t.Logf("longest queue %s, %d bytes", link.maxDelay, link.sentBytes)
			require.Less(t, link.maxDelay, 300*time.Millisecond, "the election timeout is 400 ms")
			for index := range sentBytes {
				shares = append(shares, float64(sentBytes[index].Load())/float64(link.sentBytes))
			}
		})
		return shares
	}
	measureShares(t, call)
	measureShares(t, bulk)
	shares := measureShares(t, waiting, bulk)
	require.Greater(t, shares[0], 0.7)
	require.Greater(t, shares[1], 0.1)
}

func TestOptionalBytesAreRefusedOnASaturatedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := New()
		require.True(t, pacer.TryReserveEgress(2*initialRate), "loopback is not paced")
		pacer.streams.hasStreams.Store(true)
		require.True(t, pacer.TryReserveEgress(initialRate))
		require.False(t, pacer.TryReserveEgress(freeEgressBytes+1))
		require.True(t, pacer.TryReserveEgress(freeEgressBytes))
		time.Sleep(time.Second)
		pacer.isPaused.Store(true)
		require.False(t, pacer.TryReserveEgress(freeEgressBytes+1))
		pacer.isPaused.Store(false)
		require.True(t, pacer.TryReserveEgress(freeEgressBytes+1))
	})
}

func TestPauseHoldsOnlyLargeBodies(t *testing.T) {
	pacer := New()
	pacer.streams.hasStreams.Store(true)
	server := httptest.NewTLSServer(pacer.WrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		_, _ = writer.Write(body)
	})))
	defer server.Close()
	echoBody := func(size int, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		sent := bytes.Repeat([]byte("odd"), size/3)
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, server.URL, bytes.NewReader(sent))
		require.NoError(t, err)
		response, err := pacer.WrapClient(server.Client()).Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		received, err := io.ReadAll(response.Body)
		require.Equal(t, sent, received)
		return err
	}
	pacer.isPaused.Store(true)
	require.NoError(t, echoBody(pieceBytes, time.Minute))
	require.ErrorIs(t, echoBody(3*pieceBytes, 200*time.Millisecond), context.DeadlineExceeded)
	pacer.isPaused.Store(false)
	require.NoError(t, echoBody(3*pieceBytes, time.Minute))
}

func TestKernelReportsAcknowledgedBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	var monitor streamMonitor
	monitor.addConnection(connection)
	require.False(t, monitor.hasStreams.Load(), "loopback has no link to protect")

	raw, err := connection.SyscallConn()
	require.NoError(t, err)
	monitor.addStream(newTCPStream(raw))
	_, err = connection.Write(make([]byte, 100))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return !monitor.checkCongestion(time.Now()) && monitor.streams[0].acknowledgedBytes >= 100
	}, time.Minute, time.Millisecond)

	require.NoError(t, connection.Close())
	monitor.addStream(&stream{})
	require.Len(t, monitor.streams, 1, "a closed connection is forgotten")
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// The first read of an announced body is what lets its client send it.
func TestAnnouncedBodiesStartAtThePacedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploadCount = 100
		pacer := New()
		pacer.streams.hasStreams.Store(true)
		pacer.isPaused.Store(true)
		handler := pacer.WrapHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.ReadAll(request.Body) }))
		var startedCount atomic.Int64
		var uploads sync.WaitGroup
		for range uploadCount {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", readerFunc(func([]byte) (int, error) {
				startedCount.Add(1)
				return 0, io.EOF
			}))
			request.ContentLength, request.Header["Expect"] = maxPrepaidBytes, []string{"100-continue"}
			uploads.Go(func() { handler.ServeHTTP(httptest.NewRecorder(), request) })
		}
		time.Sleep(time.Second)
		assert.Zero(t, startedCount.Load())
		pacer.isPaused.Store(false)
		time.Sleep(time.Second / 4)
		assert.InDelta(t, initialRate/4/maxPrepaidBytes, startedCount.Load(), 3)
		uploads.Wait()
		require.EqualValues(t, uploadCount, startedCount.Load())
	})
}
