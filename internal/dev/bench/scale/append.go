package scale

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	appendedPath   = "notes.md"
	appendedHeader = "# Notes\n"
	// maxAppenderCount keeps the file within one chunk.
	maxAppenderCount = 6000
	// maxChainedAttempts is that of package writeback: later attempts announce no append, and so reserve the file exclusively.
	maxChainedAttempts = 2
)

func getAppendedLine(index int) []byte {
	return fmt.Appendf(nil, "run %06d has finished its own task\n", index)
}

// playAppenders mounts one generation of a new workspace in every run. Then all commit at once, each with one more line in the same file.
func (b *benchmark) playAppenders(ctx context.Context, m *measurement) error {
	workspaceID, delta := id.NewWorkspace(b.Cell), &pb.Delta{}
	name := fmt.Sprintf("%s/append-%s", b.Namespace, workspaceID)
	addFile(delta, newFileEntry(appendedPath, []byte(appendedHeader), firstModifiedTime), []byte(appendedHeader), 0)
	if _, err := b.executors[0].submit(ctx, &pb.Command{Operation: &pb.Command_CreateWorkspace{CreateWorkspace: &pb.CreateWorkspace{
		Name: name, WorkspaceId: workspaceID.Bytes(), Payload: &pb.Payload{Delta: delta},
	}}}); err != nil {
		return err
	}
	runs, generations := make([]*run, b.AppenderCount), make([]uint64, b.AppenderCount)
	if err := runParallel(ctx, len(runs), 256, func(ctx context.Context, index int) error {
		runs[index] = &run{executor: b.executors[index%b.ExecutorCount], workspaceID: workspaceID}
		_, err := runs[index].openMount(ctx, name, 1)
		return err
	}); err != nil {
		return err
	}
	if err := m.measure(ctx, func() error {
		return runParallel(ctx, len(runs), len(runs), func(ctx context.Context, index int) (err error) {
			defer runs[index].close()
			start := time.Now()
			generations[index], err = runs[index].appendLine(ctx, getAppendedLine(index))
			m.addCommit(start, err)
			return nil
		})
	}); err != nil || slices.Contains(generations, 0) {
		return err
	}
	// The file must have each line once, in the order of the generations.
	lines := make([][]byte, len(runs)+1)
	lines[0] = []byte(appendedHeader)
	for index, generation := range generations {
		if generation <= uint64(len(lines)) {
			lines[generation-1] = getAppendedLine(index)
		}
	}
	head, err := storageclient.Read(ctx, runs[0].executor.storage, func(ctx context.Context, api storageAPI) (*pb.ReadEntriesResponse, error) {
		return api.ReadEntries(ctx, runs[0].newEntriesRequest())
	})
	if err != nil {
		return err
	}
	content, err := runs[0].readAppendedFile(ctx, head)
	if err == nil && (!bytes.Equal(content, bytes.Join(lines, nil)) || bytes.Count(content, []byte("\n")) != len(lines)) {
		b.violations.add("workspace %s: %s does not have the lines of its %d commits in their order", name, appendedPath, len(runs))
	}
	return err
}

func (r *run) newEntriesRequest() *pb.ReadEntriesRequest {
	return &pb.ReadEntriesRequest{WorkspaceId: r.workspaceID.Bytes(), Paths: [][]byte{[]byte(appendedPath)}, MaxInlineBytes: chunk.MaxEncodedSize}
}

func (r *run) readAppendedFile(ctx context.Context, head *pb.ReadEntriesResponse) (content []byte, _ error) {
	entry, err := manifest.FromProto(head.GetEntries()[0].GetEntry())
	if err != nil {
		return nil, err
	}
	if inline := head.GetInlineChunks(); len(inline) > 0 {
		_, content, err = chunk.DecodeVerified(entry.Chunks[0][:], inline[0].GetData())
		return content, err
	}
	err = r.executor.packs.ReadChunks(ctx, r.workspaceID, head.GetIndex(), []chunk.Ref{entry.GetChunk(0)}, func(_ chunk.Hash, data []byte) error {
		content = bytes.Clone(data)
		return nil
	})
	return content, err
}

// appendLine sends the calls of a commit with a union merge: an optimistic attempt, and then attempts under a reservation.
func (r *run) appendLine(ctx context.Context, line []byte) (generation uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	sendAttempt := func(previous []byte, baseGeneration uint64, isPredicted bool, reservationID []byte) (*pb.GenerationInfo, error) {
		content, delta := slices.Concat(previous, line), &pb.Delta{}
		addFile(delta, newFileEntry(appendedPath, content, firstModifiedTime), content, baseGeneration)
		if isPredicted {
			delta.Changes[0].Expected = newFileEntry(appendedPath, previous, firstModifiedTime).ToProto()
		}
		return r.sendCommit(ctx, &pb.Commit{Payload: &pb.Payload{Delta: delta}, Provisional: true, ReservationId: reservationID})
	}
	info, err := sendAttempt([]byte(appendedHeader), r.generation, false, nil)
	for chainedCount := 0; apierror.HasCode(err, apierror.Conflict) || apierror.HasCode(err, apierror.Busy) && ctx.Err() == nil; {
		request := &pb.ReserveRequest{
			ReservationId: id.New[id.Reservation]().Bytes(), Read: r.newEntriesRequest(), Kind: pb.ReservationKind_RESERVATION_KIND_SHORT_MERGE,
		}
		if chainedCount < maxChainedAttempts {
			request.Append = &pb.PendingAppend{Path: []byte(appendedPath), Data: line}
		}
		head, reserveErr := storageclient.CallLeader(ctx, r.executor.storage, func(ctx context.Context, api storageAPI) (*pb.ReadEntriesResponse, error) {
			return api.Reserve(ctx, request)
		})
		if reserveErr != nil {
			return 0, fmt.Errorf("reserve %s: %w", appendedPath, reserveErr)
		}
		content, readErr := r.readAppendedFile(ctx, head)
		if readErr != nil {
			return 0, fmt.Errorf("read %s: %w", appendedPath, readErr)
		}
		isPredicted := len(head.GetPendingAppends()) > 0
		info, err = sendAttempt(slices.Concat(content, head.GetPendingAppends()), head.GetHeadGeneration(), isPredicted, request.ReservationId)
		if isPredicted && apierror.HasCode(err, apierror.Conflict) {
			chainedCount++
		}
	}
	return info.GetGeneration(), err
}
