package scale

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	directoryCount = 40
	// importedFileBytes is small, because storage's state does not depend on the size of a packed chunk.
	importedFileBytes = 16
	firstModifiedTime = 1_700_000_000_000_000_000
)

func (c Config) getWorkspacePrefix() string { return c.Namespace + "/w" }

func (c Config) getWorkspaceName(index int) string {
	return c.getWorkspacePrefix() + strconv.Itoa(index)
}

func (c Config) getWorkspaceID(index int) id.Workspace {
	hash := chunk.ComputeHash([]byte(c.getWorkspaceName(index)))
	return id.AddCell(id.Workspace(hash[:id.Size]), c.Cell)
}

func (b *benchmark) assignNamespace(ctx context.Context) error {
	assignment := &pb.AssignNamespace{Name: manifest.GetNamespace(b.getWorkspacePrefix()), Cell: new(uint32(b.Cell))}
	cell, err := b.executors[0].cells.CreateNamespace(ctx, assignment)
	if err == nil && cell.Index != b.Cell {
		return apierror.New(apierror.AlreadyExists, "namespace %q is in cell %d, and --cell is %d: use another --namespace", assignment.GetName(), cell.Index, b.Cell)
	}
	return err
}

// getImportIndex returns the index of the first workspace of index's family.
func (c Config) getImportIndex(index int) int { return index - index%c.FamilySize }

func getFilePath(fileIndex int) string {
	return fmt.Sprintf("source/package%02d/module_%06d.py", fileIndex%directoryCount, fileIndex)
}

// generateFile returns the entry and the incompressible content that seed determines.
func generateFile(fileIndex int, seed uint64, size int) (manifest.Entry, []byte) {
	source, content := rand.NewPCG(seed, uint64(fileIndex)), make([]byte, 0, size+8)
	for len(content) < size {
		content = binary.LittleEndian.AppendUint64(content, source.Uint64())
	}
	return newFileEntry(getFilePath(fileIndex), content[:size], firstModifiedTime+int64(seed>>16)), content[:size]
}

func newFileEntry(path string, content []byte, modifiedNanos int64) manifest.Entry {
	return manifest.Entry{Path: path, Kind: manifest.File, Mode: 0o644, Size: int64(len(content)), ModifiedNanos: modifiedNanos, Chunks: chunk.Split(content)}
}

func compareEntries(a, b manifest.Entry) int { return strings.Compare(a.Path, b.Path) }

// generateImport returns generation 1 of the family that starts at importIndex, in path order, with the content of its chunks.
func (c Config) generateImport(importIndex int) (entries []manifest.Entry, contents map[chunk.Hash][]byte) {
	entries, contents = []manifest.Entry{{Path: "source", Kind: manifest.Directory, Mode: 0o755}}, map[chunk.Hash][]byte{}
	for fileIndex := range directoryCount {
		directory, _ := manifest.SplitPath(getFilePath(fileIndex))
		entries = append(entries, manifest.Entry{Path: directory, Kind: manifest.Directory, Mode: 0o755})
	}
	for fileIndex := range c.FileCount {
		entry, content := generateFile(fileIndex, uint64(importIndex), importedFileBytes)
		entries, contents[entry.Chunks[0]] = append(entries, entry), content
	}
	slices.SortFunc(entries, compareEntries)
	return entries, contents
}

// createWorkspaces sets the first generation of each model. It reuses the workspaces of an earlier process.
func (b *benchmark) createWorkspaces(ctx context.Context) error {
	for request := (&pb.ListWorkspacesRequest{Prefix: b.getWorkspacePrefix()}); ; {
		page, err := storageclient.Read(ctx, b.executors[0].storage, func(ctx context.Context, api storageAPI) (*pb.ListWorkspacesResponse, error) {
			return api.ListWorkspaces(ctx, request)
		})
		if err != nil {
			return err
		}
		for _, info := range page.GetWorkspaces() {
			index, err := strconv.Atoi(strings.TrimPrefix(info.GetName(), b.getWorkspacePrefix()))
			if err == nil && index >= 0 && index < b.WorkspaceCount {
				b.workspaces[index].setFirstGeneration(info.GetGeneration())
			}
			request = &pb.ListWorkspacesRequest{Prefix: b.getWorkspacePrefix(), After: info.GetName()}
		}
		if !page.GetMore() {
			break
		}
	}
	createMissing := func(isImport bool, workerCount int, create func(context.Context, *executor, int) error) error {
		return runParallel(ctx, b.WorkspaceCount, workerCount, func(ctx context.Context, index int) error {
			if b.workspaces[index].firstGeneration != 0 || isImport != (b.getImportIndex(index) == index) {
				return nil
			}
			b.workspaces[index].setFirstGeneration(1)
			return create(ctx, b.executors[index%min(len(b.executors), workerCount+1)], index)
		})
	}
	if err := createMissing(true, 16, b.importWorkspace); err != nil {
		return err
	}
	return createMissing(false, 256, b.forkWorkspace)
}

func (b *benchmark) importWorkspace(ctx context.Context, e *executor, index int) error {
	entries, contents := b.generateImport(index)
	var refs []chunk.Ref
	for _, entry := range entries {
		for _, ref := range entry.AllChunks() {
			refs = append(refs, ref)
		}
	}
	packs, err := e.packs.Upload(ctx, refs, func(refIndex int, _ []byte) ([]byte, error) { return contents[refs[refIndex].Hash], nil })
	if err != nil {
		return err
	}
	stageID, workspaceID := id.New[id.Request](), b.getWorkspaceID(index).Bytes()
	e.session.Hold(stageID)
	defer e.session.Release(stageID)
	payload := &pb.Payload{StageId: stageID.Bytes()}
	for batch := range slices.Chunk(entries, manifest.MaxBatchChanges) {
		stage := &pb.StageDelta{StageId: payload.StageId, BatchIndex: payload.BatchCount, WorkspaceId: workspaceID, Delta: &pb.Delta{Packs: packs}}
		for _, entry := range batch {
			stage.Delta.Changes = append(stage.Delta.Changes, &pb.Change{Entry: entry.ToProto()})
		}
		if _, err := e.submit(ctx, &pb.Command{Operation: &pb.Command_StageDelta{StageDelta: stage}}); err != nil {
			return err
		}
		payload.BatchCount, packs = payload.BatchCount+1, nil
	}
	_, err = e.submit(ctx, &pb.Command{Operation: &pb.Command_CreateWorkspace{CreateWorkspace: &pb.CreateWorkspace{
		Name: b.getWorkspaceName(index), WorkspaceId: workspaceID, Payload: payload,
	}}})
	return err
}

func (b *benchmark) forkWorkspace(ctx context.Context, e *executor, index int) error {
	_, err := e.submit(ctx, &pb.Command{Operation: &pb.Command_ForkWorkspace{ForkWorkspace: &pb.ForkWorkspace{
		Source: b.getWorkspaceName(b.getImportIndex(index)), Generation: 1, Name: b.getWorkspaceName(index), WorkspaceId: b.getWorkspaceID(index).Bytes(),
	}}})
	return err
}
