package pathglob

import (
	"slices"
	"strings"
)

// A Matcher matches many paths against one Glob, and counts its work. It is not safe for concurrent use.
//
// It resumes after the directories that a path shares with the previous one, so a path of a sorted list costs about the length of its name.
// Storage charges the steps while it applies the log, so a change of their count needs a new format.StateVersion.
type Matcher struct {
	glob *Glob
	// path was consumed last. sets has the states at each of offsets: its start, the byte after each slash, and its end.
	path      string
	offsets   []int
	sets      stateSet
	scratch   stateSet
	stepCount int
}

// NewMatcher returns a Matcher that has taken no steps.
func (g *Glob) NewMatcher() *Matcher { return &Matcher{glob: g} }

// TakeSteps returns the steps since its last call. One takes a few nanoseconds, and one path at most about 4 for each pair of its bytes and the pattern's.
func (m *Matcher) TakeSteps() int {
	stepCount := m.stepCount
	m.stepCount = 0
	return stepCount
}

// Match is Glob.Match.
func (m *Matcher) Match(path string) bool {
	if !m.glob.hasLiterals(path) {
		return false
	} else if m.glob.isLiteral() || m.glob.getProgram == nil {
		return m.matchWhole(m.glob, path)
	}
	return m.glob.getProgram().accepts(m.consume(path))
}

// matchWhole charges the most that a match can take.
func (m *Matcher) matchWhole(glob *Glob, path string) bool {
	if !glob.isLiteral() {
		m.stepCount += len(glob.pattern) * len(path)
	}
	return glob.Match(path)
}

// MatchSplits returns those of splits, which are from the glob's ListSplits, whose Start matches path.
func (m *Matcher) MatchSplits(splits []Split, path string) (matched []Split) {
	if len(splits) == 0 {
		return nil
	}
	m.stepCount += len(splits)
	isMatch := func(start *Glob) bool { return m.matchWhole(start, path) }
	if m.glob.getProgram != nil {
		set, slashStates := m.consume(path), m.glob.getProgram().slashStates
		isMatch = func(start *Glob) bool {
			return set.contains(slashStates[len(start.pattern)]) && start.hasLiterals(path)
		}
	}
	for _, split := range splits {
		if isMatch(split.Start) {
			matched = append(matched, split)
		}
	}
	return matched
}

// consume returns the states after path. They are valid until the next call.
func (m *Matcher) consume(path string) stateSet {
	p := m.glob.getProgram()
	width := len(p.initial)
	if m.offsets == nil {
		m.offsets, m.sets, m.scratch = []int{0}, slices.Clone(p.initial), make(stateSet, width)
	}
	if path != m.path {
		sharedBytes := 0
		for sharedBytes < min(len(path), len(m.path)) && path[sharedBytes] == m.path[sharedBytes] {
			sharedBytes++
		}
		m.stepCount += sharedBytes / 16
		offset := strings.LastIndexByte(path[:sharedBytes], '/') + 1
		index, _ := slices.BinarySearch(m.offsets, offset)
		m.path, m.offsets, m.sets = path, m.offsets[:index+1], m.sets[:(index+1)*width]
		for name := range strings.SplitAfterSeq(path[offset:], "/") {
			m.sets = append(m.sets, m.sets[len(m.sets)-width:]...)
			m.stepCount += p.consume(m.sets[len(m.sets)-width:], m.scratch, name)
			offset += len(name)
			m.offsets = append(m.offsets, offset)
		}
	}
	return m.sets[len(m.sets)-width:]
}
