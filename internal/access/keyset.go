package access

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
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
	var document struct{ Keys []json.RawMessage }
	data, err := s.read(ctx)
	if err == nil {
		err = json.Unmarshal(data, &document)
	}
	if err == nil && document.Keys == nil {
		err = errors.New(`it has no member "keys"`)
	}
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "read the JWKS %q: %w", s.source, err)
	}
	var keys []jose.JSONWebKey
	for _, encoded := range document.Keys {
		var key jose.JSONWebKey
		if json.Unmarshal(encoded, &key) == nil && key.IsPublic() && (key.Use == "" || key.Use == "sig") {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		slog.Warn("the JWKS has no public signature key, so every token is rejected", "source", s.source)
	}
	s.keys.Store(&keys)
	return nil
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

// findKeys returns the keys with keyID, or all keys for a token without a kid.
func (s *keySet) findKeys(keyID string) (keys []jose.JSONWebKey) {
	for _, key := range *s.keys.Load() {
		if keyID == "" || key.KeyID == keyID {
			keys = append(keys, key)
		}
	}
	return keys
}
