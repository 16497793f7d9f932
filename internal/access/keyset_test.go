package access

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublishedFormsOfAKeyAreAccepted(t *testing.T) {
	var private *ecdsa.PrivateKey
	var point []byte
	for len(point) == 0 || point[1] != 0 { // Its x has a leading zero.
		var err error
		private, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		point, err = private.PublicKey.Bytes()
		require.NoError(t, err)
	}
	key, err := newSigningKey(private)
	require.NoError(t, err)
	encoded, err := json.Marshal(key.Public())
	require.NoError(t, err)
	for name, changes := range map[string]map[string]any{
		"no kid": {"kid": nil}, "its own kid": {"kid": "platform-1"}, "a malformed x5t": {"x5t": "!"},
		"padding": {"y": base64.URLEncoding.EncodeToString(point[33:])}, "a short x": {"x": base64.RawURLEncoding.EncodeToString(point[2:33])},
	} {
		var members map[string]any
		require.NoError(t, json.Unmarshal(encoded, &members))
		maps.Copy(members, changes)
		document, err := json.Marshal(map[string]any{"keys": []any{"not a key", members}})
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "jwks.json")
		require.NoError(t, os.WriteFile(path, append([]byte("\ufeff"), document...), 0o600))
		guard, err := NewGuard(t.Context(), Gateway, Config{KeySetFile: path, Limits: DefaultLimits})
		require.NoError(t, err, name)
		_, err = guard.authenticate(t.Context(), signClaims(t, key, nil))
		require.NoError(t, err, name)
		_, err = guard.authenticate(t.Context(), signClaims(t, createKey(t, filepath.Join(t.TempDir(), "jwks.json")), nil))
		require.Error(t, err, name)
	}
}

func TestEachFetchOfTheKeySetHasItsOwnConnection(t *testing.T) {
	var connectionCount atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	for range 3 {
		_, err := fetchKeySet(t.Context(), server.URL)
		require.NoError(t, err)
	}
	require.EqualValues(t, 3, connectionCount.Load())
}
