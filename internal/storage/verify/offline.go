package verify

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// A Finding describes a workspace that cannot be read completely.
type Finding struct {
	Workspace string
	// Problems concern its manifests and inline chunks.
	Problems []string
	// MissingChunks is empty if its packs have every other chunk of its retained generations. Otherwise it names the first file that lacks one.
	MissingChunks string
	// Packs has its packs and their lost parts, if MissingChunks is set.
	Packs []*pb.Pack
}

// CheckState checks the workspaces of a state that no node serves, such as a backup's. loadIndex returns nil for a pack that is unreadable.
func CheckState(ctx context.Context, view *state.View, loadIndex func(*pb.Pack) (*pack.Index, error)) (findings []Finding, _ error) {
	workspaces, err := listWorkspaces(view, "")
	if err != nil {
		return nil, err
	}
	for _, workspace := range workspaces {
		snapshot, err := readSnapshot(ctx, view, id.Workspace(workspace.GetId()), nil)
		if err != nil {
			return nil, err
		}
		for _, record := range snapshot.packs {
			index, err := loadIndex(record)
			if err != nil {
				return nil, err
			}
			for position := 0; index != nil && position < index.Len(); position++ {
				delete(snapshot.packedChunks, index.GetRef(position))
			}
		}
		finding := Finding{Workspace: workspace.GetName(), Problems: slices.Concat(snapshot.manifestProblems, snapshot.chunkProblems)}
		if uses := slices.Collect(maps.Values(snapshot.packedChunks)); len(uses) > 0 {
			first := slices.MinFunc(uses, func(a, b chunkUse) int {
				return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.path, b.path))
			})
			finding.MissingChunks = fmt.Sprintf("%d chunk(s) are missing, the first in %s", len(uses), first)
			lostParts, err := view.ListLostParts(id.Workspace(workspace.GetId()))
			if finding.Packs = slices.Concat(snapshot.packs, lostParts); err != nil {
				return nil, err
			}
		}
		if len(finding.Problems) > 0 || finding.MissingChunks != "" {
			findings = append(findings, finding)
		}
	}
	return findings, nil
}
