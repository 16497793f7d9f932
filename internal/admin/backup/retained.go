package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/verify"
	"github.com/quillfern/snapws/proto/pb"
)

// indexKeyPrefix sorts after the key of every row of a state.
const indexKeyPrefix = "\xff"

// scratchState is a temporary database with the state of one backup at a time, and the indexes of the packs of all.
// Neither needs to fit in memory.
type scratchState struct {
	directory string
	database  *pebble.DB
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openScratchState() (*scratchState, error) {
	directory, err := os.MkdirTemp("", "snapws-verify")
	if err != nil {
		return nil, err
	}
	database, err := pebble.Open(directory, &pebble.Options{DisableWAL: true, Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &scratchState{directory, database}, nil
}

func (s *scratchState) close() {
	if err := errors.Join(s.database.Close(), os.RemoveAll(s.directory)); err != nil {
		slog.Warn("cannot remove the temporary copy of a backup's state", "directory", s.directory, "error", err)
	}
}

func (s *scratchState) saveIndex(object string, encoded []byte) error {
	return s.database.Set([]byte(indexKeyPrefix+object), encoded, pebble.NoSync)
}

// loadIndex returns the index of the object that record has for listed, or nil if there is none.
func (s *scratchState) loadIndex(record *pb.BackupRecord, listed *pb.Pack) (*pack.Index, error) {
	source := proto.CloneOf(listed)
	object, isStored := locatePack(record, source)
	if !isStored {
		return nil, nil
	}
	layout, err := pack.ParseLayout(source)
	if err != nil {
		return nil, err
	}
	encoded, closer, err := s.database.Get([]byte(indexKeyPrefix + object))
	if err != nil {
		return nil, fmt.Errorf("the index of object %s: %w", object, err)
	}
	defer closer.Close()
	return pack.ParseIndex(layout, slices.Clone(encoded))
}

// checkRetainedFiles returns the problems of the files that a restore of record could not read. It follows a verifyBackup without problems.
// lost_packs only explains a missing chunk: no file may need such a pack, and an earlier release could lose chunks without listing one.
func (v *verifier) checkRetainedFiles(ctx context.Context, record *pb.BackupRecord) (problems []string, _ error) {
	database := v.scratch.database
	if err := database.DeleteRange(nil, []byte(indexKeyPrefix), pebble.NoSync); err != nil {
		return nil, err
	}
	if err := visitRows(ctx, v.store, record, func(row *pb.StateRow) error { return database.Set(row.GetKey(), row.GetValue(), pebble.NoSync) }); err != nil {
		return nil, err
	}
	findings, err := verify.CheckState(ctx, state.NewView(database), func(listed *pb.Pack) (*pack.Index, error) { return v.scratch.loadIndex(record, listed) })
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
