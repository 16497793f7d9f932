package scale

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A workspaceModel records what storage returned for one workspace. A mount can precede the response to
// the commit that it shows, so the records are checked after the last scenario.
type workspaceModel struct {
	// firstGeneration is the head before the first scenario.
	firstGeneration uint64

	mutex sync.Mutex
	// acknowledgedGeneration is the newest generation in any response.
	acknowledgedGeneration uint64
	// allocatedCount counts the file indexes that commits have used. committedFiles queues those that no commit is writing.
	allocatedCount int
	committedFiles []committedFile
	commits        []commitRecord
	mounts         []mountRecord
	// hasUnknownCommit excludes the workspace from the check. The commit's failure is reported.
	hasUnknownCommit bool
}

type committedFile struct {
	index      int
	generation uint64
}

type commitRecord struct {
	generation, seed uint64
	fileIndexes      []int
	digest           []byte
}

type mountRecord struct {
	cachedGeneration, generation uint64
	digest                       []byte
	// differenceSum is the sum of hashDifference over the entries from cachedGeneration to generation.
	differenceSum uint64
}

func (m *workspaceModel) setFirstGeneration(generation uint64) {
	m.firstGeneration, m.acknowledgedGeneration = generation, generation
}

func (m *workspaceModel) getAcknowledgedGeneration() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.acknowledgedGeneration
}

func (m *workspaceModel) addMount(record mountRecord) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.mounts, m.acknowledgedGeneration = append(m.mounts, record), max(m.acknowledgedGeneration, record.generation)
}

// allocateFiles returns count files that no commit has changed after baseGeneration or is changing. It uses the first fileCount in rotation.
func (m *workspaceModel) allocateFiles(count, fileCount int, baseGeneration uint64) (fileIndexes []int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for range count {
		if m.allocatedCount >= fileCount && len(m.committedFiles) > 0 && m.committedFiles[0].generation <= baseGeneration {
			fileIndexes, m.committedFiles = append(fileIndexes, m.committedFiles[0].index), m.committedFiles[1:]
		} else {
			fileIndexes, m.allocatedCount = append(fileIndexes, m.allocatedCount), m.allocatedCount+1
		}
	}
	return fileIndexes
}

// findConflictingFile returns a file that a commit has changed after baseGeneration.
func (m *workspaceModel) findConflictingFile(baseGeneration uint64) (fileIndex int, isFound bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if count := len(m.committedFiles); count > 0 && m.committedFiles[count-1].generation > baseGeneration {
		return m.committedFiles[count-1].index, true
	}
	return 0, false
}

func (m *workspaceModel) addCommit(record commitRecord) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.commits, m.acknowledgedGeneration = append(m.commits, record), max(m.acknowledgedGeneration, record.generation)
	for _, fileIndex := range record.fileIndexes {
		m.committedFiles = append(m.committedFiles, committedFile{fileIndex, record.generation})
	}
}

func (m *workspaceModel) addUnknownCommit() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasUnknownCommit = true
}

func hashDifference(entry *pb.Entry, existed bool) uint64 {
	data := append(append(make([]byte, 0, 160), entry.GetPath()...), entry.GetChunks()...)
	for _, field := range [...]int64{int64(entry.GetKind()), int64(entry.GetMode()), entry.GetSize(), entry.GetModifiedNs()} {
		data = binary.LittleEndian.AppendUint64(data, uint64(field))
	}
	if existed {
		data = append(data, 1)
	}
	return xxhash.Sum64(data)
}

// sumDifference returns mountRecord.differenceSum, and verifies the inline chunks of page.
func sumDifference(page *pb.ManifestPage) (sum uint64, _ error) {
	if len(page.GetExisted()) != len(page.GetEntries()) {
		return 0, fmt.Errorf("the difference has %d entries and %d values of existed", len(page.GetEntries()), len(page.GetExisted()))
	}
	for index, entry := range page.GetEntries() {
		sum += hashDifference(entry, page.GetExisted()[index])
	}
	for _, inline := range page.GetInlineChunks() {
		if _, _, err := chunk.DecodeVerified(inline.GetHash(), inline.GetData()); err != nil {
			return 0, fmt.Errorf("inline chunk %x: %w", inline.GetHash(), err)
		}
	}
	return sum, nil
}

// A modelChange is one version of a file.
type modelChange struct {
	generation uint64
	// createdGeneration added the file. It is 0 for a file of the first generation.
	createdGeneration uint64
	// replacedGeneration wrote the next version, and is 0 for the last.
	replacedGeneration uint64
	// addedHash and modifiedHash are the results of hashDifference.
	addedHash, modifiedHash uint64
}

// replay applies the recorded commits to firstTree, checks every recorded digest and difference, and returns the head.
func (m *workspaceModel) replay(firstTree manifest.Tree, fileBytes int) (manifest.Tree, error) {
	slices.SortFunc(m.commits, func(a, b commitRecord) int { return cmp.Compare(a.generation, b.generation) })
	tree, digests := firstTree, []manifest.Digest{firstTree.PlainDigest()}
	var changes []modelChange
	// changeEnds[n] is the number of changes in the first n commits.
	changeEnds, lastChanges := []int{0}, map[int]int{}
	for index, commit := range m.commits {
		if expected := m.firstGeneration + uint64(index) + 1; commit.generation != expected {
			return tree, fmt.Errorf("a commit got generation %d, expected %d", commit.generation, expected)
		}
		var entries []manifest.Entry
		for _, fileIndex := range commit.fileIndexes {
			entry, _ := generateFile(fileIndex, commit.seed, fileBytes)
			message := entry.ToProto()
			change := modelChange{generation: commit.generation, addedHash: hashDifference(message, false), modifiedHash: hashDifference(message, true)}
			if last, ok := lastChanges[fileIndex]; ok {
				changes[last].replacedGeneration, change.createdGeneration = commit.generation, changes[last].createdGeneration
			} else if !firstTree.Get(entry.Path).Exists() {
				change.createdGeneration = commit.generation
			}
			lastChanges[fileIndex], changes, entries = len(changes), append(changes, change), append(entries, entry)
		}
		tree = tree.Apply(entries)
		digests, changeEnds = append(digests, tree.PlainDigest()), append(changeEnds, len(changes))
		if !bytes.Equal(commit.digest, digests[index+1][:]) {
			return tree, fmt.Errorf("the commit of generation %d returned digest %x, expected %s", commit.generation, commit.digest, digests[index+1])
		}
	}
	for _, mount := range m.mounts {
		offset := mount.generation - m.firstGeneration
		if mount.generation < mount.cachedGeneration || offset >= uint64(len(digests)) || !bytes.Equal(mount.digest, digests[offset][:]) {
			return tree, fmt.Errorf("a mount got generation %d with digest %x, which no commit has produced", mount.generation, mount.digest)
		}
		var expectedSum uint64
		for _, change := range changes[changeEnds[mount.cachedGeneration-m.firstGeneration]:changeEnds[offset]] {
			switch {
			case change.replacedGeneration != 0 && change.replacedGeneration <= mount.generation:
			case change.createdGeneration > mount.cachedGeneration:
				expectedSum += change.addedHash
			default:
				expectedSum += change.modifiedHash
			}
		}
		if mount.differenceSum != expectedSum {
			return tree, fmt.Errorf("a mount got a wrong difference from generation %d to %d", mount.cachedGeneration, mount.generation)
		}
	}
	return tree, nil
}

// checkWorkspaces checks each workspace that a scenario has used, one family at a time.
func (b *benchmark) checkWorkspaces(ctx context.Context) error {
	families := map[int][]int{}
	for index := range b.workspaces {
		if model := &b.workspaces[index]; len(model.mounts) > 0 && !model.hasUnknownCommit {
			families[b.getImportIndex(index)] = append(families[b.getImportIndex(index)], index)
		}
	}
	importIndexes := slices.Sorted(maps.Keys(families))
	return runParallel(ctx, len(importIndexes), 4*runtime.GOMAXPROCS(0), func(ctx context.Context, familyIndex int) error {
		entries, _ := b.generateImport(importIndexes[familyIndex])
		importedTree, indexes := manifest.Tree{}.Apply(entries), families[importIndexes[familyIndex]]
		return runParallel(ctx, len(indexes), 4, func(ctx context.Context, position int) error {
			if err := b.checkWorkspace(ctx, indexes[position], importedTree); err != nil {
				b.violations.add("workspace %s: %v", b.getWorkspaceName(indexes[position]), err)
			}
			return nil
		})
	})
}

// checkWorkspace replays the model, and then reads from storage the head and the content that the commits left in it.
func (b *benchmark) checkWorkspace(ctx context.Context, index int, importedTree manifest.Tree) error {
	model, e, workspaceID := &b.workspaces[index], b.executors[index%len(b.executors)], b.getWorkspaceID(index)
	applyDifference := func(tree manifest.Tree, from, to uint64) (manifest.Tree, error) {
		if from == to {
			return tree, nil
		}
		page, err := e.storage.ReadManifest(ctx, &pb.ReadManifestRequest{WorkspaceId: workspaceID.Bytes(), FromGeneration: from, ToGeneration: to})
		entries := make([]manifest.Entry, len(page.GetEntries()))
		for position := 0; position < len(entries) && err == nil; position++ {
			entries[position], err = manifest.FromProto(page.GetEntries()[position])
		}
		return tree.Apply(entries), err
	}
	firstTree, err := applyDifference(importedTree, 1, model.firstGeneration)
	if err != nil {
		return err
	}
	expectedTree, err := model.replay(firstTree, b.FileBytes)
	if err != nil || len(model.commits) == 0 {
		return err
	}
	info, err := storageclient.Read(ctx, e.storage, func(ctx context.Context, api storageAPI) (*pb.WorkspaceInfo, error) {
		return api.GetWorkspace(ctx, &pb.GetWorkspaceRequest{Workspace: b.getWorkspaceName(index)})
	})
	if err != nil {
		return err
	}
	headTree, err := applyDifference(firstTree, model.firstGeneration, info.GetGeneration())
	if err != nil {
		return err
	}
	if info.GetGeneration() != model.acknowledgedGeneration || headTree.PlainDigest() != expectedTree.PlainDigest() {
		return fmt.Errorf("the head is generation %d with digest %s, expected generation %d with digest %s",
			info.GetGeneration(), headTree.PlainDigest(), model.acknowledgedGeneration, expectedTree.PlainDigest())
	}
	var refs []chunk.Ref
	for _, entry := range manifest.ListChanges(firstTree, expectedTree) {
		refs = append(refs, entry.GetChunk(0))
	}
	return e.packs.ReadChunks(ctx, workspaceID, 0, refs, chunk.Verify)
}
