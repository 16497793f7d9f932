package writeback

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/test/testcluster"
)

// getCallID returns the ID that postJSON gives a call.
func getCallID(method, body string) string {
	return fmt.Sprint(method, crc32.ChecksumIEEE([]byte(body)))
}

func postJSON(t *testing.T, executor *testcluster.Node, method, contentType, body string) string {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", executor.Socket)
	}}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://executor/snapws.v1.ExecutorService/"+method, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", contentType)
	request.Header.Set("Snapws-Request-Id", getCallID(method, body))
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(reply)
}

func TestConnectAPI(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
	executor := cluster.Executors[0]

	t.Run("an unknown JSON field is refused", func(t *testing.T) {
		w := newWorkspace(t, cluster, "")
		directory := base64.StdEncoding.EncodeToString([]byte(w.mount(0, "echo 1 > a").Path))
		commit, export := fmt.Sprintf(`{"directory": %q, "misspelled": true}`, directory), fmt.Sprintf(`{"workspace": %q, "misspelled": 1}`, w.name)
		for _, reply := range []string{
			postJSON(t, executor, "Commit", "application/json", commit),
			postJSON(t, executor, "Commit", "application/json; charset=utf-8", commit),
			postJSON(t, executor, "Configure", "application/json", fmt.Sprintf(`{"workspace": %q, "rules": {"misspelled": []}}`, w.name)),
			postJSON(t, executor, "Export", "application/connect+json", string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(export))))+export),
		} {
			require.Regexp(t, `"invalid_argument".*misspelled.*"snapws.v1.Error"`, reply)
		}
		require.Len(t, w.readLog(), 1)
		require.Contains(t, postJSON(t, executor, "Commit", "application/json", strings.Replace(commit, "misspelled", "require_head", 1)), `"changed"`)
	})

	t.Run("the log's digest is no sum that a run can compute", func(t *testing.T) {
		w := newWorkspace(t, cluster, "")
		w.change("ln -s target link; touch -h -d @1000 link")
		link := manifest.Entry{Path: "link", Kind: manifest.Symlink, Mode: 0o777, Target: "target", ModifiedNanos: 1000e9}
		log := w.readLog()
		require.Len(t, log[0].Manifest, 64)
		require.NotEqual(t, link.ComputeDigest().String(), log[0].Manifest)
		require.NotEqual(t, manifest.Digest{}.String(), log[1].Manifest)

		_, err := executor.Client.Fork(t.Context(), w.name, w.name+"-fork", client.ForkOptions{})
		require.NoError(t, err)
		require.Equal(t, log[0].Manifest, (&workspace{t: t, cluster: cluster, name: w.name + "-fork"}).readLog()[0].Manifest)
	})
}
