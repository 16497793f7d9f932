package gateway_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const (
	counterWorkspace        = "acme/counters"
	counterCount            = 4
	writerCount             = 8
	killCount               = 10
	minCommitsBetweenKills  = 15
	largeCounterPaddingSize = 300 << 10
)

// A proxy sends each request to the next gateway, repeats none, and responds with 502 after a failure.
type proxy struct {
	*httptest.Server
	// heldReplies takes the gateway of a put's reply. That reply is then dropped, as if the gateway had died just before it.
	heldReplies chan *testcluster.Node
}

func startProxy(t *testing.T, gateways []*testcluster.Node) *proxy {
	p, roots := &proxy{heldReplies: make(chan *testcluster.Node)}, x509.NewCertPool()
	roots.AppendCertsFromPEM(getResult(os.ReadFile(gateways[0].CAFile))(t))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	var requestCount atomic.Int64
	p.Server = httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		gateway := gateways[requestCount.Add(1)%int64(len(gateways))]
		(&httputil.ReverseProxy{
			Transport: transport, FlushInterval: -1,
			Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "https", gateway.Address },
			ModifyResponse: func(*http.Response) error {
				if path.Base(request.URL.Path) == "Put" {
					select {
					case p.heldReplies <- gateway:
						return errors.New("the reply is dropped")
					default:
					}
				}
				return nil
			},
			ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) },
		}).ServeHTTP(writer, request)
	}))
	t.Cleanup(p.Close)
	t.Cleanup(transport.CloseIdleConnections)
	return p
}

// counterLoad increments counters by conditional puts, and records what each caller was told.
type counterLoad struct {
	t      *testing.T
	caller *client.Client

	mutex sync.Mutex
	// generations has the generation of each request that was acknowledged. No other request may have been applied.
	generations                   map[string]uint64
	increments                    [counterCount]int
	newestGeneration              uint64
	unknownCount, replayedCount   int
	conflictCount, unappliedCount int
}

func (l *counterLoad) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
}

func (l *counterLoad) getCommitCount() (count int) {
	l.update(func() { count = len(l.generations) })
	return count
}

func parseCounter(t *testing.T, content string) int {
	value, err := strconv.Atoi(strings.TrimSpace(content))
	assert.NoError(t, err)
	return value
}

func (l *counterLoad) incrementCounter(ctx context.Context, index int, requestID string, padding string) {
	var minGeneration uint64
	var content strings.Builder
	l.update(func() { minGeneration = l.newestGeneration })
	base, err := l.caller.ReadFile(ctx, counterWorkspace, strconv.Itoa(index), &content, client.ReadOptions{})
	if err != nil {
		assert.ErrorIs(l.t, err, client.ErrUnavailable)
		return
	}
	assert.GreaterOrEqual(l.t, base.Generation, minGeneration, "a read missed an acknowledged commit")
	next := strconv.Itoa(parseCounter(l.t, content.String())+1) + padding
	options := client.PutOptions{BaseGeneration: base.Generation, GenerationID: base.GenerationID, RequestID: requestID}
	result, err := l.caller.Put(ctx, counterWorkspace, strconv.Itoa(index), strings.NewReader(next), options)
	if errors.Is(err, client.ErrOutcomeUnknown) {
		l.update(func() { l.unknownCount++ })
		for ctx.Err() == nil && (errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrUnavailable)) {
			result, err = l.caller.Put(ctx, counterWorkspace, strconv.Itoa(index), strings.NewReader(next), options)
		}
	}
	l.update(func() {
		switch {
		case errors.Is(err, client.ErrConflict):
			l.conflictCount++
		case errors.Is(err, client.ErrUnavailable):
			l.unappliedCount++
		case assert.NoError(l.t, err):
			l.generations[requestID], l.newestGeneration = result.Generation, max(l.newestGeneration, result.Generation)
			if l.increments[index]++; result.Replayed {
				l.replayedCount++
			}
		}
	})
}

// followGenerations resumes its watch after each failure until ctx ends, and checks that no generation is skipped or repeated.
func (l *counterLoad) followGenerations(ctx context.Context, lastGeneration *atomic.Uint64) {
	for options := (client.WatchOptions{After: new(uint64(0))}); ctx.Err() == nil; {
		for event, err := range l.caller.Watch(ctx, counterWorkspace, options) {
			if err != nil {
				assert.ErrorIs(l.t, err, client.ErrUnavailable)
				break
			}
			assert.Equal(l.t, lastGeneration.Add(1), event.Generation)
			options.After, options.GenerationID = &event.Generation, event.GenerationID
		}
	}
}

func TestKilledGatewaysBehindAProxyApplyEachRequestOnce(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{ExecutorCount: 1, GatewayCount: 2, Backend: testcluster.Copy})
	p, caFile, operator := startProxy(t, c.Gateways), c.NewPath(), c.Executors[0].Client
	require.NoError(t, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: p.Certificate().Raw}), 0o644))
	caller := getResult(client.NewWithOptions(client.Options{Endpoint: p.URL, CAFile: caFile, Token: issueToken(c, allRights...)}))(t)
	defer caller.Close()
	c.Create(counterWorkspace, "")
	for index := range counterCount {
		putAtHead(t, caller, counterWorkspace, strconv.Itoa(index), "0")
	}

	load := &counterLoad{t: t, caller: caller, generations: map[string]uint64{}}
	ctx, cancel := context.WithCancel(t.Context())
	var watcher, writers sync.WaitGroup
	defer watcher.Wait()
	defer writers.Wait()
	defer cancel()
	var isStopping atomic.Bool
	var watchedGeneration atomic.Uint64
	watcher.Go(func() { load.followGenerations(ctx, &watchedGeneration) })
	for number := range writerCount {
		writers.Go(func() {
			for random, count := rand.New(rand.NewPCG(1, uint64(number))), 0; !isStopping.Load() && ctx.Err() == nil; count++ {
				padding := strings.Repeat(" ", largeCounterPaddingSize*(number%2)) // Half of the uploads have several messages.
				load.incrementCounter(ctx, random.IntN(counterCount), fmt.Sprintf("%d-%d", number, count), padding)
			}
		})
	}
	for round := range killCount {
		minCount := load.getCommitCount() + minCommitsBetweenKills
		testcluster.WaitUntil(t, "the load has advanced", func() bool { return load.getCommitCount() >= minCount })
		victims := c.Gateways
		if round%3 != 0 {
			select {
			case gateway := <-p.heldReplies:
				victims = []*testcluster.Node{gateway}
			case <-time.After(testcluster.WaitTimeout):
				require.FailNow(t, "no put has a reply")
			}
		}
		for _, gateway := range victims {
			gateway.Kill()
		}
		c.StartAll()
	}
	isStopping.Store(true)
	writers.Wait()

	applied := map[string]uint64{}
	for _, generation := range getResult(operator.ReadLog(ctx, counterWorkspace, client.LogOptions{}))(t) {
		if generation.RequestID != "" {
			require.NotContains(t, applied, generation.RequestID, "a request was applied twice")
			applied[generation.RequestID] = generation.Generation
		}
	}
	assert.Equal(t, load.generations, applied)
	for index, expected := range load.increments {
		assert.Equal(t, expected, parseCounter(t, readFile(t, operator, counterWorkspace, strconv.Itoa(index))), "an update was lost")
	}
	assert.Positive(t, load.unknownCount)
	testcluster.WaitUntil(t, "the watch has every generation", func() bool { return watchedGeneration.Load() == load.newestGeneration })
	testcluster.WaitUntil(t, "the pins of the killed gateways are released", func() bool { return len(getResult(operator.ListOpenMounts(ctx))(t)) == 0 })
	assert.Empty(t, getResult(operator.Verify(ctx, counterWorkspace))(t))
	t.Logf("%d commits, %d conflicts, %d unapplied, %d unknown outcomes, %d replayed", len(applied), load.conflictCount, load.unappliedCount,
		load.unknownCount, load.replayedCount)
}
