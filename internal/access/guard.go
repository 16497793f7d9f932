package access

import (
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// unaryBodyTimeout bounds the reception of a request that is one message.
	unaryBodyTimeout = 30 * time.Second
	// expiryGrace lets a stream report its token's expiry. After it, the connection of a caller that does not read is closed.
	expiryGrace = 2 * time.Second
	// storageCheckTimeout precedes the call's own timeout, which only its handler reads.
	storageCheckTimeout = 5 * time.Second
	maxDiscardedBytes   = 64 << 10
	maxVerifiedTokens   = 16384
)

// OperatorSocketName is the socket that needs no token, in the data directory of an executor that has a Guard.
const OperatorSocketName = "operator.sock"

// Config configures a Guard.
type Config struct {
	// Exactly one of KeySetFile and KeySetURL names the JWKS.
	KeySetFile, KeySetURL string
	// Audience must be in a token's aud. Issuer, unless it is empty, must equal its iss.
	Audience, Issuer string
	Limits           Limits
}

// HasKeySet reports whether config names a JWKS.
func (c Config) HasKeySet() bool { return c.KeySetFile != "" || c.KeySetURL != "" }

// A Server is a kind of process that serves ExecutorService.
type Server int

// The servers.
const (
	Executor Server = iota
	// Gateway serves only the calls that need no mount and name no path of its host.
	Gateway
)

// A Guard requires a token of every call. A handler needs all of these layers, outermost first:
// Audit, Guard.RequireToken, WithReporter and WithAuthorizer.
type Guard struct {
	config  Config
	server  Server
	keys    *keySet
	limiter *limiter
	// verifiedTokens is indexed by the hash of a whole token. Each refresh of the JWKS voids its entries.
	verifiedTokens *lru.Cache[[sha256.Size]byte, *token]
}

// NewGuard reads the JWKS.
func NewGuard(ctx context.Context, server Server, config Config) (*Guard, error) {
	if err := config.Limits.validate(); err != nil {
		return nil, err
	}
	keys, err := openKeySet(ctx, config.KeySetFile, config.KeySetURL)
	if err != nil {
		return nil, err
	}
	config.Audience = cmp.Or(config.Audience, DefaultAudience)
	verifiedTokens, err := lru.New[[sha256.Size]byte, *token](maxVerifiedTokens)
	return &Guard{config, server, keys, &limiter{limits: config.Limits, usages: map[[sha256.Size]byte]*tokenUsage{}}, verifiedTokens}, err
}

// Run refreshes the JWKS and forgets idle tokens until ctx ends.
func (g *Guard) Run(ctx context.Context) {
	for keyTicks, minuteTicks := time.Tick(keyRefreshInterval), time.Tick(time.Minute); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-minuteTicks:
			g.limiter.pruneUsages(now)
		case <-keyTicks:
			g.keys.refresh(ctx)
		}
	}
}

// RequireToken authenticates and admits a request before it reads any of its body. It ends a stream when its token expires.
func (g *Guard) RequireToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, c := request.Context(), getCall(request.Context())
		// Both protocols of the server support deadlines.
		controller := http.NewResponseController(writer)
		if err := g.admitRequest(request, c); err != nil {
			_ = controller.SetReadDeadline(time.Now().Add(expiryGrace))
			if request.ContentLength > 0 && request.ContentLength <= maxDiscardedBytes {
				_, _ = io.Copy(io.Discard, request.Body) // HTTP/2 resets a stream whose body is unread, and some clients then drop the response.
			}
			Reject(writer, request, err)
			return
		}
		defer c.admission.release()
		if !c.rule.isStream {
			_ = controller.SetReadDeadline(time.Now().Add(unaryBodyTimeout))
			next.ServeHTTP(writer, request)
			return
		}
		_ = controller.SetReadDeadline(c.token.expiry)
		_ = controller.SetWriteDeadline(c.token.expiry.Add(expiryGrace))
		// A context deadline would be shortened by the margin that precedes a caller's timeout.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer time.AfterFunc(time.Until(c.token.expiry), cancel).Stop()
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

func (g *Guard) admitRequest(request *http.Request, c *call) (err error) {
	if c.token, err = g.authenticate(request.Context(), request.Header.Get("Authorization")); err != nil {
		return err
	}
	if c.subject = c.token.Subject; c.hasExpired() {
		return newExpiryError(c.token.expiry)
	}
	if c.rule, err = findRule(g.server, request.URL.Path); err != nil {
		return err
	}
	c.admission, err = g.limiter.admitCall(c.token.id, c.rule.isEndless)
	return err
}

// RequireStorage follows Guard.RequireToken. It rejects a call with the error of check, unless it only reads or ends one of the token's own mounts.
func RequireStorage(check func(context.Context) error, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if rule := getCall(request.Context()).rule; !rule.isConfinedByHandler || !slices.Equal(rule.rights, read) {
			ctx, cancel := context.WithTimeout(request.Context(), storageCheckTimeout)
			defer cancel()
			if err := check(ctx); err != nil {
				Reject(writer, request, err)
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// GetGrant returns what the token of the call that ctx belongs to permits, or nil for a call that needs no token.
func GetGrant(ctx context.Context) *Grant {
	if c := getCall(ctx); c != nil && c.token != nil {
		return &c.token.Grant
	}
	return nil
}

// GrowUpload reports the unpacked size of the upload of a call that has a token. It fails if that exceeds the token's limit.
func GrowUpload(ctx context.Context, byteCount int64) error {
	return getCall(ctx).admission.growUpload(byteCount)
}

// GetSubject returns the subject of the call's token, or "".
func GetSubject(ctx context.Context) string {
	if grant := GetGrant(ctx); grant != nil {
		return grant.Subject
	}
	return ""
}

// GetPrefix returns the prefix of the call's token, or "", with which every name starts.
func GetPrefix(ctx context.Context) string {
	if grant := GetGrant(ctx); grant != nil {
		return grant.Prefix
	}
	return ""
}
