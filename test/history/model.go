package history

import (
	"crypto/sha256"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// generation is one state of a workspace.
type generation struct {
	content Snapshot
	journal []byte
	// changes maps each path whose content changed to its entries before and after. touches has those whose time alone changed.
	changes map[string][2]tree.Entry
	touches tree.Listing
	// operation created the generation. It is nil for the first.
	operation *Operation
	// replaced has the directories that it replaced.
	replaced map[string]uint64
	// sharedDirectories has the directories that it created after another commit had.
	sharedDirectories []string
}

// listWrittenPaths returns the paths at which the generation conflicts with other commits. A second creation of a directory is one.
func (g generation) listWrittenPaths() []string {
	return slices.Concat(slices.Collect(maps.Keys(g.changes)), g.sharedDirectories)
}

// model is a workspace as the commit rules define it, written for clarity: it scans the history for every question.
type model struct {
	// generations is indexed by number. Index 0 is unused.
	generations []generation
}

func (m *model) getHead() uint64 { return uint64(len(m.generations) - 1) }

func (m *model) addGeneration(operation *Operation, content tree.Listing, journal []byte) {
	previous := m.generations[m.getHead()].content.toListing()
	next := generation{content: NewSnapshot(content), journal: journal, changes: map[string][2]tree.Entry{}, operation: operation}
	for _, changedPath := range tree.FindDifferences(previous, content, tree.Entry.HasSameContent) {
		next.changes[changedPath] = [2]tree.Entry{previous[changedPath], content[changedPath]}
	}
	next.touches = findTouches(previous, next.content.toListing())
	m.generations = append(m.generations, next)
}

// mountState is what decides the verdict on a mount's next commit.
type mountState struct {
	generation uint64
	// saved is the mount's content when it was mounted, rebased or last committed.
	saved Snapshot
	// bases holds the generation of each path that the mount committed verbatim.
	bases map[string]uint64
	// lastGeneration is the mount's last accepted commit, else its base.
	lastGeneration uint64
	// localTimes has the files whose saved time a rebase chose.
	localTimes tree.Listing
	// maxHiddenNanos bounds the times that a rebase may have chosen for files whose time is not recorded, or is 0.
	maxHiddenNanos int64
	// directoryIDs identifies the saved directories, and baseDirectories those of the base.
	directoryIDs, baseDirectories DirectoryIDs
	// replacedGenerations holds the generation in which the mount last replaced each directory.
	replacedGenerations map[string]uint64
}

// proposal is a mount's unsaved changes at the time of one operation.
type proposal struct {
	*Operation
	mountGeneration uint64
	bases           map[string]uint64
	// delta maps each changed path to its saved and its new entry.
	delta          map[string][2]tree.Entry
	saved, touches tree.Listing
	// replaced is the result of findReplacedDirectories.
	replaced, replacedGenerations map[string]uint64
}

func (s *mountState) buildProposal(operation *Operation) proposal {
	saved, content := s.saved.toListing(), operation.Content.toListing()
	p := proposal{
		Operation: operation, mountGeneration: s.generation, bases: maps.Clone(s.bases), delta: map[string][2]tree.Entry{},
		saved: saved, touches: findTouches(saved, content), replacedGenerations: maps.Clone(s.replacedGenerations),
	}
	for _, changedPath := range tree.FindDifferences(saved, content, tree.Entry.HasSameContent) {
		p.delta[changedPath] = [2]tree.Entry{saved[changedPath], content[changedPath]}
	}
	p.replaced = s.findReplacedDirectories(p)
	return p
}

// save follows a successful commit of p.
func (s *mountState) save(p proposal) {
	s.saved, s.lastGeneration = p.Content, p.Generation
	maps.DeleteFunc(s.localTimes, func(path string, _ tree.Entry) bool {
		_, isChanged := p.delta[path]
		return isChanged || p.touches[path].Exists()
	})
}

// applyDelta returns generation number with the proposal's entries on top.
func (m *model) applyDelta(p proposal, number uint64) tree.Listing {
	content := m.generations[number].content.toListing()
	for changedPath, change := range p.delta {
		if content[changedPath] = change[1]; !change[1].Exists() {
			delete(content, changedPath)
		}
	}
	return content
}

// applyProposal is applyDelta, except that the proposal's journal lines follow upstream's.
func (m *model) applyProposal(p proposal, number uint64) (tree.Listing, []byte) {
	content, journal := m.applyDelta(p, number), m.generations[number].journal
	maps.Copy(content, m.listSavedTouches(p, number))
	if p.JournalTail != "" {
		if p.Kind != Commit {
			journal = slices.Clip(journal) // Only the next generation may extend the shared array.
		}
		journal = append(journal, p.JournalTail...)
		entry := content[JournalPath]
		entry.Size, entry.Hash = int64(len(journal)), sha256.Sum256(journal)
		content[JournalPath] = entry
	}
	return content, journal
}

func isWithin(candidate, directory string) bool {
	return directory == "" || strings.HasPrefix(candidate+"/", directory+"/")
}

// findConflict applies the commit rules to the proposal as if head were the newest generation.
// It returns the reason for which they require a refusal, or "" if they require acceptance.
func (m *model) findConflict(p proposal, head uint64) string {
	content := m.applyDelta(p, head)
	for entryPath := range content {
		if parent := path.Dir(entryPath); parent != "." && !content[parent].Mode.IsDir() {
			return "the result has no parent directory for " + entryPath
		}
	}
	if directory := m.findReplacementConflict(p, head); directory != "" {
		return "one side replaced " + directory
	}
	if p.Kind == Rebase {
		return m.compareContent(p, head)
	}
	return m.compareHistory(p, head)
}

// compareContent judges a rebase, which is a three-way merge: a path that upstream changed and reverted does not conflict.
func (m *model) compareContent(p proposal, head uint64) string {
	headContent := m.generations[head].content.toListing()
	for changedPath, own := range p.delta {
		switch upstream := headContent[changedPath]; {
		case upstream.HasSameContent(own[0]), p.IsUnion && changedPath == JournalPath:
		case upstream.HasSameContent(own[1]) && upstream.Mode.IsDir() && (!own[0].Exists() || own[0].Mode.IsDir()):
			// Both sides have the same directory, and deleted no file for it. Other equal changes conflict: two increments are not one.
		default:
			return "upstream changed " + changedPath
		}
	}
	return ""
}

// compareHistory judges a commit, for which every upstream change counts.
func (m *model) compareHistory(p proposal, head uint64) string {
	sharedDirectories := m.listSharedDirectories(p, head)
	requiredPaths, _ := p.listRequiredPaths()
	headContent := m.generations[head].content.toListing()
	for number := p.mountGeneration + 1; number <= head; number++ {
		upstream := m.generations[number]
		isForeign := upstream.operation.MountPath != p.MountPath
		if isForeign && p.RequireHead && upstream.operation.Kind == Restore {
			return "a restore moved the head"
		}
		for _, changedPath := range upstream.listWrittenPaths() {
			isLink := headContent[changedPath].Target != ""
			isRequired := p.RequireHead || slices.ContainsFunc(requiredPaths, func(root string) bool {
				return isWithin(changedPath, root) || isLink && isWithin(root, changedPath)
			})
			if isForeign && isRequired {
				return "a precondition covers " + changedPath
			}
			_, isInDelta := p.delta[changedPath]
			switch {
			case !isInDelta, p.IsUnion && changedPath == JournalPath, slices.Contains(sharedDirectories, changedPath):
			case number > p.bases[changedPath]:
				return "upstream changed " + changedPath
			case slices.Contains(upstream.sharedDirectories, changedPath):
				return "the mount has not seen another commit's creation of " + changedPath
			}
		}
	}
	return ""
}

// listSharedDirectories returns the directories that p creates and generation head has already.
func (m *model) listSharedDirectories(p proposal, head uint64) (directories []string) {
	headContent := m.generations[head].content.toListing()
	for changedPath, change := range p.delta {
		if !change[0].Exists() && change[1].Mode.IsDir() && change[1].HasSameContent(headContent[changedPath]) {
			directories = append(directories, changedPath)
		}
	}
	return directories
}

// isJournalMerged reports whether accepting the proposal now would merge its journal with upstream's.
func (m *model) isJournalMerged(p proposal) bool {
	return slices.ContainsFunc(m.generations[max(p.mountGeneration, p.bases[JournalPath])+1:], func(g generation) bool {
		_, isChanged := g.changes[JournalPath]
		return isChanged
	})
}
