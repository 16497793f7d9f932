package access

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/quillfern/snapws/internal/apierror"
)

const (
	keyRefreshInterval = time.Minute
	// minKeyRefreshInterval bounds the refreshes that tokens with an unknown kid cause.
	minKeyRefreshInterval = 2 * time.Second
	keyFetchTimeout       = 5 * time.Second
	maxKeySetBytes        = 1 << 20
)

// keySet holds the public keys of the last JWKS that could be read.
type keySet struct {
	source string
	read   func(context.Context) ([]byte, error)
	keys   atomic.Pointer[[]jose.JSONWebKey]

	// refreshMutex makes the requests with a new kid wait for one refresh.
	refreshMutex sync.Mutex
	refreshTime  time.Time
	// skipped describes the invalid keys of the last JWKS, which are logged once.
	skipped []string
}

func openKeySet(ctx context.Context, path, address string) (*keySet, error) {
	s := &keySet{source: path, read: func(context.Context) ([]byte, error) { return os.ReadFile(path) }}
	if (path == "") == (address == "") {
		return nil, apierror.New(apierror.Usage, "exactly one of --jwks-file and --jwks-url is required")
	} else if address != "" {
		parsed, err := url.Parse(address)
		if err != nil || parsed.Scheme != "https" && (parsed.Scheme != "http" || !net.ParseIP(parsed.Hostname()).IsLoopback()) {
			return nil, apierror.New(apierror.Usage, "--jwks-url is %q, expected an https URL, or an http URL with a loopback address", address)
		}
		s.source, s.read = parsed.Redacted(), func(ctx context.Context) ([]byte, error) { return fetchKeySet(ctx, address) }
	}
	return s, s.load(ctx)
}

// fetchKeySet follows no redirect, which could lead to a URL that openKeySet rejects.
func fetchKeySet(ctx context.Context, address string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true // A timeout ends only an HTTP/2 stream, so a pooled connection to a hung server would fail every refresh.
	client := http.Client{Timeout: keyFetchTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the status is %q, expected 200", response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxKeySetBytes))
}

// load skips the keys that cannot verify a signature, as RFC 7517 requires. An empty set is valid, and revokes every token.
func (s *keySet) load(ctx context.Context) error {
	var document struct{ Keys []any }
	data, err := s.read(ctx)
	if err == nil {
		err = json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &document)
	}
	if err == nil && document.Keys == nil {
		err = errors.New(`it has no member "keys"`)
	}
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "read the JWKS %q: %w", s.source, err)
	}
	var keys []jose.JSONWebKey
	var skipped []string
	for index, value := range document.Keys {
		members, _ := value.(map[string]any) // parseKey rejects any other value.
		if key, err := parseKey(members); err != nil {
			skipped = append(skipped, fmt.Sprintf("key %d, with kid %.64q: %v", index, fmt.Sprint(members["kid"]), err))
		} else if key.Use == "" || key.Use == "sig" {
			keys = append(keys, key)
		}
	}
	if !slices.Equal(skipped, s.skipped) && len(skipped) > 0 {
		slog.Warn("skipping invalid keys of the JWKS", "source", s.source, "keys", skipped)
	}
	s.skipped = skipped
	if len(keys) == 0 {
		slog.Warn("the JWKS has no public signature key, so every token is rejected", "source", s.source)
	}
	s.keys.Store(&keys)
	return nil
}

// parseKey also accepts what common libraries publish against RFC 7518: base64 padding, and a coordinate without its leading zeros.
func parseKey(members map[string]any) (key jose.JSONWebKey, _ error) {
	coordinateSizes := map[string]int{"P-256": 32, "P-384": 48, "P-521": 66}
	normalized := map[string]any{}
	for name, value := range members {
		text, _ := value.(string)
		decoded, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(text, "="))
		switch {
		case strings.HasPrefix(name, "x5"): // No certificate is verified.
		case name == "alg" && text == "Ed25519":
			normalized[name] = jose.EdDSA
		case slices.Contains([]string{"x", "y", "n", "e"}, name) && err == nil:
			padding := make([]byte, max(coordinateSizes[fmt.Sprint(members["crv"])]-len(decoded), 0))
			normalized[name] = base64.RawURLEncoding.EncodeToString(append(padding, decoded...))
		default:
			normalized[name] = value
		}
	}
	encoded, err := json.Marshal(normalized)
	if err = cmp.Or(err, json.Unmarshal(encoded, &key)); err == nil && !key.IsPublic() {
		err = errors.New("it is not a public key")
	}
	return key, err
}

// refresh keeps the previous keys after a failure.
func (s *keySet) refresh(ctx context.Context) {
	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	if time.Since(s.refreshTime) < minKeyRefreshInterval {
		return
	}
	if err := s.load(ctx); err != nil && ctx.Err() == nil {
		slog.Warn("cannot refresh the JWKS, and its previous keys stay in use", "error", err)
	}
	s.refreshTime = time.Now()
}

// findKeys returns the keys that have keyID as their kid or thumbprint, and those without a kid. A token without a kid can be of any key.
func (s *keySet) findKeys(keyID string) (keys []jose.JSONWebKey) {
	for _, key := range *s.keys.Load() {
		if keyID == "" || key.KeyID == "" || key.KeyID == keyID || computeThumbprint(key) == keyID {
			keys = append(keys, key)
		}
	}
	return keys
}

// computeThumbprint returns the kid that LoadSigningKey gives key.
func computeThumbprint(key jose.JSONWebKey) string {
	thumbprint, _ := key.Thumbprint(crypto.SHA256) // It fails only for a type of key that has no signature algorithm here.
	return base64.RawURLEncoding.EncodeToString(thumbprint)
}
