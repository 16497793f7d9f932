package access

import (
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A rule says which tokens may make one call. Its operands are paths of string fields in the first request, as in "put.workspace".
type rule struct {
	// rights must all be in the token. Without any, no token may make the call.
	rights []Right
	// selectRights, if set, replaces rights for one request.
	selectRights func(request proto.Message) []Right
	// workspaces must be inside the prefix, and so must the optionalWorkspaces that are set.
	workspaces, optionalWorkspaces []string
	// prefix selects the results of a listing, and is narrowed to the token's.
	prefix string
	// source is a bytes field that names a directory for the server to read, and must be empty. The server would read it with the
	// permissions of the socket's peer, which may forward the token, and those reach other prefixes' mounts and the cache.
	source string
	// isConfinedByHandler marks a request that names its object by a directory or an ID. Its handler applies GetGrant or GetPrefix.
	isConfinedByHandler bool
	// needsExecutor marks a call that needs a mount, a cache or a path of the host.
	needsExecutor bool
	// isEndless marks a stream that only its caller ends. findRule sets isStream.
	isEndless, isStream bool
}

var (
	read, write, admin = []Right{Read}, []Right{Write}, []Right{Admin}
	workspaceField     = []string{"workspace"}

	readWorkspace       = rule{rights: read, workspaces: workspaceField}
	writeWorkspace      = rule{rights: write, workspaces: workspaceField}
	administerWorkspace = rule{rights: admin, workspaces: workspaceField}
	readOnExecutor      = rule{rights: read, workspaces: workspaceField, needsExecutor: true}
	readMount           = rule{rights: read, isConfinedByHandler: true, needsExecutor: true}
	writeMount          = rule{rights: write, isConfinedByHandler: true, needsExecutor: true}
	commitMount         = rule{rights: write, isConfinedByHandler: true, needsExecutor: true, optionalWorkspaces: []string{"to_fork"}}
	operatorOnly        = rule{}
)

// rules is the authorization table: it has each method of ExecutorService. A method that it lacks is denied, and fails a test.
var rules = map[protoreflect.Name]rule{
	"ListWorkspaces":  {rights: read, prefix: "prefix"},
	"ListUsage":       {rights: read, prefix: "prefix", optionalWorkspaces: workspaceField},
	"ListQuotas":      {rights: read, prefix: "prefix"},
	"ListCheckpoints": readWorkspace,
	"ListFiles":       readWorkspace,
	"ReadFile":        readWorkspace,
	"ReadLog":         readWorkspace,
	"ReadPatch":       readWorkspace,
	"Diff":            readWorkspace,
	"Export":          readWorkspace,
	"Watch":           {rights: read, workspaces: workspaceField, isEndless: true},

	"Create":        {rights: write, workspaces: workspaceField, source: "source_directory"},
	"CreateFromTar": {rights: write, workspaces: []string{"create.workspace"}},
	"Put":           {rights: write, workspaces: []string{"put.workspace"}},
	"CommitFiles":   {rights: write, workspaces: []string{"commit_files.workspace"}},
	"Merge":         {rights: write, workspaces: workspaceField, optionalWorkspaces: []string{"fork", "options.to_fork"}},
	"Fork":          {rights: write, workspaces: []string{"workspace", "source"}},
	"Restore":       writeWorkspace,
	"Tag":           writeWorkspace,
	"Undelete":      {rights: write, workspaces: workspaceField, optionalWorkspaces: []string{"new_name"}},
	"LookupCommit":  {rights: write, workspaces: workspaceField, optionalWorkspaces: []string{"to_fork"}},

	"Configure":           {rights: admin, selectRights: selectConfigureRights, workspaces: workspaceField},
	"UpdateRules":         administerWorkspace,
	"UpdateLabels":        administerWorkspace,
	"UpdateConfiguration": administerWorkspace,
	"Delete":              administerWorkspace,
	"Purge":               administerWorkspace,
	"DeleteCheckpoint":    {rights: admin, isConfinedByHandler: true},

	"GetProgress": {rights: read, selectRights: func(proto.Message) []Right { return nil }, isConfinedByHandler: true},
	"CheckFields": {rights: read, selectRights: func(proto.Message) []Right { return nil }, isConfinedByHandler: true}, // It names no object.

	"Mount":              {rights: read, selectRights: selectMountRights, workspaces: workspaceField, needsExecutor: true},
	"HoldReservation":    {rights: write, workspaces: workspaceField, needsExecutor: true, isEndless: true},
	"Prefetch":           readOnExecutor,
	"Locate":             readOnExecutor,
	"ListMounts":         readMount,
	"ListProtectedPaths": readMount,
	"GetStatus":          readMount,
	"Check":              readMount,
	"Renew":              readMount,
	"Rebase":             readMount,
	"CancelMount":        readMount,
	"Unmount":            readMount,
	"BeginCommit":        commitMount,
	"Commit":             commitMount,
	"CommitPaths":        commitMount,
	"AcknowledgeCommit":  writeMount,
	"CancelCommit":       writeMount,
	"AbortCommit":        writeMount,
	"Checkpoint":         writeMount,

	"CheckpointMounts":   operatorOnly,
	"CompareSource":      operatorOnly, // It reads a directory of the host.
	"SetDraining":        operatorOnly,
	"CheckStop":          operatorOnly,
	"CreateNamespace":    operatorOnly,
	"ListNamespaces":     operatorOnly,
	"SetQuota":           operatorOnly,
	"Collect":            operatorOnly,
	"Verify":             operatorOnly,
	"GetClusterStatus":   operatorOnly,
	"ListOpenMounts":     operatorOnly,
	"ListContendedPaths": operatorOnly,
}

// selectConfigureRights lets a reader see the configuration.
func selectConfigureRights(request proto.Message) []Right {
	if proto.Equal(request, &pb.ConfigureRequest{Workspace: request.(*pb.ConfigureRequest).GetWorkspace()}) {
		return read
	}
	return admin
}

// selectMountRights requires Write for a writable mount, whose mount socket commits without a token.
func selectMountRights(request proto.Message) []Right {
	if request.(*pb.MountRequest).GetReadOnly() {
		return read
	}
	return []Right{Read, Write}
}

func getService() protoreflect.ServiceDescriptor {
	return pb.File_executor_proto.Services().ByName("ExecutorService")
}

func findRule(server Server, procedure string) (*rule, error) {
	name := protoreflect.Name(strings.TrimPrefix(procedure, "/"+string(getService().FullName())+"/"))
	found, method := rules[name], getService().Methods().ByName(name)
	if method == nil || len(found.rights) == 0 {
		return nil, apierror.New(apierror.PermissionDenied, "no token permits the call %.64q: an operator makes it on an executor's socket", path.Base(procedure))
	}
	if found.needsExecutor && server == Gateway {
		return nil, apierror.New(apierror.PermissionDenied, "a gateway does not serve %s, which needs an executor: use its socket, without an endpoint", name)
	}
	found.isStream = method.IsStreamingClient() || method.IsStreamingServer()
	return &found, nil
}

// authorize does not read storage, so its result is the same whether or not a workspace exists. It narrows the prefix of a listing.
func (r *rule) authorize(grant *Grant, request proto.Message) error {
	rights := r.rights
	if r.selectRights != nil {
		rights = r.selectRights(request)
	}
	for _, right := range rights {
		if !slices.Contains(grant.Rights, right) {
			return newDenial("the call needs the right %q, and the token allows %q", right, grant.Rights)
		}
	}
	for index, operand := range slices.Concat(r.workspaces, r.optionalWorkspaces) {
		message, field := findField(request, operand)
		name := message.Get(field).String()
		if name == "" && index >= len(r.workspaces) {
			continue
		} else if !grant.Covers(name) {
			return newDenial("the request's %s is outside the token's prefix %q", field.Name(), grant.Prefix)
		} else if err := manifest.ValidateName("workspace", name); err != nil {
			return err
		}
	}
	if r.source != "" {
		if message, field := findField(request, r.source); message.Has(field) {
			return apierror.New(apierror.PermissionDenied, "no token lets the server read its host's files, and the request has a %s: "+
				"send a tar archive, as in `tar -C DIR -c . | snapws create NAME --from-tar -`", field.Name())
		}
	}
	if r.prefix == "" {
		return nil
	}
	message, field := findField(request, r.prefix)
	if prefix := message.Get(field).String(); strings.HasPrefix(grant.Prefix, prefix) {
		message.Set(field, protoreflect.ValueOfString(grant.Prefix))
	} else if !grant.Covers(prefix) {
		return apierror.New(apierror.PermissionDenied, "the request's prefix is outside the token's prefix %q", grant.Prefix)
	}
	return nil
}

// findField returns the field at operand and its message, which is empty if the request lacks it.
func findField(request proto.Message, operand string) (message protoreflect.Message, field protoreflect.FieldDescriptor) {
	message = request.ProtoReflect()
	for name := range strings.SplitSeq(operand, ".") {
		if field != nil {
			message = message.Get(field).Message()
		}
		field = message.Descriptor().Fields().ByName(protoreflect.Name(name))
	}
	return message, field
}
