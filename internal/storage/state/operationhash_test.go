package state

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quillfern/snapws/proto/pb"
)

// A leader of an older build encodes a field that it does not know after the operation.
func TestOperationHashDoesNotDependOnTheLeadersBuild(t *testing.T) {
	operation := &pb.Command_CreateWorkspace{CreateWorkspace: &pb.CreateWorkspace{Name: "ws"}}
	encode := func(command *pb.Command) []byte {
		encoded, err := proto.Marshal(command)
		require.NoError(t, err)
		return encoded
	}
	byNewLeader := encode(&pb.Command{RequestArguments: []uint64{1}, Operation: operation})
	byOldLeader := append(encode(&pb.Command{Operation: operation}), encode(&pb.Command{RequestArguments: []uint64{1}})...)
	require.Equal(t, request{encoded: byNewLeader}.computeOperationHash(), request{encoded: byOldLeader}.computeOperationHash())

	fields := (&pb.Command{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		require.Equal(t, field.Number() >= protoreflect.FieldNumber(firstOperationField), field.ContainingOneof() != nil, field.Name())
	}
}
