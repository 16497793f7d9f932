package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/verify"
	"github.com/quillfern/snapws/proto/pb"
)

// checkRetainedFiles returns the problems of the files that a restore of record could not read. It follows a verifyBackup without problems.
// lost_packs only explains a missing chunk: no file may need such a pack, and an earlier release could lose chunks without listing one.
func (v *verifier) checkRetainedFiles(ctx context.Context, record *pb.BackupRecord) (problems []string, _ error) {
	if err := v.scratch.deleteRows(); err != nil {
		return nil, err
	}
	if err := visitRows(ctx, v.store, record, func(row *pb.StateRow) error { return v.scratch.set(ctx, row.GetKey(), row.GetValue()) }); err != nil {
		return nil, err
	}
	loadIndex := func(listed *pb.Pack) (*pack.Index, error) { return v.scratch.loadIndex(record, listed) }
	findings, err := verify.CheckState(ctx, state.NewView(v.scratch.database), loadIndex)
	if err != nil {
		return nil, err
	}
	var lostPacks []string
	for _, finding := range findings {
		if finding.MissingChunks != "" {
			previousCount := len(lostPacks)
			for _, listed := range finding.Packs {
				if name := getPackName(listed); slices.Contains(record.GetLostPacks(), name) {
					lostPacks = append(lostPacks, name)
				}
			}
			if len(lostPacks) == previousCount {
				finding.Problems = append(finding.Problems, finding.MissingChunks)
			}
		}
		for _, problem := range finding.Problems {
			problems = append(problems, fmt.Sprintf("backup %q: workspace %q: %s", record.GetName(), finding.Workspace, problem))
		}
	}
	slices.Sort(lostPacks)
	for _, name := range slices.Compact(lostPacks) {
		problems = append(problems, fmt.Sprintf("backup %q: the cluster had lost %s, so files that need its missing chunks are unreadable after a restore",
			record.GetName(), name))
	}
	return problems, nil
}
