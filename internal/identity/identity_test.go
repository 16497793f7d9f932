package identity

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The fixture has a node's certificate without its key.
const fixtureDirectory = "testdata/version1"

func TestFixtureIsRead(t *testing.T) {
	membership, err := ReadMembership(fixtureDirectory)
	require.NoError(t, err)
	member := membership.GetMembers()[0]
	require.Equal(t, []any{uint64(1), "s1", "a", "127.0.0.1:7400"}, []any{member.GetId(), member.GetName(), member.GetZone(), member.GetAddress()})

	data, err := os.ReadFile(filepath.Join(fixtureDirectory, "certificate.pem"))
	require.NoError(t, err)
	block, _ := pem.Decode(data)
	certificate, err := x509.ParseCertificate(block.Bytes)
	require.NoError(t, err)
	require.Equal(t, Subject{Name: "s1", Role: Storage, Zone: "a"}, GetSubject(certificate))
	require.NoError(t, certificate.VerifyHostname(Storage.getServerName()))
}

func TestMembershipWithANewerFieldIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, membershipFileName), []byte(`{"members": [{"id": 1}], "newer": 1}`), 0o644))
	_, err := ReadMembership(directory)
	require.ErrorContains(t, err, `"newer"`)
}
