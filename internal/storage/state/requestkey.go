package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// A request key is the user's name for a request, and unlike a request ID it can be repeated from any executor.
// It is unique among the commits of one workspace, or among the commands that create a workspace of one name.

// listScopedKeys returns the keys under which the command's request_key can be recorded, starting with the command's own.
func listScopedKeys(command *pb.Command) [][]byte {
	if command.GetRequestKey() == "" {
		return nil
	}
	makeScopedKey := func(scope string) []byte {
		return makeKey(tableRequestKey, []byte(scope), separator, []byte(command.RequestKey))
	}
	switch operation := command.GetOperation().(type) {
	case *pb.Command_Commit:
		return [][]byte{makeScopedKey("c" + string(operation.Commit.GetWorkspaceId()))}
	case *pb.Command_CreateWorkspace:
		return [][]byte{makeScopedKey("n" + operation.CreateWorkspace.GetName()), makeScopedKey("f" + operation.CreateWorkspace.GetName())}
	case *pb.Command_ForkWorkspace:
		return [][]byte{makeScopedKey("f" + operation.ForkWorkspace.GetName()), makeScopedKey("n" + operation.ForkWorkspace.GetName())}
	default:
		return nil
	}
}

// findKeyedResult returns the answer to a command whose request_key was used before, or nil.
// That is the first result, or a refusal if that result would be untrue for this command.
func (s *store) findKeyedResult(global *pb.GlobalRecord, command *pb.Command) *pb.Result {
	for index, key := range listScopedKeys(command) {
		isOwnScope := index == 0
		encoded := s.get(key)
		if encoded == nil {
			continue
		}
		first := s.decodeResult(encoded)
		if err := s.checkRepeat(command, first, isOwnScope); err != nil {
			first = newRefusal(err)
		}
		first.Replayed = true
		return first
	}
	return nil
}

func (s *store) checkRepeat(command *pb.Command, first *pb.Result, isOwnScope bool) error {
	description, firstDescription := command.RequestDescription, first.RequestDescription
	if description != "" && firstDescription != "" && description != firstDescription {
		return apierror.New(apierror.InvalidArgument, "request ID %q was used for a %s, and this is a %.1024s", command.RequestKey, firstDescription, description)
	}
	if !isOwnScope {
		return apierror.New(apierror.InvalidArgument, "request ID %q was used for another operation on this workspace", command.RequestKey)
	}
	isNew := func(argument uint64) bool { return !slices.Contains(first.RequestArguments, argument) }
	if len(first.RequestArguments) > 0 && slices.ContainsFunc(command.RequestArguments, isNew) {
		return apierror.New(apierror.InvalidArgument, "request ID %q was used for a %s with another source, path or precondition",
			command.RequestKey, firstDescription)
	}
	if info := first.Workspace; info != nil {
		if workspace := s.getWorkspace(info.Id); workspace.GetName() != info.Name || workspace.GetStatus() != statusLive {
			return apierror.New(apierror.NotFound, "request ID %q gave generation %d of workspace %q, which has been deleted since",
				command.RequestKey, first.Generation.GetGeneration(), info.Name)
		}
	}
	return nil
}

// recordKeyedResult makes result that of the request's key, unless the key has one or the sender will try again.
func (t *transaction) recordKeyedResult(r request, result *pb.Result) {
	keys := listScopedKeys(r.Command)
	if keys == nil || result.Replayed || !t.isFinalForKey(r.Command, result) {
		return
	}
	result = proto.CloneOf(result)
	result.RequestDescription = r.RequestDescription
	// A commit without changes may take the key for a request that has arguments. Since version 5, only one whose own list has just the marker does.
	hasArguments := len(r.RequestArguments) > 1 && t.isActive(format.StateVersion5)
	if len(r.RequestArguments) <= format.MaxRequestArguments && (r.GetCommit().GetUnchangedGeneration() == 0 || hasArguments) {
		result.RequestArguments = r.RequestArguments
	}
	report := cmp.Or(r.GetCommit().GetSkippedReport(), r.GetCreateWorkspace().GetSkippedReport())
	if result.Error == nil && t.isActive(format.StateVersion5) && proto.Size(report) <= format.MaxSkippedReportBytes {
		result.SkippedReport = report
	}
	value, chargedName := t.encodeResult(result), t.getChargedName(r.Command, result)
	t.set(keys[0], value)
	t.startTimer(timerRequestKey, t.global.Clock, keys[0], t.chargeResult(chargedName, 2*len(keys[0])+len(value)+len(chargedName)))
}

// isFinalForKey excludes the refusals after which the sender tries again with the same request_key.
// Since version 2 that is each refusal of a commit except a conflict: the others concern one mount or one moment, as base_expired does.
func (t *transaction) isFinalForKey(command *pb.Command, result *pb.Result) bool {
	code := apierror.Code(result.Error.GetCode())
	if result.Error != nil && command.GetCommit() != nil && code != apierror.Conflict {
		return false
	}
	if code == apierror.LimitExceeded && t.isActive(format.StateVersion4) { // A quota can have room later.
		return false
	}
	return result.Error == nil || !command.GetCommit().GetProvisional() && !code.IsRetryable() && code != apierror.UploadExpired
}
