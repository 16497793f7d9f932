package writeback

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// Storage records a description with each request key, and refuses a repeat that has another.
// The descriptions are therefore a stored format, and must not change between builds.
const (
	commitDescription = "commit"
	createDescription = "create"
	// selectionArgument is among the request_arguments of a mount's commit of some paths.
	selectionArgument = "some paths"
)

func describeRestore(generation uint64) string {
	return fmt.Sprintf("restore of generation %d", generation)
}

func describeCommitToFork(source string) string {
	return fmt.Sprintf("commit --to-fork from %q", source)
}

// DescribeFork returns the request description of a fork.
func DescribeFork(fork *pb.ForkWorkspace) string {
	if fork.GetGeneration() == 0 {
		return fmt.Sprintf("fork of %q", fork.GetSource())
	}
	return fmt.Sprintf("fork of %q at generation %d", fork.GetSource(), fork.GetGeneration())
}

// digestArguments returns the request_arguments of a command. Like the descriptions, they are a stored format.
func digestArguments(arguments ...string) []uint64 {
	arguments = slices.Compact(slices.Sorted(slices.Values(arguments)))
	if len(arguments) >= format.MaxRequestArguments {
		arguments = []string{fmt.Sprintf("%q", arguments)}
	}
	digests := []uint64{0} // It tells a request without arguments from one that recorded none.
	for _, argument := range arguments {
		hash := chunk.ComputeHash([]byte(argument))
		digests = append(digests, binary.BigEndian.Uint64(hash[:]))
	}
	return digests
}

// listRequestArguments returns the request_arguments of a commit, which only one with a key has.
func (l *CommitState) listRequestArguments(request *pb.CommitRequest) []uint64 {
	if request.GetRequestKey() == "" {
		return nil
	}
	arguments := l.requestArguments
	if paths := request.GetPaths(); len(paths) > 0 && l.proposal == nil {
		sortedPaths := slices.CompactFunc(slices.SortedFunc(slices.Values(paths), slices.Compare), slices.Equal)
		arguments = []string{selectionArgument, fmt.Sprintf("paths %q", sortedPaths)}
	}
	return digestPreconditions(request.GetRequireUnchanged(), request.GetRequireHead(), arguments...)
}

// findFirstResult returns what storage has recorded under the key of request, or nil, and the request_arguments for which it replays that.
// The result has an error if it is a conflict, or if the key was used for another request.
func (l *CommitState) findFirstResult(ctx context.Context, request *pb.CommitRequest) (_ *pb.Result, arguments []uint64, _ error) {
	lookup := newCommitLookup(l.workspaceID.Bytes(), request.GetRequestKey(), l.requestDescription)
	lookup.RequestArguments = l.listRequestArguments(request)
	first, err := l.lookUpRequest(ctx, lookup)
	if first != nil && apierror.HasCode(err, apierror.InvalidArgument) && len(request.GetPaths()) > 0 && l.proposal == nil {
		// A first commit that recorded no selection covers any: it saved every path, or an earlier release sent it.
		lookup.RequestArguments = digestPreconditions(request.GetRequireUnchanged(), request.GetRequireHead())
		whole, err := l.lookUpRequest(ctx, lookup)
		if whole == nil {
			return nil, nil, err
		} else if !slices.Contains(whole.GetRequestArguments(), digestArguments(selectionArgument)[1]) {
			first = whole
		}
	}
	if first == nil {
		return nil, nil, err
	}
	return first, lookup.GetRequestArguments(), nil
}

func digestPreconditions(requireUnchanged [][]byte, requireHead bool, otherArguments ...string) []uint64 {
	arguments := slices.Clone(otherArguments)
	for _, path := range requireUnchanged {
		arguments = append(arguments, "require-unchanged "+string(path))
	}
	if requireHead {
		arguments = append(arguments, "require-head")
	}
	return digestArguments(arguments...)
}

func newCommitLookup(workspaceID []byte, requestKey, description string) *pb.Command {
	return &pb.Command{RequestKey: requestKey, RequestDescription: description, Operation: &pb.Command_Commit{Commit: &pb.Commit{WorkspaceId: workspaceID}}}
}

func newCreateCommand(create *pb.CreateWorkspace, requestKey, description string) *pb.Command {
	return &pb.Command{RequestKey: requestKey, RequestDescription: description, Operation: &pb.Command_CreateWorkspace{CreateWorkspace: create}}
}

// LookupCommit returns the result of the commit that used the request's key, or nil.
func (w *Writer) LookupCommit(ctx context.Context, request *pb.LookupCommitRequest) (*pb.Result, error) {
	var command *pb.Command
	if request.GetToFork() != "" {
		command = newCreateCommand(&pb.CreateWorkspace{Name: request.GetToFork()}, request.GetRequestKey(), describeCommitToFork(request.GetWorkspace()))
	} else {
		workspace, err := Read(ctx, w, pbconnect.StorageServiceClient.GetWorkspace, &pb.GetWorkspaceRequest{Workspace: request.GetWorkspace()})
		if err != nil {
			return nil, err
		}
		command = newCommitLookup(workspace.GetId(), request.GetRequestKey(), commitDescription)
		command.RequestArguments = digestPreconditions(request.GetRequireUnchanged(), request.GetRequireHead())
	}
	return w.lookUpRequest(ctx, command)
}
