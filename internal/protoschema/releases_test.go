package protoschema

import (
	_ "embed"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/integration"
	"github.com/quillfern/snapws/test/releasebuild"
)

//go:embed testdata/descriptors.go
var descriptorsSource string

func readReleaseFiles(t *testing.T, commit string) *protoregistry.Files {
	integration.RequireTag(t)
	output, err := exec.Command(releasebuild.BuildProgram(t, commit, descriptorsSource)).Output()
	require.NoError(t, err)
	set := &descriptorpb.FileDescriptorSet{}
	require.NoError(t, proto.Unmarshal(output, set))
	files, err := protodesc.NewFiles(set)
	require.NoError(t, err)
	return files
}

func TestReleaseSchemasEqualTheReleasesDescriptors(t *testing.T) {
	version3 := buildSchema(readReleaseFiles(t, format.IntermediateRelease))
	require.Equal(t, version3, getReleaseSchemas()[format.StateVersion3])
	version4 := buildSchema(readReleaseFiles(t, format.PreviousRelease))
	for name := range getCurrentSchema() { // This build sends no field that a release has removed.
		require.Equal(t, version4[name], getReleaseSchemas()[format.StateVersion4][name], name)
	}
}

// A leader encodes the fields that it does not know last. So it keeps a command's bytes, which storage hashes, only if those have the highest numbers.
func TestNewFieldsOfTheLogFollowThoseOfThePreviousRelease(t *testing.T) {
	files := readReleaseFiles(t, format.PreviousRelease)
	for name := range (schema{}).addFields((&pb.Command{}).ProtoReflect().Descriptor()) {
		current, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName("snapws.v1." + name))
		require.NoError(t, err)
		field := current.(protoreflect.FieldDescriptor)
		message, err := files.FindDescriptorByName(field.ContainingMessage().FullName())
		if err != nil || message.Name() == "Command" {
			continue
		}
		previousFields := message.(protoreflect.MessageDescriptor).Fields()
		for index := 0; index < previousFields.Len() && previousFields.ByNumber(field.Number()) == nil; index++ {
			require.Greater(t, field.Number(), previousFields.Get(index).Number(), name)
		}
	}
}

func TestRequiredVersionOfACheckpoint(t *testing.T) {
	ordinary := &pb.CheckpointDescription{
		Changes: []*pb.Entry{{Path: []byte("file")}}, State: &pb.CommitState{LastGeneration: 2, CopyGroups: &pb.CopyGroups{CreatedCount: 1}},
	}
	require.Equal(t, format.StateVersion3, GetRequiredVersion(ordinary))
	for _, description := range []*pb.CheckpointDescription{
		{RunPreconditions: &pb.RunPreconditions{RequireHead: true}}, {TrackedReads: &pb.TrackedReads{}}, {Fence: []string{"superseded"}},
		{State: &pb.CommitState{OpenRequest: &pb.OpenRequest{Request: &pb.CommitRequest{SavedPaths: [][]byte{{'a'}}}}}},
	} {
		require.Equal(t, format.StateVersion4, GetRequiredVersion(description), "%v", description)
	}
}
