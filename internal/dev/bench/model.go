package bench

import (
	"io"
	"io/fs"
	"maps"
	"sort"
	"strings"
)

type fileVersion struct {
	generation uint64
	state      fileState
}

// model holds every generation of one workspace, computed from the trace alone.
type model struct {
	versions map[string][]fileVersion
	// treeDigests is indexed by generation. Generation 0 is empty.
	treeDigests []uint64
}

func newModel(files workload) (*model, error) {
	m := &model{versions: map[string][]fileVersion{}, treeDigests: []uint64{0}}
	initial := m.startChange(0)
	_ = initial.appendFile(sharedPath, strings.NewReader(sharedHeader)) // A fileState accepts every write.
	err := files.visitFiles(func(path string, state fileState) { initial.files[path] = state })
	m.addGeneration(initial.files)
	return m, err
}

func (m *model) getHead() uint64 { return uint64(len(m.treeDigests) - 1) }

// getVersion returns the newest version of path up to generation.
func (m *model) getVersion(path string, generation uint64) fileVersion {
	versions := m.versions[path]
	if count := sort.Search(len(versions), func(index int) bool { return versions[index].generation > generation }); count > 0 {
		return versions[count-1]
	}
	return fileVersion{}
}

func (m *model) addGeneration(files map[string]fileState) {
	head := m.getHead()
	digest := m.treeDigests[head]
	for path, state := range files {
		digest += state.getDigest(path) - m.getVersion(path, head).state.getDigest(path)
		m.versions[path] = append(m.versions[path], fileVersion{head + 1, state})
	}
	m.treeDigests = append(m.treeDigests, digest)
}

// sumDigests returns the digest of some files of a generation.
func (m *model) sumDigests(paths []string, generation uint64) (digest uint64) {
	for _, path := range paths {
		digest += m.getVersion(path, generation).state.getDigest(path)
	}
	return digest
}

// computeDelta returns the files that run changes when it starts from base.
func (m *model) computeDelta(run plan, files workload, base uint64) map[string]fileState {
	change := m.startChange(base)
	_ = run.applyWrites(files, change) // The model fails only with ErrNotExist, which applyWrites handles.
	maps.DeleteFunc(change.files, func(path string, state fileState) bool {
		return state.getDigest(path) == m.getVersion(path, base).state.getDigest(path)
	})
	return change.files
}

// findConflict returns a path of delta that changed after base, or "".
func (m *model) findConflict(delta map[string]fileState, base uint64) string {
	for path := range delta {
		if m.getVersion(path, m.getHead()).generation > base {
			return path
		}
	}
	return ""
}

// modelEditor collects changes on top of one generation.
type modelEditor struct {
	model *model
	base  uint64
	files map[string]fileState
}

func (m *model) startChange(base uint64) modelEditor {
	return modelEditor{m, base, map[string]fileState{}}
}

func (e modelEditor) getState(path string) fileState {
	if state, ok := e.files[path]; ok {
		return state
	}
	return e.model.getVersion(path, e.base).state
}

func (e modelEditor) appendFile(path string, content io.WriterTo) error {
	state := e.getState(path)
	if !state.exists() {
		state.ownerMode, state.countsMatches = 0o600, isSearched(path)
	}
	_, err := content.WriteTo(&state)
	e.files[path] = state
	return err
}

func (e modelEditor) renameFile(from, to string) error {
	state := e.getState(from)
	if err := e.removeFile(from); err != nil {
		return err
	}
	e.files[to] = state
	return nil
}

func (e modelEditor) removeFile(path string) error {
	if !e.getState(path).exists() {
		return fs.ErrNotExist
	}
	e.files[path] = fileState{}
	return nil
}
