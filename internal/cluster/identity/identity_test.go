package identity

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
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

func TestMembershipFileHasAVersion(t *testing.T) {
	expected, err := ReadMembership(fixtureDirectory)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, WriteMembership(directory, expected))
	data, err := os.ReadFile(filepath.Join(directory, membershipFileName))
	require.NoError(t, err)
	require.Regexp(t, `"format_version": +1\n`, string(data))
	actual, err := ReadMembership(directory)
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, actual))
	require.Zero(t, actual.GetFormatVersion())
}

func TestNewerMembershipIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		`{"members": [{"id": 1}], "newer": 1}`: `"newer"`,
		`{"members": {}, "format_version": 2}`: "has format version 2, and this build reads version 1",
	} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, membershipFileName), []byte(content), 0o644))
		_, err := ReadMembership(directory)
		require.ErrorContains(t, err, expected)
	}
}
