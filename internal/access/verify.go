package access

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json" // Unlike encoding/json, it is case-sensitive and rejects duplicate keys.
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/quillfern/snapws/internal/apierror"
)

// maxClockSkew applies to nbf only. A token is never accepted after its exp.
const maxClockSkew = time.Minute

// algorithms has no HMAC, whose verifier could issue tokens.
var algorithms = []jose.SignatureAlgorithm{
	jose.ES256, jose.ES384, jose.ES512, jose.EdDSA, jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512,
}

// A token is a JWT whose signature and claims are valid. Calls share it, and do not modify it.
type token struct {
	Grant
	// id is the hash of the payload. Anyone can derive another valid signature from an ECDSA signature.
	id     [sha256.Size]byte
	expiry time.Time
	// keys is the version of the JWKS that preceded its verification.
	keys *[]jose.JSONWebKey
}

// newDenial returns the error of a call that its token does not authorize. It precedes the lookup of a first result, so it decides no earlier call.
func newDenial(format string, arguments ...any) error {
	return apierror.New(apierror.PermissionDenied,
		format+"; this decides no earlier call, so repeat one whose outcome is unknown with a token that permits it", arguments...)
}

func newExpiryError(expiry time.Time) error {
	return newDenial("the token expired at %s", expiry.UTC().Format(time.RFC3339))
}

// authenticate verifies the value of an Authorization header. It checks no expiry, so that the audit line of an expired token has its subject.
func (g *Guard) authenticate(ctx context.Context, authorization string) (*token, error) {
	scheme, encoded, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, newDenial(`the request has no token: set SNAPWS_TOKEN, or send the header "Authorization: Bearer TOKEN"`)
	}
	digest, keys := sha256.Sum256([]byte(encoded)), g.keys.keys.Load()
	if verified, ok := g.verifiedTokens.Get(digest); ok && verified.keys == keys {
		return verified, nil
	}
	payload, err := g.verifySignature(ctx, strings.TrimSpace(encoded))
	var verified *token
	if err == nil {
		verified, err = g.parseClaims(payload)
	}
	if err != nil {
		return nil, newDenial("the token is invalid: %.300s", err.Error())
	}
	verified.keys = keys
	g.verifiedTokens.Add(digest, verified)
	return verified, nil
}

func (g *Guard) verifySignature(ctx context.Context, encoded string) (payload []byte, _ error) {
	signed, err := jose.ParseSignedCompact(encoded, algorithms)
	if err != nil {
		return nil, err
	}
	header := signed.Signatures[0].Header
	verify := func() ([]byte, bool) {
		for _, key := range g.keys.findKeys(header.KeyID) {
			if key.Algorithm != "" && key.Algorithm != header.Algorithm {
				continue
			}
			if payload, err := signed.Verify(key); err == nil {
				return payload, true
			}
		}
		return nil, false
	}
	payload, isValid := verify()
	hasKeyID := func(key jose.JSONWebKey) bool { return key.KeyID == header.KeyID }
	if !isValid && !slices.ContainsFunc(*g.keys.keys.Load(), hasKeyID) {
		g.keys.refresh(context.WithoutCancel(ctx)) // Other requests wait for the same refresh.
		payload, isValid = verify()
	}
	if isValid {
		return payload, nil
	}
	return nil, fmt.Errorf("no key of the JWKS verifies its signature, whose kid is %.64q", header.KeyID)
}

func (g *Guard) parseClaims(payload []byte) (*token, error) {
	var claims jwt.Claims
	parsed := &token{id: sha256.Sum256(payload)}
	switch err := errors.Join(json.Unmarshal(payload, &claims), json.Unmarshal(payload, &parsed.Grant)); {
	case err != nil:
		return nil, err
	case claims.Expiry == nil:
		return nil, errors.New("it has no exp")
	case time.Until(claims.NotBefore.Time()) > maxClockSkew:
		return nil, fmt.Errorf("its nbf is %s", claims.NotBefore.Time().UTC().Format(time.RFC3339))
	case !slices.Contains(claims.Audience, g.config.Audience):
		return nil, fmt.Errorf("its aud is %q, expected %q", claims.Audience, g.config.Audience)
	case g.config.Issuer != "" && claims.Issuer != g.config.Issuer:
		return nil, fmt.Errorf("its iss is %q, expected %q", claims.Issuer, g.config.Issuer)
	}
	parsed.expiry = claims.Expiry.Time()
	return parsed, parsed.Validate()
}
