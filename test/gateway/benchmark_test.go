package gateway_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// A route is a way to one workspace. Its head is the base of the next put.
type route struct {
	name      string
	client    *client.Client
	variables []string
	head      client.PutOptions
	durations []time.Duration
}

func (r *route) getWorkspace() string { return "acme/" + r.name }

// linkBytesPerSecond is 1 Gbit/s.
const linkBytesPerSecond = 125e6

// pacedReader gives its content at linkBytesPerSecond. Like a link, it does not make up for a pause of its reader.
type pacedReader struct {
	source   io.Reader
	idleTime time.Time
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	const bufferDuration = 20 * time.Millisecond
	count, err := r.source.Read(buffer)
	if earliest := time.Now().Add(-bufferDuration); r.idleTime.Before(earliest) {
		r.idleTime = earliest
	}
	r.idleTime = r.idleTime.Add(time.Duration(float64(count) / linkBytesPerSecond * float64(time.Second)))
	time.Sleep(time.Until(r.idleTime))
	return count, err
}

func (r *route) putFile(b *testing.B, content []byte) { r.putStream(b, bytes.NewReader(content)) }

func (r *route) putStream(b *testing.B, content io.Reader) {
	result, err := r.client.Put(b.Context(), r.getWorkspace(), "file", content, r.head)
	require.NoError(b, err)
	r.head = client.PutOptions{BaseGeneration: result.Generation, GenerationID: result.GenerationID}
}

// compareRoutes alternates between the socket and the gateway, so that both meet the same load of the machine. It reports their medians.
func compareRoutes(b *testing.B, routes []*route, byteCount int, run func(r *route, content []byte)) {
	content := make([]byte, byteCount)
	for _, r := range routes {
		r.durations = nil
	}
	for order := slices.Clone(routes); b.Loop(); slices.Reverse(order) {
		for _, r := range order {
			_, _ = rand.Read(content) // It never fails.
			start := time.Now()
			run(r, content)
			r.durations = append(r.durations, time.Since(start))
		}
	}
	var medians []float64
	for _, r := range routes {
		slices.Sort(r.durations)
		medians = append(medians, r.durations[len(r.durations)/2].Seconds()*1000)
		b.ReportMetric(medians[len(medians)-1], r.name+"-ms")
	}
	b.ReportMetric(medians[1]/medians[0], "ratio")
	b.ReportMetric(0, "ns/op")
}

func BenchmarkFileCalls(b *testing.B) {
	const smallBytes, largeBytes = 1 << 10, 256 << 20
	c := testcluster.Start(b, testcluster.Config{
		ExecutorCount: 1, GatewayCount: 1, Backend: testcluster.Copy, StorageFlags: []string{"--retention=1s"},
	})
	gateway, token := c.Gateways[0], issueToken(c, allRights...)
	routes := []*route{
		{name: "socket", client: c.Executors[0].Client, variables: []string{"SNAPWS_SOCKET=" + c.Executors[0].Socket}},
		{name: "gateway", client: gateway.NewClient(token), variables: []string{
			"SNAPWS_ENDPOINT=" + gateway.URL, "SNAPWS_CA_FILE=" + gateway.CAFile, "SNAPWS_TOKEN=" + token,
		}},
	}
	for _, r := range routes {
		created, err := r.client.Create(b.Context(), r.getWorkspace(), client.CreateOptions{})
		require.NoError(b, err)
		r.head = client.PutOptions{BaseGeneration: created.Generation, GenerationID: created.GenerationID}
	}
	measureWrites := func(b *testing.B, byteCount int) {
		compareRoutes(b, routes, byteCount, func(r *route, content []byte) { r.putFile(b, content) })
	}
	measureReads := func(b *testing.B, byteCount int, read func(*route) error) {
		content := make([]byte, byteCount)
		for _, r := range routes {
			_, _ = rand.Read(content) // It never fails.
			r.putFile(b, content)
		}
		compareRoutes(b, routes, 0, func(r *route, _ []byte) { require.NoError(b, read(r)) })
	}
	readWithClient := func(r *route) error {
		return getError(r.client.ReadFile(b.Context(), r.getWorkspace(), "file", io.Discard, client.ReadOptions{}))
	}
	readWithCommand := func(r *route) error {
		command := exec.CommandContext(b.Context(), c.Binary, "cat", r.getWorkspace(), "file")
		command.Env = r.variables
		return command.Run()
	}
	b.Run("small/put", func(b *testing.B) { measureWrites(b, smallBytes) })
	b.Run("small/cat", func(b *testing.B) { measureReads(b, smallBytes, readWithClient) })
	b.Run("small/command", func(b *testing.B) { measureReads(b, smallBytes, readWithCommand) })
	b.Run("large/put", func(b *testing.B) { measureWrites(b, largeBytes) })
	b.Run("large/paced-put", func(b *testing.B) {
		compareRoutes(b, routes, largeBytes, func(r *route, content []byte) { r.putStream(b, &pacedReader{source: bytes.NewReader(content)}) })
		b.ReportMetric(largeBytes/linkBytesPerSecond*1000, "link-ms")
	})
	b.Run("large/cat", func(b *testing.B) { measureReads(b, largeBytes, readWithClient) })
}
