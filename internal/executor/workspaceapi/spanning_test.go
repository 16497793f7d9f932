package workspaceapi

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

// scanPage reads up to scanCount of the sorted names that follow after, and returns those that match, as a listing by labels does.
func scanPage(names []string, isMatch map[string]bool, after string, scanCount int) *pb.ListWorkspacesResponse {
	page := &pb.ListWorkspacesResponse{}
	for _, name := range names {
		if name <= after {
			continue
		} else if page.More = scanCount == 0; page.More {
			break
		} else if isMatch[name] {
			page.Workspaces = append(page.Workspaces, &pb.WorkspaceInfo{Name: name})
		}
		page.NextAfter, scanCount = name, scanCount-1
	}
	return page
}

func TestMergedPagesHaveEachNameOnce(t *testing.T) {
	for seed := range uint64(200) {
		random, isMatch := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
		var cells [3][]string
		var expected, actual []string
		for index := range random.IntN(40) {
			name, cell := fmt.Sprintf("%02d", index), random.IntN(len(cells))
			if cells[cell], isMatch[name] = append(cells[cell], name), random.IntN(3) > 0; isMatch[name] {
				expected = append(expected, name)
			}
		}
		for after := []byte{}; after != nil; {
			var pages []*pb.ListWorkspacesResponse
			for _, names := range cells {
				pages = append(pages, scanPage(names, isMatch, string(after), 1+random.IntN(5)))
			}
			var merged []*pb.WorkspaceInfo
			merged, after = MergePages(pages, func(page *pb.ListWorkspacesResponse) ([]*pb.WorkspaceInfo, string) {
				return page.GetWorkspaces(), page.GetNextAfter()
			}, func(info *pb.WorkspaceInfo) []byte { return []byte(info.GetName()) })
			for _, info := range merged {
				actual = append(actual, info.GetName())
			}
		}
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}
