package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// startRelease returns a client of a server that answers BeginCommit with beginErr, and every other call with otherErr.
func startRelease(t *testing.T, beginErr, otherErr error) *Client {
	socket := filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", socket)
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		err := otherErr
		if path.Base(request.URL.Path) == "BeginCommit" {
			err = beginErr
		}
		_ = connect.NewErrorWriter().Write(writer, request, err)
	})}}
	server.Start()
	t.Cleanup(server.Close)
	return New(socket)
}

// visitFields calls visit with a request for each field in or below message, in which only that field and those above it, names, are set.
func visitFields(request proto.Message, message protoreflect.Message, parents []string, visit func(request proto.Message, names []string)) {
	for index := range message.Descriptor().Fields().Len() {
		field := message.Descriptor().Fields().Get(index)
		names := append(slices.Clone(parents), string(message.Descriptor().Name())+"."+string(field.Name()))
		var child protoreflect.Message
		switch {
		case field.IsMap():
			entries := message.Mutable(field).Map()
			entries.Set(field.MapKey().Default().MapKey(), entries.NewValue())
		case field.IsList() && field.Message() != nil:
			child = message.Mutable(field).List().AppendMutable().Message()
		case field.IsList():
			message.Mutable(field).List().Append(newScalar(field))
		case field.Message() != nil:
			child = message.Mutable(field).Message()
		default:
			message.Set(field, newScalar(field))
		}
		if visit(request, names); child != nil {
			visitFields(request, child, names, visit)
		}
		message.Clear(field)
	}
}

func newScalar(field protoreflect.FieldDescriptor) protoreflect.Value {
	return protoreflect.ValueOf(map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.EnumKind: protoreflect.EnumNumber(1), protoreflect.StringKind: "a", protoreflect.BytesKind: []byte("a"),
		protoreflect.Int32Kind: int32(1), protoreflect.Int64Kind: int64(1), protoreflect.Uint32Kind: uint32(1), protoreflect.Uint64Kind: uint64(1),
	}[field.Kind()])
}

func TestEachFieldIsKnownToTheReleaseOrIsRefused(t *testing.T) {
	unimplemented := connect.NewError(connect.CodeUnimplemented, os.ErrNotExist)
	outOfScope := connect.NewError(connect.CodePermissionDenied, newError(ErrPermissionDenied, "it is not among its calls"))
	denied, invalid := connect.NewError(connect.CodePermissionDenied, os.ErrPermission), connect.NewError(connect.CodeInvalidArgument, os.ErrInvalid)
	version3, version4 := []string{format.IntermediateRelease}, []string{format.IntermediateRelease, format.PreviousRelease}
	hints := []string{"MountRequest.prefers_on_demand", "MountRequest.run_overrides", "ListWorkspacesRequest.limit"}
	for name, test := range map[string]struct {
		beginErr, otherErr error
		releases           []string
	}{
		"version 3": {unimplemented, unimplemented, version3}, "its mount socket": {outOfScope, outOfScope, version3},
		"version 4": {invalid, unimplemented, version4}, "its mount socket too": {invalid, outOfScope, version4}, "with a token": {denied, denied, version4},
	} {
		t.Run(name, func(t *testing.T) {
			c, knownNames := startRelease(t, test.beginErr, test.otherErr), []string{}
			for _, release := range test.releases {
				content, err := os.ReadFile("../internal/protoschema/releases/" + release + ".txt")
				require.NoError(t, err)
				knownNames = append(knownNames, strings.Fields(string(content))...)
			}
			methods := pb.File_executor_proto.Services().ByName("ExecutorService").Methods()
			for index := range methods.Len() {
				requestType, err := protoregistry.GlobalTypes.FindMessageByName(methods.Get(index).Input().FullName())
				require.NoError(t, err)
				empty := requestType.New()
				visitFields(empty.Interface(), empty, nil, func(request proto.Message, names []string) {
					isSent, err := mutate(t.Context(), c, func(context.Context, proto.Message) (bool, error) { return true, nil }, request)
					index := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(knownNames, name) })
					require.Equal(t, index < 0 || slices.Contains(hints, names[index]), isSent, names)
					if !isSent {
						require.ErrorIs(t, err, ErrInvalidArgument)
						require.ErrorContains(t, err, "upgrade it")
					}
				})
			}
		})
	}
}
