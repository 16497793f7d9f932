package gateway_test

import (
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/test/testcluster"
)

// A collector is an OTLP/HTTP server that retains the spans of each service.
type collector struct {
	t     *testing.T
	mutex sync.Mutex
	spans map[string][]*tracepb.Span
}

func (c *collector) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	data, err := io.ReadAll(request.Body)
	traces := &tracepb.TracesData{}
	if err != nil || !assert.NoError(c.t, proto.Unmarshal(data, traces)) || !assert.Equal(c.t, "/v1/traces", request.URL.Path) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, process := range traces.GetResourceSpans() {
		for _, attribute := range process.GetResource().GetAttributes() {
			if service := attribute.GetValue().GetStringValue(); attribute.GetKey() == "service.name" {
				c.spans[service] = append(c.spans[service], process.GetScopeSpans()[0].GetSpans()...)
			}
		}
	}
}

func (c *collector) waitForSpan(service, name string, parentID []byte) (span *tracepb.Span) {
	testcluster.WaitUntil(c.t, service+" has exported "+name, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		index := slices.IndexFunc(c.spans[service], func(span *tracepb.Span) bool {
			return span.GetName() == name && slices.Equal(span.GetParentSpanId(), parentID)
		})
		if index >= 0 {
			span = c.spans[service][index]
		}
		return index >= 0
	})
	return span
}

func TestTraceContinuesThroughEachRole(t *testing.T) {
	testcluster.RequireIntegration(t) // A process has one exporter.
	t.Parallel()
	const traceID, parentID = "0123456789abcdef0123456789abcdef", "0123456789abcdef"
	spans := &collector{t: t, spans: map[string][]*tracepb.Span{}}
	server := httptest.NewServer(spans)
	t.Cleanup(server.Close)
	flags := []string{"--otlp-endpoint", server.URL}
	c := testcluster.Init(t, testcluster.Config{
		StorageCount: 1, ExecutorCount: 1, GatewayCount: 1, Backend: testcluster.Copy, ExecutorFlags: flags, GatewayFlags: flags,
	})
	c.Storage[0].Environment = append(c.Storage[0].Environment, "OTEL_EXPORTER_OTLP_ENDPOINT="+server.URL)
	for _, node := range c.ListNodes() {
		node.Environment = append(node.Environment, "OTEL_BSP_SCHEDULE_DELAY=10")
	}
	c.StartAll()
	c.Create("acme/untraced", "")

	gateway := c.Gateways[0]
	variables := []string{"TRACEPARENT=00-" + traceID + "-" + parentID + "-01", "SNAPWS_CA_FILE=" + gateway.CAFile, "SNAPWS_TOKEN=" + issueToken(c, allRights...)}
	for service, arguments := range map[string][]string{
		"snapws-gateway": {"create", "acme/a", "--endpoint", gateway.URL}, "snapws-executor": {"create", "acme/b", "--socket", c.Executors[0].Socket},
	} {
		_, exitCode := runCLI(t, c, variables, arguments...)
		require.Zero(t, exitCode)
		call := spans.waitForSpan(service, "snapws.v1.ExecutorService/Create", getResult(hex.DecodeString(parentID))(t))
		assert.Contains(t, call.String(), arguments[1])
		spans.waitForSpan("snapws-storage", "snapws.v1.StorageService/Propose", call.GetSpanId())
	}
	assert.Contains(t, string(getResult(os.ReadFile(gateway.LogFile))(t)), "trace_id="+traceID)
	spans.mutex.Lock()
	defer spans.mutex.Unlock()
	for _, exported := range spans.spans {
		for _, span := range exported {
			assert.Equal(t, traceID, hex.EncodeToString(span.GetTraceId()), "a node started a trace for %s", span.GetName())
		}
	}
}
