package gitrepo

import (
	"context"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// maxIgnoreBytes bounds a .gitignore that is parsed.
const maxIgnoreBytes = 1 << 20

// getSupportedName matches one name of a pattern that path.Match reads as Git does, once "[!" is "[^". That excludes named classes, and "**" beside other text.
var getSupportedName = sync.OnceValue(func() *regexp.Regexp {
	const single = `([^*\[\\]|\\.|\[[!^]?([A-Za-z0-9]-[A-Za-z0-9]|[A-Za-z0-9._~#])+\])`
	return regexp.MustCompile(`^(\*\*|(\*?` + single + `)*\*?)$`)
})

// An ignorePattern is a line of .gitignore.
type ignorePattern struct {
	// names has one rune for each byte. "**" stands for any number of names. It is nil for an unsupported pattern.
	names                       []string
	isException, needsDirectory bool
}

// widenBytes makes each byte one rune, because Git's wildcards match bytes.
func widenBytes(text string) string {
	runes := make([]rune, len(text))
	for index := range len(text) {
		runes[index] = rune(text[index])
	}
	return string(runes)
}

func parseIgnoreFile(content string) (patterns []ignorePattern) {
	for line := range strings.Lines(strings.TrimPrefix(content, "\ufeff")) {
		line, _, _ = strings.Cut(strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r"), "\x00")
		text := strings.TrimRight(line, " ")
		if backslashCount := len(text) - len(strings.TrimRight(text, `\`)); backslashCount%2 == 1 && text != line {
			text += " "
		}
		if text != "" && text[0] != '#' {
			patterns = append(patterns, parseIgnorePattern(widenBytes(text)))
		}
	}
	return patterns
}

func parseIgnorePattern(text string) (pattern ignorePattern) {
	text, pattern.isException = strings.CutPrefix(text, "!")
	text, pattern.needsDirectory = strings.CutSuffix(text, "/")
	names := strings.Split(strings.TrimPrefix(text, "/"), "/")
	for index, name := range names {
		if !getSupportedName().MatchString(name) || strings.Contains(name, `\[!`) || hasDescendingRange(name) {
			return pattern
		}
		names[index] = strings.ReplaceAll(name, "[!", "[^")
	}
	if !strings.Contains(text, "/") {
		names = []string{"**", names[0]}
	}
	if names[len(names)-1] == "**" { // It matches what is inside a directory, and not the directory.
		names = append(names, "*")
	}
	pattern.names = names
	return pattern
}

// hasDescendingRange reports whether name may have a class such as [z-a], which only Git takes for its first character.
func hasDescendingRange(name string) bool {
	isInClass := false
	for index := 1; index+1 < len(name); index++ {
		isInClass = name[index-1] == '[' || isInClass && name[index-1] != ']'
		if isInClass && name[index] == '-' && name[index-1] > name[index+1] {
			return true
		}
	}
	return false
}

func (p ignorePattern) matches(names []string) bool {
	// isMatched[count] says that the pattern so far matches the first count names.
	isMatched := make([]bool, len(names)+1)
	isMatched[0] = true
	for _, patternName := range p.names {
		if patternName == "**" {
			for count := range names {
				isMatched[count+1] = isMatched[count+1] || isMatched[count]
			}
			continue
		}
		for count, name := range slices.Backward(names) {
			if isMatched[count+1] = isMatched[count]; isMatched[count] {
				isMatched[count+1], _ = path.Match(patternName, name) // parseIgnorePattern has checked the syntax.
			}
		}
		isMatched[0] = false
	}
	return isMatched[len(names)]
}

// An IgnoreMatcher applies the .gitignore files of a tree, and reads each at most once. It is not safe for concurrent use.
type IgnoreMatcher struct {
	source   gitindex.Source
	patterns map[string][]ignorePattern
}

// NewIgnoreMatcher returns the IgnoreMatcher for the tree of source.
func NewIgnoreMatcher(source gitindex.Source) *IgnoreMatcher {
	return &IgnoreMatcher{source, map[string][]ignorePattern{}}
}

// FindIgnoredRoot returns the outermost path at or above target that the files of its innermost work tree, or else of the whole tree, ignore, or "".
// It never returns a path that Git does not ignore: an unsupported pattern matches nothing, and an unsupported exception everything.
func (m *IgnoreMatcher) FindIgnoredRoot(ctx context.Context, target string, isDirectory bool) (root string, _ error) {
	// directories are those from the parent of target up to the work tree.
	var directories []string
	for directory := target; directory != ""; {
		directory, _ = manifest.SplitPath(directory)
		if directories = append(directories, directory); m.source.Tree.Get(manifest.JoinPath(directory, ".git")).Exists() {
			break
		}
	}
	for len(directories) > 0 {
		if isIgnored, err := m.isIgnoredItself(ctx, target, isDirectory, directories); err != nil {
			return "", err
		} else if isIgnored {
			root = target
		}
		target, isDirectory, directories = directories[0], true, directories[1:]
	}
	return root, nil
}

// isIgnoredItself lets the last matching pattern of the nearest file in directories decide.
func (m *IgnoreMatcher) isIgnoredItself(ctx context.Context, target string, isDirectory bool, directories []string) (bool, error) {
	for _, directory := range directories {
		patterns, err := m.readPatterns(ctx, directory)
		if err != nil {
			return false, err
		}
		names := strings.Split(widenBytes(target[len(manifest.GetPrefix(directory)):]), "/")
		for _, pattern := range slices.Backward(patterns) {
			if (isDirectory || !pattern.needsDirectory) && (pattern.names == nil && pattern.isException || pattern.matches(names)) {
				return !pattern.isException, nil
			}
		}
	}
	return false, nil
}

func (m *IgnoreMatcher) readPatterns(ctx context.Context, directory string) ([]ignorePattern, error) {
	patterns, isKnown := m.patterns[directory]
	if isKnown {
		return patterns, nil
	}
	if file := m.source.Tree.Get(manifest.JoinPath(directory, ".gitignore")); file.Size > maxIgnoreBytes {
		patterns = []ignorePattern{{isException: true}}
	} else if file.Kind == manifest.File { // Git follows no link here.
		content, err := m.source.ReadFile(ctx, file)
		if err != nil {
			return nil, err
		}
		patterns = parseIgnoreFile(string(content))
	}
	m.patterns[directory] = patterns
	return patterns, nil
}
