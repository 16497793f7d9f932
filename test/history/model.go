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

// verdict says what the commit rules allow. It has a reason if a refusal is required.
type verdict struct {
	reason    string
	mayRefuse bool
}

// judgeProposal applies the commit rules to the proposal as if head were the newest generation.
func (m *model) judgeProposal(p proposal, head uint64) verdict {
	content := m.applyDelta(p, head)
	for entryPath := range content {
		if parent := path.Dir(entryPath); parent != "." && !content[parent].Mode.IsDir() {
			return verdict{"the result has no parent directory for " + entryPath, true}
		}
	}
	if directory := m.findReplacementConflict(p, head); directory != "" {
		return verdict{"one side replaced " + directory, true}
	}
	if p.Kind == Rebase {
		return m.compareContent(p, head)
	}
	return m.compareHistory(p, head)
}

// compareContent judges a rebase, which is a three-way merge: a path that upstream changed and reverted does not conflict.
func (m *model) compareContent(p proposal, head uint64) (result verdict) {
	headContent := m.generations[head].content.toListing()
	for changedPath, own := range p.delta {
		switch upstream := headContent[changedPath]; {
		case upstream.HasSameContent(own[0]), p.IsUnion && changedPath == JournalPath:
		case upstream.HasSameContent(own[1]) && !upstream.Mode.IsRegular() || !upstream.Exists() && !own[1].Exists():
			// Both sides have the same directory, link or deletion. Equal edits of a file must conflict: two increments are not one.
			result.mayRefuse = true
		default:
			return verdict{"upstream changed " + changedPath, true}
		}
	}
	return result
}

// compareHistory judges a commit, for which every upstream change counts.
func (m *model) compareHistory(p proposal, head uint64) (result verdict) {
	headContent := m.generations[head].content.toListing()
	requiredPaths, _ := p.listRequiredPaths()
	for number := p.mountGeneration + 1; number <= head; number++ {
		isForeign := m.generations[number].operation.MountPath != p.MountPath
		// The rules leave open whether a generation without changes fails --require-head.
		result.mayRefuse = result.mayRefuse || isForeign && p.RequireHead && len(m.generations[number].touches) == 0
		result.mayRefuse = result.mayRefuse || m.overlapsSharedDirectory(p, number, requiredPaths)
		for changedPath, upstream := range m.generations[number].changes {
			isRequired := p.RequireHead || slices.ContainsFunc(requiredPaths, func(root string) bool { return isWithin(changedPath, root) })
			if isForeign && isRequired {
				return verdict{"a precondition covers " + changedPath, true}
			}
			own, isInDelta := p.delta[changedPath]
			switch {
			case !isInDelta, number <= p.bases[changedPath], p.IsUnion && changedPath == JournalPath:
			case own[1].Mode.IsDir() && !own[0].Exists() && own == upstream:
				// Both sides created the same directory.
			case own[1].Mode.IsDir() && !own[0].Mode.IsDir() && own[1] == headContent[changedPath]:
				// Both sides have the same new directory, but reached it in different ways.
				result.mayRefuse = true
			default:
				return verdict{"upstream changed " + changedPath, true}
			}
		}
	}
	return result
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

// overlapsSharedDirectory reports whether p conflicts with generation number over a directory that two commits create.
// That is a refusal only since format version 2, and a merge can resolve it.
func (m *model) overlapsSharedDirectory(p proposal, number uint64, requiredPaths []string) bool {
	upstream := m.generations[number]
	isForeign := upstream.operation.MountPath != p.MountPath
	for _, directory := range upstream.sharedDirectories {
		change, isInDelta := p.delta[directory]
		isRequired := p.RequireHead || isWithinAny(directory, p.replaced) ||
			slices.ContainsFunc(requiredPaths, func(root string) bool { return isWithin(directory, root) })
		if isInDelta && change[0].Mode.IsDir() && number >= p.bases[directory] || isForeign && isRequired {
			return true
		}
	}
	return isForeign && slices.ContainsFunc(slices.Collect(maps.Keys(p.delta)), func(changedPath string) bool {
		return isWithinAny(path.Dir(changedPath), upstream.replaced)
	})
}

// isJournalMerged reports whether accepting the proposal now would merge its journal with upstream's.
func (m *model) isJournalMerged(p proposal) bool {
	return slices.ContainsFunc(m.generations[max(p.mountGeneration, p.bases[JournalPath])+1:], func(g generation) bool {
		_, isChanged := g.changes[JournalPath]
		return isChanged
	})
}
