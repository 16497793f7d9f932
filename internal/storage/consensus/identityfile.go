package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/internal/storage/consensus/store"
	"github.com/quillfern/snapws/proto/pb"
)

// Files in the identity directory. The override has its own, because a running node rewrites the others.
const (
	identityFileName     = "consensus"
	identityCopyFileName = "consensus-copy"
	overrideFileName     = "consensus-override"
)

var errDamagedIdentity = errors.New("the file is damaged")

// encodeIdentity sets the version and the checksum, which is the last field and covers all bytes before its value.
func encodeIdentity(identity *pb.ConsensusIdentity) ([]byte, error) {
	identity.Version, identity.Checksum = replica.FormatVersion, new(uint32(0))
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(identity)
	if err != nil {
		return nil, err
	}
	body := data[:len(data)-crc32.Size]
	return binary.LittleEndian.AppendUint32(body, crc32.ChecksumIEEE(body)), nil
}

// decodeIdentity accepts a record of the first release, which has no checksum, only if it has no unknown field either.
func decodeIdentity(data []byte) (*pb.ConsensusIdentity, error) {
	identity := &pb.ConsensusIdentity{}
	isIntact := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, identity) == nil
	if identity.Checksum != nil {
		isIntact = isIntact && identity.GetChecksum() == crc32.ChecksumIEEE(data[:len(data)-crc32.Size])
	} else {
		isIntact = isIntact && identity.GetVersion() != 0 && proto.Size(identity) == len(data)
	}
	if !isIntact {
		return nil, errDamagedIdentity
	}
	return identity, store.DecodeRecord(data, identity)
}

// readIdentity returns nil if the file does not exist.
func readIdentity(directory, name string) (*pb.ConsensusIdentity, error) {
	path := filepath.Join(directory, name)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	identity, err := decodeIdentity(data)
	if err != nil {
		return nil, fmt.Errorf("read %q: %w", path, err)
	}
	return identity, nil
}

// writeIdentity replaces the file atomically.
func writeIdentity(directory, name string, identity *pb.ConsensusIdentity) error {
	data, err := encodeIdentity(identity)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, name), data, 0o600)
}

// readKnown returns what writeKnown stored, or nil if the node is not initialized. It fails with errDamagedIdentity if no copy is intact.
func readKnown(identityDirectory string) (*pb.ConsensusIdentity, error) {
	identity, err := readIdentity(identityDirectory, identityFileName)
	if errors.Is(err, errDamagedIdentity) {
		if identityCopy, _ := readIdentity(identityDirectory, identityCopyFileName); identityCopy != nil {
			slog.Warn("using the copy of the known membership", "error", err)
			return identityCopy, nil
		}
	}
	return identity, err
}

// writeKnown overwrites two files in place, which needs no free space once they exist. A crash leaves at least one of them intact.
func writeKnown(identityDirectory string, nodeID uint64, known *pb.KnownConfiguration) error {
	data, err := encodeIdentity(&pb.ConsensusIdentity{NodeId: nodeID, Known: known})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(identityDirectory, 0o700); err != nil {
		return err
	}
	for _, name := range []string{identityCopyFileName, identityFileName} {
		file, err := os.OpenFile(filepath.Join(identityDirectory, name), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		if _, err = file.Write(data); err == nil {
			err = errors.Join(file.Truncate(int64(len(data))), file.Sync(), durable.SyncDirectory(identityDirectory))
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}
