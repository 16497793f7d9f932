//go:build integration

package isolation

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/testcluster"
)

// postRequest calls a method of the executor's API on a Unix socket.
func postRequest(t *testing.T, socket, method, contentType, body string) (status int, reply string) {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}}
	response, err := (&http.Client{Transport: transport}).Post("http://executor/snapws.v1.ExecutorService/"+method, contentType, strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(data)
}

func TestMountSocket(t *testing.T) {
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: backend}))
		f.runScript(`snapws create $WS; snapws create other; snapws mount $WS sibling
			snapws mount $WS own --mount-socket sockets/own --owner $($AS_USER id -u):$($AS_USER id -g)
			test "$(stat -c '%u %a' sockets/own)" = "$($AS_USER id -u) 600"`)
		const asRun = `run() { $AS_USER snapws --socket $TOP/sockets/own --json "$@"; }
			is_denied() { run "$@" | grep permission_denied; }
			`
		f.runScript(asRun + `$AS_USER touch own/first; (cd own; run status . | grep first; run commit .)
			touch sibling/second; snapws commit sibling; run rebase own; test -e own/second
			run log $WS | grep base_generation; run diff $WS 1 3 | grep second
			is_denied commit own --to-fork fork; is_denied status sibling; is_denied commit sibling; is_denied rebase sibling
			run watch $WS --after 2 --generation-id $(snapws ls $WS --generation 2 --json | grep -Eo "[0-9a-f]{32}" | tail -1) --count 1 | grep second
			is_denied watch other
			run ls $WS | grep second; run cat $WS second; run diff $WS 1 3 --patch | grep b/second
			is_denied ls other; is_denied cat other x; is_denied diff other 1 1 --patch; is_denied put $WS x --base-generation 3 --generation-id 00 </dev/null
			is_denied log other; is_denied diff other 1 1; is_denied export $WS --output archive; is_denied unmount own`)

		checkpoint, err := f.Executors[0].Client.Checkpoint(t.Context(), filepath.Join(f.directory, "sibling"), client.CheckpointOptions{})
		require.NoError(t, err)
		requests := map[string]string{"DeleteCheckpoint": fmt.Sprintf(`{"checkpoint": %q}`, checkpoint.ID)}
		methods := pb.File_executor_proto.Services().ByName("ExecutorService").Methods()
		for index := range methods.Len() {
			servedMethods := []string{"GetStatus", "Commit", "Rebase", "ReadLog", "Diff", "Watch", "ReadPatch", "ListFiles", "ReadFile", "CheckFields"}
			if name := string(methods.Get(index).Name()); !slices.Contains(servedMethods, name) {
				status, reply := postRequest(t, filepath.Join(f.directory, "sockets/own"), name, "application/json", cmp.Or(requests[name], "{}"))
				assert.Equal(t, http.StatusForbidden, status, "%s: %s", name, reply)
			}
		}

		// A path that is taken fails the mount, and stays as it is.
		f.runScript(`touch file; for path in sockets/own file own/socket third/socket; do
				snapws mount $WS third --mount-socket $path --json | grep invalid_argument; test ! -e third
			done; test -f file`)

		f.Executors[0].Restart()
		f.runScript(asRun + `$AS_USER touch own/third; run commit own | grep '"generation": *4'`)
		if testcluster.HasPrivilege() {
			f.runScript(`mkdir sandbox; unshare --mount sh -ec 'mount --bind own sandbox; cd sandbox; $AS_USER snapws --socket $TOP/sockets/own status .'`)
		}
		f.runScript(`snapws unmount own; test ! -e sockets/own`)
	})
}
