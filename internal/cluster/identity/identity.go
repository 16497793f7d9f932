// Package identity manages what a node keeps outside its data directory: its
// certificate, the cluster's CA, and the addresses of the storage nodes.
package identity

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	trustFileName = "ca.pem"
	// The certificate and its key share a file, so that one rename rotates both.
	nodeFileName       = "node.pem"
	membershipFileName = "members.json"
	revokedFileName    = "revoked"
	// membershipVersion is the format version of members.json.
	membershipVersion = 1
)

// Role is what a certificate permits.
type Role string

// The roles.
const (
	Storage  Role = "storage"
	Executor Role = "executor"
)

// getServerName returns the DNS name in every certificate of the role. Clients verify
// the role and not the host, so an address can change without a new certificate.
func (r Role) getServerName() string { return string(r) + ".snapws.invalid" }

// Subject is the holder of a node certificate.
type Subject struct {
	Name string
	Role Role
	Zone string
	// NodeID tells apart the storage nodes that have had one name. It is 0 for an executor, a founding member and a certificate of an earlier release.
	NodeID uint64 `json:",omitempty"`
	// ExternalIssueTime is the Unix time in seconds from which an executor's certificate is valid, if the cluster's CA did not sign it, and otherwise 0.
	ExternalIssueTime int64 `json:",omitempty"`
}

// GetQualifiedName returns the form in which a revocation names only the holder of name that has nodeID. No valid name contains "#".
func GetQualifiedName(name string, nodeID uint64) string {
	return name + "#" + strconv.FormatUint(nodeID, 10)
}

// GetSubject returns the holder of a verified certificate.
func GetSubject(certificate *x509.Certificate) Subject {
	name := certificate.Subject
	nodeID, _ := strconv.ParseUint(name.SerialNumber, 10, 64) // It is 0 if the attribute is absent.
	subject := Subject{Name: name.CommonName, Role: Role(getFirst(name.OrganizationalUnit)), Zone: getFirst(name.Locality), NodeID: nodeID}
	if subject.Role == Executor && certificate.Issuer.CommonName != authorityCommonName {
		subject.ExternalIssueTime = max(certificate.NotBefore.Unix(), 1)
	}
	return subject
}

func getFirst(values []string) string {
	if len(values) == 0 {
		return ""
	}
	return values[0]
}

// Identity is a node's own identity. It reads its files for each new
// connection, so a rotated certificate or CA needs no restart.
type Identity struct {
	Subject
	ClusterID string
	// Directory is empty for an identity whose Source has Files.
	Directory string
	files     Files
	loaded    atomic.Pointer[credentials]
}

// Load reads the identity in directory.
func Load(directory string) (*Identity, error) {
	return Source{Directory: directory}.Load()
}

// GetStartTime returns when the current certificate became valid.
func (i *Identity) GetStartTime() time.Time {
	return i.loaded.Load().config.Certificates[0].Leaf.NotBefore
}

// GetExpiry returns when the current certificate expires.
func (i *Identity) GetExpiry() (time.Time, error) {
	config, err := i.loadConfig()
	if err != nil {
		return time.Time{}, err
	}
	return config.Certificates[0].Leaf.NotAfter, nil
}

// WriteMembership stores the storage nodes that the node in directory contacts at start.
func WriteMembership(directory string, membership *pb.Membership) error {
	stored := proto.CloneOf(membership)
	stored.FormatVersion = membershipVersion
	data, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(stored)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, membershipFileName), append(data, '\n'), 0o644)
}

// ReadMembership is the inverse of WriteMembership.
func ReadMembership(directory string) (*pb.Membership, error) {
	path := filepath.Join(directory, membershipFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the storage addresses: %w", err)
	}
	var header struct {
		Version int `json:"format_version"`
	}
	if json.Unmarshal(data, &header) == nil && header.Version > membershipVersion {
		return nil, fmt.Errorf("%q has format version %d, and this build reads version %d", path, header.Version, membershipVersion)
	}
	membership := &pb.Membership{}
	if err := protojson.Unmarshal(data, membership); err != nil {
		return nil, fmt.Errorf("parse %q: %w", path, err)
	}
	membership.FormatVersion = 0
	if len(membership.GetMembers()) == 0 {
		return nil, fmt.Errorf("%q lists no storage node", path)
	}
	return membership, nil
}

// GetCellDirectory returns where directory has the membership of a cell other than that of its own members.json.
func GetCellDirectory(directory string, cell int) string {
	return filepath.Join(directory, "cells", strconv.Itoa(cell))
}

// WriteCell stores the membership of another cell in directory.
func WriteCell(directory string, membership *pb.Membership) error {
	cellDirectory := GetCellDirectory(directory, format.GetCell(membership.GetClusterId()))
	if err := durable.MakeDirectories(cellDirectory, 0o755); err != nil {
		return err
	}
	return WriteMembership(cellDirectory, membership)
}

// WriteRevokedNames stores the names that the storage node in directory revokes, whatever its state says.
func WriteRevokedNames(directory string, names []string) error {
	return durable.WriteFile(filepath.Join(directory, revokedFileName), []byte(strings.Join(names, "\n")+"\n"), 0o644)
}

// ReadRevokedNames is the inverse of WriteRevokedNames. Without the file there are none.
func ReadRevokedNames(directory string) ([]string, error) {
	data, err := os.ReadFile(filepath.Join(directory, revokedFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(data)), err
}
