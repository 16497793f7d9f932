package pathglob

import (
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"
)

// A program is a nondeterministic automaton. It starts in state 0 and accepts in its last state.
type program struct {
	states []state
	// slashStates has, at the index of each slash in the pattern, the state in which the part before it has matched.
	slashStates []int
	initial     stateSet
}

// A state consumes one character of its class, or passes on without one. No transition leads to an earlier state.
type state struct {
	class characterClass
	// isLoop says that a consumed character leads to this state again, and not to the next.
	isLoop bool
	// isOptional says that the next state is reached without a character too. So is jumpIndex, unless it is 0.
	isOptional bool
	jumpIndex  int
}

// The zero characterClass is empty.
type characterClass struct {
	ranges    [][2]rune
	isNegated bool
}

var (
	anyCharacter   = characterClass{isNegated: true}
	slashCharacter = newLiteralClass('/')
	nameCharacter  = characterClass{slashCharacter.ranges, true}
)

func newLiteralClass(character rune) characterClass {
	return characterClass{ranges: [][2]rune{{character, character}}}
}

func (c *characterClass) contains(character rune) bool {
	for _, bounds := range c.ranges {
		if bounds[0] <= character && character <= bounds[1] {
			return !c.isNegated
		}
	}
	return c.isNegated
}

// A stateSet has one bit for each state of a program.
type stateSet []uint64

func (s stateSet) add(index int)           { s[index/64] |= 1 << (index % 64) }
func (s stateSet) contains(index int) bool { return s[index/64]&(1<<(index%64)) != 0 }

// An openBrace is a list of alternatives that is being compiled.
type openBrace struct {
	isAtNameStart bool
	// headIndex is the state that starts the current alternative, and exitIndexes end the earlier ones.
	headIndex   int
	exitIndexes []int
}

// compileProgram requires a valid pattern.
func compileProgram(pattern string) *program {
	p := &program{slashStates: make([]int, strings.LastIndexByte(pattern, '/')+1)}
	var braces []openBrace
	isAlternativeEnd := func(rest string) bool { return rest == "" || len(braces) > 0 && (rest[0] == ',' || rest[0] == '}') }
	addStates := func(states ...state) { p.states = append(p.states, states...) }
	anyText := state{class: anyCharacter, isLoop: true, isOptional: true}
	for rest, isNameStart := pattern, true; rest != ""; {
		wasNameStart, next, length := isNameStart, len(p.states), 1
		if isNameStart = false; rest[0] == '/' {
			p.slashStates[len(pattern)-len(rest)] = next
		}
		switch {
		case wasNameStart && strings.HasPrefix(rest, "**/"):
			addStates(state{isOptional: true, jumpIndex: next + 3}, anyText, state{class: slashCharacter})
			length, isNameStart = 3, true
		case wasNameStart && strings.HasPrefix(rest, "**") && isAlternativeEnd(rest[2:]):
			addStates(anyText)
			length = 2
		case strings.HasPrefix(rest, "/**") && isAlternativeEnd(rest[3:]):
			addStates(state{class: slashCharacter, jumpIndex: next + 2}, anyText)
			length = 3
		case rest[0] == '*':
			addStates(state{class: nameCharacter, isLoop: true, isOptional: true})
		case rest[0] == '?':
			addStates(state{class: nameCharacter})
		case rest[0] == '[':
			var class characterClass
			class, length = parseClass(rest)
			addStates(state{class: class})
		case rest[0] == '{':
			addStates(state{isOptional: true})
			braces, isNameStart = append(braces, openBrace{isAtNameStart: wasNameStart, headIndex: next}), wasNameStart
		case rest[0] == ',' && len(braces) > 0:
			brace := &braces[len(braces)-1]
			addStates(state{}, state{isOptional: true})
			p.states[brace.headIndex].jumpIndex = next + 1
			brace.headIndex, brace.exitIndexes, isNameStart = next+1, append(brace.exitIndexes, next), brace.isAtNameStart
		case rest[0] == '}' && len(braces) > 0:
			// The exits need a state of their own: the next one may be a loop, or another brace's exit.
			addStates(state{isOptional: true})
			for _, index := range braces[len(braces)-1].exitIndexes {
				p.states[index].jumpIndex = next
			}
			braces = braces[:len(braces)-1]
		default:
			var character rune
			character, length = parseCharacter(rest)
			addStates(state{class: newLiteralClass(character)})
			isNameStart = character == '/'
		}
		rest = rest[length:]
	}
	addStates(state{})
	p.initial = make(stateSet, (len(p.states)+63)/64)
	p.initial.add(0)
	p.addReachable(p.initial)
	return p
}

// parseCharacter returns the character at the start of text, which may be escaped, and its length in text.
func parseCharacter(text string) (rune, int) {
	unescaped := strings.TrimPrefix(text, `\`)
	character, length := utf8.DecodeRuneInString(unescaped)
	return character, len(text) - len(unescaped) + length
}

// parseClass returns the character class at the start of text, and its length with both brackets.
func parseClass(text string) (class characterClass, length int) {
	if length = 1; text[1] == '!' || text[1] == '^' {
		class, length = characterClass{slices.Clone(nameCharacter.ranges), true}, 2
	}
	readCharacter := func() rune {
		character, characterLength := parseCharacter(text[length:])
		length += characterLength
		return character
	}
	for text[length] != ']' {
		low := readCharacter()
		high := low
		if text[length] == '-' && text[length+1] != ']' {
			length++
			high = max(low, readCharacter())
		}
		class.ranges = append(class.ranges, [2]rune{low, high})
	}
	return class, length + 1
}

// addReachable adds to set the states that its own reach without a character.
func (p *program) addReachable(set stateSet) {
	for word := range set {
		for visited := uint64(0); set[word] != visited; {
			bit := bits.TrailingZeros64(set[word] &^ visited)
			visited |= 1 << bit
			index := 64*word + bit
			if p.states[index].isOptional {
				set.add(index + 1)
			}
			if jumpIndex := p.states[index].jumpIndex; jumpIndex != 0 {
				set.add(jumpIndex)
			}
		}
	}
}

// consume replaces set by the states after text. scratch has the length of set.
// It returns the steps taken: for each character one for each word of set, each state in it, and each range of their classes.
func (p *program) consume(set, scratch stateSet, text string) (stepCount int) {
	for _, character := range text {
		copy(scratch, set)
		clear(set)
		isAlive := false
		for word, remaining := range scratch {
			for stepCount++; remaining != 0; remaining &= remaining - 1 {
				index := 64*word + bits.TrailingZeros64(remaining)
				current := &p.states[index]
				if stepCount += 1 + len(current.class.ranges); !current.class.contains(character) {
					continue
				}
				if isAlive = true; current.isLoop {
					set.add(index)
				} else {
					set.add(index + 1)
				}
			}
		}
		if !isAlive {
			break
		}
		p.addReachable(set)
	}
	return stepCount
}

func (p *program) accepts(set stateSet) bool { return set.contains(len(p.states) - 1) }
