// Package protoschema finds the fields of a request or a checkpoint that its reader's build would ignore.
//
// A decoder drops a field that it does not know. So a sender compares each field that it has set with the reader's schema,
// and does not use a reader that lacks one, unless that field is a hint. See journal/unknown-fields.md.
package protoschema

import (
	_ "embed"
	"maps"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// A schema is a set of fields, each as "Message.field". Enum values are not in it, because readers validate those.
type schema map[string]bool

// Each release's file has the fields that it added to the requests of ExecutorService and to CheckpointDescription.
var (
	//go:embed releases/53cc2b5.txt
	version3Fields string
	//go:embed releases/6d97976.txt
	version4Fields string
)

// The hints are the fields that a reader may ignore, because every result is still true. A new field is not one until it is listed here.
var (
	// The client applies the limit of a listing again, and a run repeats its overrides in its commit.
	requestHints = parseSchema("MountRequest.prefers_on_demand MountRequest.run_overrides ListWorkspacesRequest.limit")
	// An executor also ignores the rules that it does not know in an ordinary mount, and then saves more.
	// SavedPath.change_set_id repeats the copy groups. A missing generation ID counts as lost history.
	checkpointHints = parseSchema(`PathRules.git_checkout PathRules.git_shared PathRules.regenerable_if_ignored PathRules.labels
		CommitState.copy_groups CommitState.last_generation_id RebasedBase.generation_id
		CommitState.aborted_acknowledgement_id CommitState.is_request_unexecuted OpenRequest.only_acknowledgement_id CommitResponse.fork_id
		CommitResponse.warnings FileLayout.is_clone
		CommitState.omits_outputs CommitState.omitted_digest CommitOutcome.changes_digest CommitState.unkeyed_generation`)
)

var (
	getCurrentSchema  = sync.OnceValue(func() schema { return buildSchema(protoregistry.GlobalFiles) })
	getReleaseSchemas = sync.OnceValue(func() map[format.StateVersion]schema {
		return map[format.StateVersion]schema{
			format.StateVersion3: parseSchema(version3Fields),
			format.StateVersion4: parseSchema(version3Fields + version4Fields),
		}
	})
)

// ListIgnoredFields returns the fields of request, other than hints, that the release whose format version is version does not know.
func ListIgnoredFields(request proto.Message, version format.StateVersion) []string {
	unknown := schema{}
	getReleaseSchemas()[version].findUnknown(request.ProtoReflect(), requestHints, unknown)
	return slices.Sorted(maps.Keys(unknown))
}

// CheckFields implements the call of that name.
func CheckFields(request *pb.CheckFieldsRequest) *pb.CheckFieldsResponse {
	return &pb.CheckFieldsResponse{UnknownNames: slices.DeleteFunc(request.GetNames(), func(name string) bool { return getCurrentSchema()[name] })}
}

// GetRequiredVersion returns the format version of the oldest release that ignores nothing of description but hints.
func GetRequiredVersion(description *pb.CheckpointDescription) format.StateVersion {
	for version := format.OldestStateVersion; version < format.NewestStateVersion; version++ {
		unknown := schema{}
		if getReleaseSchemas()[version].findUnknown(description.ProtoReflect(), checkpointHints, unknown); len(unknown) == 0 {
			return version
		}
	}
	return format.NewestStateVersion
}

func parseSchema(names string) schema {
	parsed := schema{}
	for name := range strings.FieldsSeq(names) {
		parsed[name] = true
	}
	return parsed
}

func buildSchema(files *protoregistry.Files) schema {
	built := schema{}
	service, _ := files.FindDescriptorByName("snapws.v1.ExecutorService")
	for methods, index := service.(protoreflect.ServiceDescriptor).Methods(), 0; index < methods.Len(); index++ {
		built.addFields(methods.Get(index).Input())
	}
	description, _ := files.FindDescriptorByName("snapws.v1.CheckpointDescription")
	return built.addFields(description.(protoreflect.MessageDescriptor))
}

// addFields adds the fields of message and of the messages below it, and returns s.
func (s schema) addFields(message protoreflect.MessageDescriptor) schema {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		if name := getFieldName(field); !s[name] {
			if s[name] = true; field.Message() != nil && !field.IsMap() {
				s.addFields(field.Message())
			}
		}
	}
	return s
}

func getFieldName(field protoreflect.FieldDescriptor) string {
	return string(field.ContainingMessage().Name()) + "." + string(field.Name())
}

// hasAllFields lets findUnknown skip a long list, such as the entries of a checkpoint.
func (s schema) hasAllFields(message protoreflect.MessageDescriptor) bool {
	for name := range (schema{}).addFields(message) {
		if !s[name] {
			return false
		}
	}
	return true
}

// findUnknown adds to unknown the fields that are set in or below message, and that are neither in s nor in hints.
func (s schema) findUnknown(message protoreflect.Message, hints, unknown schema) {
	for field, value := range message.Range {
		name := getFieldName(field)
		if !s[name] && !hints[name] {
			unknown[name] = true
		}
		switch {
		case hints[name] || field.Message() == nil || field.IsMap() || s.hasAllFields(field.Message()):
		case field.IsList():
			for index := range value.List().Len() {
				s.findUnknown(value.List().Get(index).Message(), hints, unknown)
			}
		default:
			s.findUnknown(value.Message(), hints, unknown)
		}
	}
}
