// Package requestrecord lets a client leave the conditions of a commit with its mount, when the executor may not have stored them.
//
// A record is an extended attribute of the mount's root. Its value is a CommitRequest in Connect's JSON encoding,
// or an empty one, with only its acknowledgement ID, for a request whose conditions it cannot hold.
// Other attributes replace an acknowledgement or a removal of the TTL that did not arrive.
// The Python client writes the same formats.
package requestrecord

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/proto/pb"
)

const (
	namePrefix = "user.snapws.commit."
	// A record without conditions replaces the last one of its kind, so that such records cannot fill the space for attributes.
	mergeRecordName, messageRecordName = namePrefix + "merge", namePrefix + "message"
	// AcknowledgementName is that of the attribute with the workspace and the generation of a result that the caller has.
	AcknowledgementName = "user.snapws.acknowledged"
	// RevocationName is that of the attribute with the ID of an acknowledgement whose caller got outcome_unknown in place of the refusal.
	RevocationName = "user.snapws.revoked"
	// TTLRemovalName is that of the attribute with the ID of a mount whose owner could not remove its TTL.
	TTLRemovalName = "user.snapws.kept"
	// maxMessageBytes keeps a message from displacing the conditions: ext4 has 4 KiB for all attributes of a directory.
	maxMessageBytes = 1024
	// maxAttributeBytes is the kernel's limit for a value, and for a list of names.
	maxAttributeBytes = 64 << 10
)

// HasConditions reports whether request has an option whose absence could make a commit save what request would not.
func HasConditions(request *pb.CommitRequest) bool {
	return request.GetRequestKey() != "" || request.GetToFork() != "" || request.GetRequireHead() || len(request.GetRequireUnchanged()) > 0
}

// HasOptions reports whether request has conditions, a merge mode or a message.
func HasOptions(request *pb.CommitRequest) bool {
	return HasConditions(request) || request.GetMerge() != pb.MergeMode_MERGE_MODE_NONE || request.GetMessage() != ""
}

// selectFields returns what a record may hold. A run can write one, so that excludes the author, a fork and all permissions but a merge.
func selectFields(request *pb.CommitRequest) *pb.CommitRequest {
	selected := &pb.CommitRequest{
		Directory: request.GetDirectory(), RequestKey: request.GetRequestKey(), Paths: request.GetPaths(), Merge: request.GetMerge(),
		RequireUnchanged: request.GetRequireUnchanged(), RequireHead: request.GetRequireHead(), AcknowledgementId: request.GetAcknowledgementId(),
	}
	if len(request.GetMessage()) <= maxMessageBytes {
		selected.Message = request.GetMessage()
	}
	return selected
}

// Write records request at its directory, if it has options. For a message over maxMessageBytes, it records the others and returns an error.
func Write(request *pb.CommitRequest) error {
	err := writeOptions(request)
	if err == nil && len(request.GetMessage()) > maxMessageBytes {
		return fmt.Errorf("the record omits the message, which exceeds %d bytes", maxMessageBytes)
	}
	return err
}

func writeOptions(request *pb.CommitRequest) error {
	directory, record := string(request.GetDirectory()), selectFields(request)
	if !HasConditions(request) {
		if !HasOptions(record) {
			return nil
		}
		return writeRecord(directory, record)
	}
	if request.GetToFork() == "" && writeConditions(directory, record) == nil {
		return nil
	}
	return writeConditions(directory, &pb.CommitRequest{AcknowledgementId: request.GetAcknowledgementId()})
}

// writeConditions is writeRecord, and removes the records without conditions if record does not fit beside them.
func writeConditions(directory string, record *pb.CommitRequest) error {
	err := writeRecord(directory, record)
	for _, name := range []string{messageRecordName, mergeRecordName} {
		if errors.Is(err, unix.ENOSPC) && unix.Removexattr(directory, name) == nil {
			err = writeRecord(directory, record)
		}
	}
	return err
}

func writeRecord(directory string, record *pb.CommitRequest) error {
	name, err := getRecordName(record)
	if err != nil {
		return err
	}
	value, err := protojson.Marshal(record)
	if err != nil {
		return err
	}
	return unix.Setxattr(directory, name, value, 0)
}

// getRecordName returns the name of the attribute for record. Repeats of one request share a name.
func getRecordName(record *pb.CommitRequest) (string, error) {
	switch {
	case HasConditions(record) || !HasOptions(record):
		options := proto.CloneOf(record)
		options.AcknowledgementId = ""
		value, err := protojson.Marshal(options)
		return fmt.Sprintf("%s%.8x", namePrefix, sha256.Sum256(value)), err
	case record.GetMerge() != pb.MergeMode_MERGE_MODE_NONE:
		return mergeRecordName, nil
	default:
		return messageRecordName, nil
	}
}

// HasAttributes reports whether directory may have an attribute of this package. It opens nothing, and needs no permission on directory.
func HasAttributes(directory string) bool {
	buffer := make([]byte, 512)
	length, err := unix.Llistxattr(directory, buffer)
	if errors.Is(err, unix.ERANGE) {
		return true // The caller reads the whole list.
	}
	return err == nil && bytes.Contains(buffer[:length], []byte("user.snapws."))
}

// Read returns the records of an open directory by name. It takes one that it cannot decode for an empty one.
func Read(directory int) (map[string]*pb.CommitRequest, error) {
	buffer := make([]byte, maxAttributeBytes)
	length, err := unix.Flistxattr(directory, buffer)
	if errors.Is(err, unix.E2BIG) {
		return nil, nil // Only a run adds so many, and it must not make the mount unsavable.
	} else if err != nil {
		return nil, fmt.Errorf("list the extended attributes: %w", err)
	}
	records := map[string]*pb.CommitRequest{}
	for name := range strings.SplitSeq(string(buffer[:length]), "\x00") {
		if !strings.HasPrefix(name, namePrefix) {
			continue
		}
		if length, err = unix.Fgetxattr(directory, name, buffer); err != nil {
			return nil, fmt.Errorf("read extended attribute %q: %w", name, err)
		}
		record := &pb.CommitRequest{}
		if (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(buffer[:length], record) != nil {
			record.Reset()
		}
		records[name] = selectFields(record)
	}
	return records, nil
}

// FormatAcknowledgement returns the value of the attribute AcknowledgementName for response.
func FormatAcknowledgement(response *pb.CommitResponse) string {
	return fmt.Sprintf("%s %d", response.GetWorkspace(), response.GetGeneration())
}

// WriteAcknowledgement records at directory that the caller has response.
func WriteAcknowledgement(directory string, response *pb.CommitResponse) error {
	return unix.Setxattr(directory, AcknowledgementName, []byte(FormatAcknowledgement(response)), 0)
}

// WriteRevocation records at the directory of request that its caller does not have the refusal that it may have acknowledged.
func WriteRevocation(request *pb.CommitRequest) error {
	return unix.Setxattr(string(request.GetDirectory()), RevocationName, []byte(request.GetAcknowledgementId()), 0)
}

// WriteTTLRemoval records at directory that the mount with mountID must not expire.
func WriteTTLRemoval(directory, mountID string) error {
	return unix.Setxattr(directory, TTLRemovalName, []byte(mountID), 0)
}

// ReadValue returns the value of an open directory's attribute AcknowledgementName, RevocationName or TTLRemovalName, or "" if it has no valid one.
func ReadValue(directory int, name string) string {
	var buffer [512]byte
	length, _ := unix.Fgetxattr(directory, name, buffer[:]) // It is -1 after an error.
	return string(buffer[:max(length, 0)])
}
