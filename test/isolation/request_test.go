//go:build integration

package isolation

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/testcluster"
)

const requestBytes = 16_000_000

// encodeField returns the wire form of value, nested in the fields with the given numbers, outermost first.
func encodeField(value string, numbers ...protowire.Number) string {
	if len(numbers) == 0 {
		return value
	}
	return string(protowire.AppendString(protowire.AppendTag(nil, numbers[0], protowire.BytesType), encodeField(value, numbers[1:]...)))
}

func fillRequest(element string) string { return strings.Repeat(element, requestBytes/len(element)) }

func requireBoundedAllocation(t *testing.T, node *testcluster.Node, name string, send func() (status int, reply string)) {
	const metric = "go_memstats_alloc_bytes_total"
	before := node.ReadMetric(metric)
	status, reply := send()
	allocatedBytes := node.ReadMetric(metric) - before
	t.Logf("%s, %s: %.0f MB, status %d, %.100q", node.Name, name, allocatedBytes/1e6, status, reply)
	limit := 10.0 * requestBytes
	if testcluster.IsRaceEnabled {
		limit *= 2 // With the race detector, append(s, make(...)...) allocates twice, so each growth of a buffer does.
	}
	assert.LessOrEqual(t, allocatedBytes, limit, name)
}

func TestOversizedRequestsAllocateAtMostTenTimesTheirSize(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	storage, executor := cluster.Storage[0], cluster.Executors[0]
	cluster.Create("notes", "")
	directory := encodeField(cluster.Mount(executor, "notes", client.MountOptions{}).Path, 1)
	const binary, json = "application/proto", "application/json"
	deepPath := strings.Repeat("a/", 2000) + "a"

	for _, test := range []struct{ name, method, contentType, body string }{
		{"empty paths", "Commit", binary, directory + fillRequest(encodeField("", 4))},
		{"deep paths", "Commit", binary, directory + fillRequest(encodeField(deepPath, 4))},
		{"one directory", "GetStatus", binary, encodeField(fillRequest("\x00"), 1)},
		{"a deep directory", "GetStatus", binary, encodeField(strings.Repeat("/a", 20000), 1)},
		{"empty globs", "Configure", binary, encodeField("notes", 1) + encodeField(fillRequest(encodeField("", 1)), 2)},
		{"unknown fields", "GetStatus", binary, fillRequest(encodeField("", 15))},
		{"JSON paths", "Commit", json, `{"requireUnchanged":[` + fillRequest(`"",`) + `""]}`},
		{"JSON rules", "Configure", json, `{"rules":{"merge":[` + fillRequest(`{},`) + `{}]}}`},
		{"a JSON number", "Diff", json, `{"fromGeneration":` + fillRequest("1") + `}`},
	} {
		requireBoundedAllocation(t, executor, test.name, func() (int, string) {
			status, reply := postRequest(t, executor.Socket, test.method, test.contentType, test.body)
			assert.Equal(t, http.StatusBadRequest, status, test.name)
			return status, reply
		})
	}

	self, err := identity.Load(executor.IdentityDirectory)
	require.NoError(t, err)
	httpClient := transport.NewClient(self, identity.Storage)
	defer httpClient.CloseIdleConnections()
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, err = io.WriteString(compressor, fillRequest(encodeField("", 3)))
	require.NoError(t, errors.Join(err, compressor.Close()))
	hashes := make([]byte, requestBytes)
	_, _ = rand.Read(hashes)
	const propose, readEntries = pbconnect.StorageServiceProposeProcedure, pbconnect.StorageServiceReadEntriesProcedure
	for _, test := range []struct{ name, procedure, contentType, encoding, body string }{
		{"empty changes", propose, binary, "", encodeField(fillRequest(encodeField("", 1)), 1, 15, 3, 1)},
		{"inline chunks", propose, binary, "", encodeField(fillRequest(encodeField(strings.Repeat("x", 1<<16), 2, 2)), 1, 15, 3, 1)},
		{"the hashes of one file", propose, binary, "", encodeField(string(hashes), 1, 15, 3, 1, 1, 1, 6)},
		{"empty paths", readEntries, binary, "", fillRequest(encodeField("", 3))},
		{"compressed paths", readEntries, binary, "gzip", compressed.String()},
		{"JSON changes", propose, json, "", `{"command":{"commit":{"payload":{"delta":{"changes":[` + fillRequest(`{},`) + `{}]}}}}}`},
		{"empty holdings", pbconnect.TrackerServiceAnnounceProcedure, binary, "", fillRequest(encodeField("", 3))[:requestBytes/2]},
	} {
		requireBoundedAllocation(t, storage, test.name, func() (int, string) {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+storage.Address+test.procedure, strings.NewReader(test.body))
			require.NoError(t, err)
			request.Header = http.Header{"Content-Type": {test.contentType}, "Content-Encoding": {test.encoding}}
			response, err := httpClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			reply, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			return response.StatusCode, string(reply)
		})
	}
}
