// Package access authenticates bearer tokens, confines each call to its token's prefix, rights and limits, and writes the audit log.
// The gateway and the executor's socket use the same Guard. See docs/gateway.md.
package access

import (
	"crypto/rand"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// DefaultAudience is the aud claim that a Guard requires unless it is configured otherwise.
const DefaultAudience = "snapws"

const maxSubjectBytes = 256

// A Right is a class of calls. No right implies another.
type Right string

// The rights.
const (
	Read  Right = "read"
	Write Right = "write"
	Admin Right = "admin"
)

// A Grant is what a token permits.
type Grant struct {
	Subject string `json:"sub"`
	// Prefix ends in "/", and starts the name of every workspace that the token reaches.
	Prefix string  `json:"prefix"`
	Rights []Right `json:"allow"`
}

// Covers reports whether workspace is inside the prefix.
func (g *Grant) Covers(workspace string) bool { return strings.HasPrefix(workspace, g.Prefix) }

// Validate rejects a grant that no token may have.
func (g *Grant) Validate() error {
	if g.Subject == "" || len(g.Subject) > maxSubjectBytes || !utf8.ValidString(g.Subject) || strings.ContainsFunc(g.Subject, unicode.IsControl) {
		return apierror.New(apierror.InvalidArgument, "the subject is %.80q, expected 1 to %d bytes of UTF-8 without control characters", g.Subject, maxSubjectBytes)
	}
	if name, hasSlash := strings.CutSuffix(g.Prefix, "/"); !hasSlash || manifest.ValidateName("workspace", name) != nil {
		return apierror.New(apierror.InvalidArgument, `the prefix is %.80q, expected a valid workspace name followed by "/"`, g.Prefix)
	}
	isUnknown := func(right Right) bool { return right != Read && right != Write && right != Admin }
	if len(g.Rights) == 0 || slices.ContainsFunc(g.Rights, isUnknown) {
		return apierror.New(apierror.InvalidArgument, "the rights are %.20q, expected one or more of %s, %s and %s", g.Rights, Read, Write, Admin)
	}
	return nil
}

// TokenOptions has the claims that a Grant lacks.
type TokenOptions struct {
	Audience, Issuer string
	// Expiry is rounded down to a second.
	Expiry time.Time
}

// IssueToken returns a JWT for grant. Its random jti gives it limits of its own.
func IssueToken(key jose.JSONWebKey, grant Grant, options TokenOptions) (string, error) {
	if err := grant.Validate(); err != nil {
		return "", err
	}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.SignatureAlgorithm(key.Algorithm), Key: key}, new(jose.SignerOptions).WithType("JWT"))
	if err != nil {
		return "", err
	}
	return jwt.Signed(signer).Claims(grant).Claims(jwt.Claims{
		ID: rand.Text(), Audience: jwt.Audience{options.Audience}, Issuer: options.Issuer,
		IssuedAt: jwt.NewNumericDate(time.Now()), Expiry: jwt.NewNumericDate(options.Expiry),
	}).Serialize()
}
