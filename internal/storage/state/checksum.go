package state

import (
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/proto/pb"
)

// NormalizeValue returns the part of a row's value on which all replicas must agree. It leaves out the text of a recorded
// refusal, which differs between builds. A value that does not decode is returned whole.
func NormalizeValue(key, value []byte) []byte {
	if len(key) < 2 {
		return value
	}
	switch table(key[1]) {
	case tableRequestKey:
		return removeErrorMessage(value)
	case tableResult:
		if record := (&pb.ResultRecord{}); proto.Unmarshal(value, record) == nil {
			record.Result = removeErrorMessage(record.Result)
			return encodeRecord(record)
		}
	}
	return value
}

func removeErrorMessage(encoded []byte) []byte {
	result := &pb.Result{}
	if proto.Unmarshal(encoded, result) != nil || result.Error == nil {
		return encoded
	}
	result.Error.Message = ""
	return encodeRecord(result)
}
