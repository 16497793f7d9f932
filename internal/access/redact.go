package access

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// An operator's fork or undelete can relate a workspace inside a prefix to one outside it. This file removes the name of the other one.

const redactedName = "(outside the prefix)"

// getNamePattern matches the forms in which errors name a workspace.
var getNamePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(workspaces?|fork of|--to-fork from|recovered as) ("[^"]*")`)
})

func (g *Grant) redactError(err error) error {
	redacted, pattern := apierror.From(err), getNamePattern()
	redacted.Message = pattern.ReplaceAllStringFunc(redacted.Message, func(match string) string {
		parts := pattern.FindStringSubmatch(match)
		if name, err := strconv.Unquote(parts[2]); err == nil && g.Covers(name) {
			return match
		}
		return parts[1] + " " + redactedName
	})
	return redacted
}

// redactResponse changes message in place. It replaces a GenerationInfo, which the watches of a workspace share.
func (g *Grant) redactResponse(message any) {
	switch response := message.(type) {
	case *pb.WorkspaceInfo:
		if response.RootId = nil; !g.Covers(response.GetForkSource().GetWorkspace()) {
			response.ForkSource = nil
		}
	case *pb.ListWorkspacesResponse:
		for _, workspace := range response.GetWorkspaces() {
			g.redactResponse(workspace)
		}
	case *pb.ReadLogResponse:
		for index, info := range response.GetGenerations() {
			response.Generations[index] = g.redactGeneration(info)
		}
	case *pb.GenerationChanges:
		response.Info = g.redactGeneration(response.GetInfo())
	case *pb.PurgeResponse:
		response.Remaining = g.redactHolders(response.GetRemaining())
	}
}

func (g *Grant) redactGeneration(info *pb.GenerationInfo) *pb.GenerationInfo {
	var source string
	var sourceGeneration uint64
	if info.GetGeneration() != 1 {
		return info
	}
	if _, err := fmt.Sscanf(info.GetMessage(), format.ForkMessage, &source, &sourceGeneration); err != nil || g.Covers(source) {
		return info
	}
	info = proto.CloneOf(info)
	info.Message, info.Source, info.SourceGeneration = "fork of a workspace outside the prefix", "", 0
	return info
}

// redactHolders leaves one holder without a name for each kind that it hides, so that the purge does not appear complete.
// The ID of a checkpoint does not say whose it is.
func (g *Grant) redactHolders(holders []*pb.ContentHolder) (visible []*pb.ContentHolder) {
	for _, holder := range holders {
		isNode := holder.GetKind() == "storage" || holder.GetKind() == "executor"
		if isNode || g.Covers(holder.GetName()) {
			visible = append(visible, holder)
		} else if !slices.ContainsFunc(visible, func(other *pb.ContentHolder) bool {
			return other.GetKind() == holder.GetKind() && other.GetName() == ""
		}) {
			visible = append(visible, &pb.ContentHolder{Kind: holder.GetKind()})
		}
	}
	return visible
}
