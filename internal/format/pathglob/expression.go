package pathglob

import (
	"fmt"
	"regexp"
	"strings"
)

// needsExpression reports whether a class of pattern may start with "]". The translation to a regular expression
// defines what that means, and stored rules and log entries depend on it. For every other pattern, a program has the same matches.
func needsExpression(pattern string) bool {
	return strings.Contains(pattern, "[]") || strings.Contains(pattern, "[!]") || strings.Contains(pattern, "[^]")
}

// compileExpression returns nil if the translation of pattern is invalid.
func compileExpression(pattern string) *regexp.Regexp {
	expression, _ := regexp.Compile(`(?s)\A(?:` + translatePattern([]rune(pattern)) + `)\z`) // Compile reports the failure.
	return expression
}

// translatePattern returns the regular expression for a valid pattern.
func translatePattern(pattern []rune) string {
	var expression strings.Builder
	// openBraces says of each open brace whether it is at the start of a name.
	var openBraces []bool
	isNameStart := true
	hasPrefix := func(index int, prefix string) bool {
		return string(pattern[index:min(index+len(prefix), len(pattern))]) == prefix
	}
	isAlternativeEnd := func(index int) bool {
		return index == len(pattern) || len(openBraces) > 0 && (pattern[index] == ',' || pattern[index] == '}')
	}
	for index := 0; index < len(pattern); index++ {
		wasNameStart := isNameStart
		isNameStart = false
		part := ""
		switch character := pattern[index]; {
		case wasNameStart && hasPrefix(index, "**/"):
			part, index, isNameStart = `(?:.*/)?`, index+2, true
		case wasNameStart && hasPrefix(index, "**") && isAlternativeEnd(index+2):
			part, index = `.*`, index+1
		case hasPrefix(index, "/**") && isAlternativeEnd(index+3):
			part, index = `(?:/.*)?`, index+2
		case character == '*':
			part = `[^/]*`
		case character == '?':
			part = `[^/]`
		case character == '[':
			part, index = translateClass(pattern, index+1)
		case character == '{':
			part, openBraces, isNameStart = `(?:`, append(openBraces, wasNameStart), wasNameStart
		case character == ',' && len(openBraces) > 0:
			part, isNameStart = `|`, openBraces[len(openBraces)-1]
		case character == '}' && len(openBraces) > 0:
			part, openBraces = `)`, openBraces[:len(openBraces)-1]
		default:
			if character == '\\' {
				index++
			}
			part, isNameStart = regexp.QuoteMeta(string(pattern[index])), pattern[index] == '/'
		}
		expression.WriteString(part)
	}
	return expression.String()
}

// translateClass translates the character class whose content starts at index. It also returns the index of the closing bracket.
func translateClass(pattern []rune, index int) (string, int) {
	var class strings.Builder
	class.WriteByte('[')
	if pattern[index] == '!' || pattern[index] == '^' {
		class.WriteString("^/")
		index++
	}
	readCharacter := func() rune {
		if pattern[index] == '\\' {
			index++
		}
		index++
		return pattern[index-1]
	}
	for pattern[index] != ']' {
		low := readCharacter()
		high := low
		if pattern[index] == '-' && pattern[index+1] != ']' {
			index++
			high = max(low, readCharacter())
		}
		fmt.Fprintf(&class, `\x{%x}-\x{%x}`, low, high)
	}
	return class.String() + "]", index
}
