package access

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/go-jose/go-jose/v4"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/durable"
)

const privateKeyBlockType = "PRIVATE KEY"

// CreateSigningKey writes a new P-256 key to keyPath, and adds its public key to the JWKS at keySetPath, which need not exist.
func CreateSigningKey(keyPath, keySetPath string) (keyID string, _ error) {
	if _, err := os.Lstat(keyPath); err == nil {
		return "", apierror.New(apierror.AlreadyExists, "the signing key file %q already exists", keyPath)
	}
	var keySet jose.JSONWebKeySet
	data, err := os.ReadFile(keySetPath)
	if err == nil {
		err = json.Unmarshal(data, &keySet)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", apierror.New(apierror.InvalidArgument, "read the JWKS %q: %w", keySetPath, err)
	}
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", err
	}
	key, keyErr := newSigningKey(private)
	encodedKey, encodeErr := x509.MarshalPKCS8PrivateKey(private)
	keySet.Keys = append(keySet.Keys, key.Public())
	encodedSet, setErr := json.MarshalIndent(keySet, "", "  ")
	if err := errors.Join(keyErr, encodeErr, setErr); err != nil {
		return "", err
	}
	if err := durable.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: encodedKey}), 0o600); err != nil {
		return "", apierror.New(apierror.InvalidArgument, "write the signing key: %w", err)
	}
	if err := durable.WriteFile(keySetPath, append(encodedSet, '\n'), 0o644); err != nil {
		return "", apierror.New(apierror.InvalidArgument, "write the JWKS: %w", errors.Join(err, os.Remove(keyPath)))
	}
	return key.KeyID, nil
}

// LoadSigningKey reads a PKCS #8 key in PEM. Its ID is its RFC 7638 thumbprint.
func LoadSigningKey(path string) (jose.JSONWebKey, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return jose.JSONWebKey{}, apierror.New(apierror.InvalidArgument, "read the signing key: %w", err)
	}
	block, _ := pem.Decode(data)
	if block == nil || block.Type != privateKeyBlockType {
		return jose.JSONWebKey{}, apierror.New(apierror.InvalidArgument, "%q has no PEM block of type %q", path, privateKeyBlockType)
	}
	var key jose.JSONWebKey
	private, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err == nil {
		key, err = newSigningKey(private)
	}
	if err != nil {
		return key, apierror.New(apierror.InvalidArgument, "parse the signing key %q: %w", path, err)
	}
	return key, nil
}

var curveAlgorithms = map[string]jose.SignatureAlgorithm{"P-256": jose.ES256, "P-384": jose.ES384, "P-521": jose.ES512}

func newSigningKey(private any) (jose.JSONWebKey, error) {
	key := jose.JSONWebKey{Key: private, Use: "sig"}
	switch private := private.(type) {
	case *ecdsa.PrivateKey:
		key.Algorithm = string(curveAlgorithms[private.Params().Name])
	case ed25519.PrivateKey:
		key.Algorithm = string(jose.EdDSA)
	case *rsa.PrivateKey:
		key.Algorithm = string(jose.RS256)
	default:
		return key, fmt.Errorf("its type is %T, expected ECDSA, Ed25519 or RSA", private)
	}
	key.KeyID = computeThumbprint(key)
	return key, nil
}
