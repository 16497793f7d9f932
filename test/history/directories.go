package history

import (
	"maps"
	"path"
	"slices"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// DirectoryIDs maps each directory of a mount to a value that a rename keeps, and that no other directory gets.
type DirectoryIDs map[string]string

func isContentChange(change [2]tree.Entry) bool { return !change[0].HasSameContent(change[1]) }

func hasChangeWithin(changes map[string][2]tree.Entry, directory string) bool {
	for changedPath, change := range changes {
		if isWithin(changedPath, directory) && isContentChange(change) {
			return true
		}
	}
	return false
}

func isWithinAny(candidate string, directories map[string]uint64) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(directories)), func(directory string) bool { return isWithin(candidate, directory) })
}

// findReplacedDirectories returns the outermost directories that p replaces. Each maps to the generation after which a change conflicts with that.
func (s *mountState) findReplacedDirectories(p proposal) map[string]uint64 {
	replaced := map[string]uint64{}
	for _, directory := range slices.Sorted(maps.Keys(p.DirectoryIDs)) {
		savedID, isSaved := s.directoryIDs[directory]
		switch {
		case isWithinAny(directory, replaced) || !hasChangeWithin(p.delta, directory):
		case isSaved && savedID != p.DirectoryIDs[directory]:
			replaced[directory] = s.generation
		case !isSaved && s.baseDirectories[directory] != "":
			replaced[directory] = s.bases[directory]
		}
	}
	return replaced
}

// saveDirectories follows the acceptance of p as generation number.
func (s *mountState) saveDirectories(p proposal, number uint64) {
	for changedPath, change := range p.delta {
		if !change[1].Mode.IsDir() {
			delete(s.directoryIDs, changedPath)
		}
	}
	for directory, directoryID := range p.DirectoryIDs {
		if hasChangeWithin(p.delta, directory) || isWithinAny(directory, p.replaced) {
			s.directoryIDs[directory] = directoryID
		}
	}
	for directory := range p.replaced {
		s.replacedGenerations[directory] = number
	}
}

// resetDirectories starts from the directories of base, as the mount showed them after operation. A rebase passes on what it still replaces.
func (s *mountState) resetDirectories(operation *Operation, base tree.Listing, replaced map[string]uint64) {
	s.directoryIDs, s.replacedGenerations = DirectoryIDs{}, map[string]uint64{}
	for directory, entry := range base {
		if entry.Mode.IsDir() {
			s.directoryIDs[directory] = "deleted"
			if _, isReplaced := replaced[directory]; !isReplaced && operation.ObservedDirectoryIDs[directory] != "" {
				s.directoryIDs[directory] = operation.ObservedDirectoryIDs[directory]
			}
		}
	}
	s.baseDirectories = maps.Clone(s.directoryIDs)
}

// findReplacementConflict returns a directory that one side replaced and the other changed, up to generation head, or "".
func (m *model) findReplacementConflict(p proposal, head uint64) string {
	if p.Kind == Rebase {
		return m.findRebaseReplacementConflict(p, head)
	}
	for number := p.mountGeneration + 1; number <= head; number++ {
		upstream := m.generations[number]
		if upstream.operation.MountPath == p.MountPath {
			continue
		}
		for directory, base := range p.replaced {
			if number > base && slices.ContainsFunc(upstream.listWrittenPaths(), func(written string) bool { return isWithin(written, directory) }) {
				return directory
			}
		}
		for directory := range upstream.replaced {
			if m.writesWithin(p, directory, head) {
				return directory
			}
		}
	}
	for changedPath, change := range p.delta {
		if parent := path.Dir(changedPath); !change[0].Exists() && m.isRecreated(p, parent, head) {
			return parent
		}
	}
	return ""
}

// isRecreated reports whether generation head has another directory than the saved one of p, which a commit has deleted.
func (m *model) isRecreated(p proposal, directory string, head uint64) bool {
	isDirectory := false
	for _, upstream := range m.generations[min(max(p.mountGeneration, p.bases[directory]), head)+1 : head+1] {
		if change, isChanged := upstream.changes[directory]; isChanged && change[0].Mode.IsDir() != change[1].Mode.IsDir() {
			isDirectory = change[1].Mode.IsDir()
		}
	}
	return isDirectory && p.saved[directory].Mode.IsDir()
}

// writesWithin reports whether p writes below directory, or changes directory itself in another way than by a second creation.
func (m *model) writesWithin(p proposal, directory string, head uint64) bool {
	delta := maps.Clone(p.delta)
	if slices.Contains(m.listSharedDirectories(p, head), directory) {
		delete(delta, directory)
	}
	return hasChangeWithin(delta, directory)
}

// findRebaseReplacementConflict compares content, so it considers only saved directories that differ in the head.
func (m *model) findRebaseReplacementConflict(p proposal, head uint64) string {
	candidates := slices.Collect(maps.Keys(p.replaced))
	headContent := m.generations[head].content.toListing()
	for _, upstream := range m.generations[p.mountGeneration+1 : head+1] {
		for directory := range upstream.replaced {
			if upstream.operation.Generation > max(p.bases[directory], p.replacedGenerations[directory]) && headContent[directory].Mode.IsDir() {
				candidates = append(candidates, directory)
			}
		}
	}
	for directory, entry := range p.saved {
		if entry.Mode.IsDir() && m.isRecreated(p, directory, head) {
			candidates = append(candidates, directory)
		}
	}
	differences := tree.FindDifferences(p.saved, headContent, tree.Entry.HasSameContent)
	for _, directory := range candidates {
		if p.saved[directory].Mode.IsDir() && hasChangeWithin(p.delta, directory) &&
			slices.ContainsFunc(differences, func(changedPath string) bool { return isWithin(changedPath, directory) }) {
			return directory
		}
	}
	return ""
}
