package access

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func createKey(t testing.TB, keySetPath string) jose.JSONWebKey {
	path := filepath.Join(t.TempDir(), "key.pem")
	_, err := CreateSigningKey(path, keySetPath)
	require.NoError(t, err)
	key, err := LoadSigningKey(path)
	require.NoError(t, err)
	return key
}

// signClaims returns the header of a valid token with changes. A nil value removes its claim.
func signClaims(t testing.TB, key jose.JSONWebKey, changes map[string]any) string {
	claims := map[string]any{"sub": "api", "prefix": "acme/", "allow": []string{"read"}, "aud": "snapws", "iss": "platform"}
	claims["exp"] = time.Now().Add(time.Hour).Unix()
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.SignatureAlgorithm(key.Algorithm), Key: key}, nil)
	require.NoError(t, err)
	encoded, err := jwt.Signed(signer).Claims(claims).Serialize()
	require.NoError(t, err)
	return "Bearer " + encoded
}

func TestInvalidTokensAreDenied(t *testing.T) {
	keySetPath := filepath.Join(t.TempDir(), "jwks.json")
	key, otherKey := createKey(t, keySetPath), createKey(t, filepath.Join(t.TempDir(), "jwks.json"))
	guard, err := NewGuard(t.Context(), Gateway, Config{KeySetFile: keySetPath, Issuer: "platform", Limits: DefaultLimits})
	require.NoError(t, err)
	valid := signClaims(t, key, nil)
	verified, err := guard.authenticate(t.Context(), valid)
	require.NoError(t, err)
	require.Equal(t, Grant{"api", "acme/", []Right{Read}}, verified.Grant)

	parts, otherParts := strings.Split(valid, "."), strings.Split(signClaims(t, key, map[string]any{"prefix": "other/"}), ".")
	sameIDKey := otherKey
	sameIDKey.KeyID = key.KeyID
	for name, header := range map[string]string{
		"no header":         "",
		"another scheme":    "Basic" + strings.TrimPrefix(valid, "Bearer"),
		"not a JWT":         "Bearer token",
		"no signature":      "Bearer " + base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".",
		"changed payload":   parts[0] + "." + otherParts[1] + "." + parts[2],
		"unknown key":       signClaims(t, otherKey, nil),
		"wrong key":         signClaims(t, sameIDKey, nil),
		"HMAC":              signClaims(t, jose.JSONWebKey{Key: make([]byte, 32), Algorithm: "HS256", KeyID: key.KeyID}, nil),
		"no exp":            signClaims(t, key, map[string]any{"exp": nil}),
		"future nbf":        signClaims(t, key, map[string]any{"nbf": time.Now().Add(time.Hour).Unix()}),
		"no aud":            signClaims(t, key, map[string]any{"aud": nil}),
		"another aud":       signClaims(t, key, map[string]any{"aud": "billing"}),
		"another iss":       signClaims(t, key, map[string]any{"iss": "other"}),
		"no sub":            signClaims(t, key, map[string]any{"sub": nil}),
		"no prefix":         signClaims(t, key, map[string]any{"prefix": nil}),
		"prefix of a slash": signClaims(t, key, map[string]any{"prefix": "/"}),
		"unfinished prefix": signClaims(t, key, map[string]any{"prefix": "acme"}),
		"prefix with dots":  signClaims(t, key, map[string]any{"prefix": "acme/../"}),
		"no rights":         signClaims(t, key, map[string]any{"allow": nil}),
		"unknown right":     signClaims(t, key, map[string]any{"allow": []string{"read", "all"}}),
	} {
		_, err := guard.authenticate(t.Context(), header)
		assert.True(t, apierror.HasCode(err, apierror.PermissionDenied), "%s gave %v", name, err)
	}
}

func TestKeysOfAPlatformAreFetchedFromItsURL(t *testing.T) {
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	_, edwardsKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	keys := []jose.JSONWebKey{{Key: rsaKey, KeyID: "rsa", Algorithm: "RS256"}, {Key: edwardsKey, Algorithm: "EdDSA"}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, json.NewEncoder(writer).Encode(map[string]any{"keys": []any{map[string]string{"kty": "unknown"}, keys[0].Public(), keys[1].Public()}}))
	}))
	defer server.Close()
	guard, err := NewGuard(t.Context(), Gateway, Config{KeySetURL: server.URL, Limits: DefaultLimits})
	require.NoError(t, err)
	for _, key := range keys {
		_, err := guard.authenticate(t.Context(), signClaims(t, key, nil))
		assert.NoError(t, err, key.Algorithm)
	}
}

func TestKeysRotateWithoutARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keySetPath := filepath.Join(t.TempDir(), "jwks.json")
		first := signClaims(t, createKey(t, keySetPath), nil)
		guard, err := NewGuard(t.Context(), Gateway, Config{KeySetFile: keySetPath, Limits: DefaultLimits})
		require.NoError(t, err)
		go guard.Run(t.Context())
		authenticate := func(header string) error {
			_, err := guard.authenticate(t.Context(), header)
			return err
		}
		require.NoError(t, authenticate(signClaims(t, createKey(t, keySetPath), nil)), "a new kid causes a refresh")
		require.NoError(t, os.WriteFile(keySetPath, []byte("{"), 0o644))
		time.Sleep(keyRefreshInterval + time.Second)
		require.NoError(t, authenticate(first), "an unreadable JWKS keeps the keys")
		require.NoError(t, os.WriteFile(keySetPath, []byte(`{"keys": []}`), 0o644))
		time.Sleep(keyRefreshInterval)
		require.Error(t, authenticate(first), "a removed key revokes its tokens")
	})
}

func BenchmarkAuthenticate(b *testing.B) {
	keySetPath := filepath.Join(b.TempDir(), "jwks.json")
	header := signClaims(b, createKey(b, keySetPath), nil)
	guard, err := NewGuard(b.Context(), Gateway, Config{KeySetFile: keySetPath, Limits: DefaultLimits})
	require.NoError(b, err)
	for b.Loop() {
		_, err = guard.authenticate(b.Context(), header)
	}
	require.NoError(b, err)
}
