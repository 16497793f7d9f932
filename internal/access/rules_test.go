package access

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"pgregory.net/rapid"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// workspaceFieldPattern matches the names of the string fields that can select a workspace.
var workspaceFieldPattern = regexp.MustCompile(`workspace|source|fork|prefix|new_name|namespace`)

var allRights = []Right{Read, Write, Admin}

func listMethods() (methods []protoreflect.MethodDescriptor) {
	for index := range getService().Methods().Len() {
		methods = append(methods, getService().Methods().Get(index))
	}
	return methods
}

// listWorkspaceFields returns the paths of the matching fields of message. Of a oneof it visits only the members that isSelected accepts.
func listWorkspaceFields(message protoreflect.MessageDescriptor, parent string, isSelected func(path string) bool) (paths []string) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		path := parent + string(field.Name())
		if field.Kind() == protoreflect.StringKind && workspaceFieldPattern.MatchString(string(field.Name())) {
			paths = append(paths, path)
		} else if field.Message() != nil && !field.IsMap() && (field.ContainingOneof() == nil || isSelected(path)) {
			paths = append(paths, listWorkspaceFields(field.Message(), path+".", isSelected)...)
		}
	}
	return paths
}

func TestEveryCallHasARule(t *testing.T) {
	for _, method := range listMethods() {
		assert.Contains(t, rules, method.Name(), "add the call to the table in rules.go")
	}
	assert.Len(t, rules, len(listMethods()), "the table has a call that the service lacks")
}

func TestEveryOperandIsInItsRule(t *testing.T) {
	for _, method := range listMethods() {
		r := rules[method.Name()]
		if len(r.rights) == 0 {
			continue
		}
		operands := slices.DeleteFunc(slices.Concat(r.workspaces, r.optionalWorkspaces, []string{r.prefix}), func(path string) bool { return path == "" })
		isSelected := func(member string) bool { return slices.Contains(operands, member+".workspace") }
		assert.ElementsMatch(t, listWorkspaceFields(method.Input(), "", isSelected), operands, "the operands of %s", method.Name())
		assert.True(t, len(r.workspaces) > 0 || r.prefix != "" || r.isConfinedByHandler, "nothing confines %s", method.Name())
	}
}

// A token may name the directory, socket and cgroup of its own mount, which the handlers confine. It may name no other path of the host.
func TestEveryHostPathIsReviewed(t *testing.T) {
	hostPathPattern := regexp.MustCompile(`directory|socket|cgroup|source|host`)
	for _, method := range listMethods() {
		r, fields := rules[method.Name()], method.Input().Fields()
		for index := range fields.Len() {
			name := string(fields.Get(index).Name())
			if len(r.rights) == 0 || fields.Get(index).Kind() != protoreflect.BytesKind || !hostPathPattern.MatchString(name) {
				continue
			}
			isOfMount := name == "directory" && r.isConfinedByHandler ||
				method.Name() == "Mount" && slices.Contains([]string{"directory", "mount_socket", "cgroup"}, name)
			assert.True(t, isOfMount || name == r.source, "nothing confines %s of %s", name, method.Name())
		}
	}
}

// A response may name the workspace of its request. Any other name needs a case in redactResponse.
func TestEveryWorkspaceNameInAResponseIsReviewed(t *testing.T) {
	reviewedPattern := regexp.MustCompile(`(^|\.)(workspace|prefix)$|^(generations|info)\.source$`)
	for _, method := range listMethods() {
		if len(rules[method.Name()].rights) > 0 {
			for _, path := range listWorkspaceFields(method.Output(), "", func(string) bool { return true }) {
				assert.Regexp(t, reviewedPattern, path, "redact this field of the response of %s, and add it here", method.Name())
			}
		}
	}
}

func TestCallOutsideTheTableIsDenied(t *testing.T) {
	const service = "/snapws.v1.ExecutorService/"
	for _, procedure := range []string{service + "Unknown", service + "Collect", "/snapws.v1.StorageService/ReadLog", "/ReadLog", "/"} {
		_, err := findRule(Executor, procedure)
		assert.True(t, apierror.HasCode(err, apierror.PermissionDenied), "%s gave %v", procedure, err)
	}
}

func newRequest(t require.TestingT, method protoreflect.MethodDescriptor, values map[string]string) proto.Message {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
	require.NoError(t, err)
	request := messageType.New()
	for operand, value := range values {
		if parent := regexp.MustCompile(`^(\w+)\.`).FindStringSubmatch(operand); parent != nil {
			request.Mutable(method.Input().Fields().ByName(protoreflect.Name(parent[1])))
		}
		message, field := findField(request.Interface(), operand)
		message.Set(field, protoreflect.ValueOfString(value))
	}
	return request.Interface()
}

func TestAuthorizationMatchesItsModel(t *testing.T) {
	isInsideByName := map[string]bool{"a/b/x": true, "a/b/x/y": true}
	names := []string{"a/b/x", "a/b/x/y", "a/b", "a/bx/y", "a/x", "b/a/b/x", "A/b/x", "/a/b/x"}
	methods := slices.DeleteFunc(listMethods(), func(method protoreflect.MethodDescriptor) bool {
		return len(rules[method.Name()].rights) == 0 || rules[method.Name()].selectRights != nil
	})
	rapid.Check(t, func(t *rapid.T) {
		method := methods[rapid.IntRange(0, len(methods)-1).Draw(t, "method")]
		r := rules[method.Name()]
		grant := &Grant{Prefix: "a/b/", Rights: rapid.SliceOfNDistinct(rapid.SampledFrom(allRights), 1, 3, rapid.ID).Draw(t, "rights")}
		isAllowed := !slices.ContainsFunc(r.rights, func(right Right) bool { return !slices.Contains(grant.Rights, right) })
		values := map[string]string{}
		for _, operand := range slices.Concat(r.workspaces, r.optionalWorkspaces) {
			if rapid.IntRange(0, 5).Draw(t, "is set") == 0 {
				isAllowed = isAllowed && !slices.Contains(r.workspaces, operand)
				continue
			}
			values[operand] = rapid.SampledFrom(names).Draw(t, operand)
			isAllowed = isAllowed && isInsideByName[values[operand]]
		}
		if err := r.authorize(grant, newRequest(t, method, values)); isAllowed {
			require.NoError(t, err)
		} else {
			require.True(t, apierror.HasCode(err, apierror.PermissionDenied), "%s gave %v", method.Name(), err)
		}
	})
}

func TestListingIsNarrowedToThePrefix(t *testing.T) {
	r, grant := rules["ListWorkspaces"], &Grant{Prefix: "acme/", Rights: allRights}
	for requested, expected := range map[string]string{"": "acme/", "ac": "acme/", "acme": "acme/", "acme/": "acme/", "acme/x": "acme/x", "acme2": "", "b/": ""} {
		request := &pb.ListWorkspacesRequest{Prefix: requested}
		if err := r.authorize(grant, request); expected == "" {
			assert.True(t, apierror.HasCode(err, apierror.PermissionDenied), "prefix %q gave %v", requested, err)
		} else if assert.NoError(t, err) {
			assert.Equal(t, expected, request.GetPrefix())
		}
	}
}
