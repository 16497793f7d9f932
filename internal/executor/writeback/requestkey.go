package writeback

import (
	"cmp"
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
	return digestPreconditions(request.GetRequireUnchanged(), request.GetRequireHead(), l.requestArguments...)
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

// claimRequestKey records the key of a commit that has nothing to write, so that a repeated run does not execute again.
// It returns the result of an earlier commit with that key, or nil.
func (l *CommitState) claimRequestKey(ctx context.Context, request *pb.CommitRequest, generation uint64) (*pb.Result, error) {
	key := request.GetRequestKey()
	lookup := newCommitLookup(l.workspaceID.Bytes(), key, l.requestDescription)
	command := l.storage.NewCommand()
	command.RequestKey, command.RequestDescription, command.Operation = key, l.requestDescription, lookup.Operation
	command.RequestArguments, command.GetCommit().UnchangedGeneration = l.listRequestArguments(request), generation
	response, err := l.storage.Propose(ctx, &pb.ProposeRequest{Command: command})
	result := response.GetResult()
	if err = cmp.Or(apierror.FromProto(result.GetError()), err); err != nil || !result.GetReplayed() {
		return nil, err
	}
	return result, nil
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
