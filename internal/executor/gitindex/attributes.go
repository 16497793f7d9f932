package gitindex

import (
	"context"
	"hash/crc32"
	"path"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/lazyregexp"
)

const (
	attributesName = ".gitattributes"
	// maxAttributesBytes is the size of the largest attributes file that is parsed.
	maxAttributesBytes = 4 << 20
	// unknownAttributes stands for a file that is not parsed.
	unknownAttributes = "* filter"
)

// conversionAttributes make Git store other bytes than those of the file.
var conversionAttributes = []string{"text", "eol", "crlf", "filter", "ident", "working-tree-encoding"}

// attributes describes a superset of the lines of attributes files that match one path.
type attributes struct {
	digest uint32
	// mayConvert is false if Git takes a file with the bytes of its blob for clean.
	mayConvert bool
}

// An attributeRule is a line of an attributes file.
type attributeRule struct {
	line []byte
	// suffix ends the lowercase name of every file that the line matches.
	suffix     string
	mayConvert bool
}

// attributeRules are the rules that apply in one directory.
type attributeRules struct {
	all []attributeRule
	// byExtension caches the rules that can match a name with a given extension.
	byExtension map[string][]attributeRule
}

// externalAttributesPattern matches every configuration that may name an attributes file.
var externalAttributesPattern = lazyregexp.New(`(?i)attributesfile|\[\s*include`)

// isAttributesFile reports whether target may define attributes, or name a file that does.
func isAttributesFile(target string) bool {
	return slices.Contains([]string{attributesName, "config", "config.worktree"}, path.Base(target)) || strings.HasSuffix(target, "/info/attributes")
}

func parseAttributes(content string) (rules []attributeRule) {
	for line := range strings.Lines(strings.TrimPrefix(content, "\ufeff")) {
		fields := strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(" \t\r\n", r) })
		if len(fields) < 2 || fields[0][0] == '#' {
			continue
		}
		rule, pattern := attributeRule{line: []byte(strings.Join(fields, " ") + "\n")}, fields[0]
		if pattern[0] != '"' && !strings.HasPrefix(pattern, "[attr]") {
			rule.suffix = strings.ToLower(pattern[strings.LastIndexAny(pattern, `*?]\/`)+1:])
		}
		// With text=auto, Git keeps the line ends of a file whose blob has CRLF, whatever eol says.
		isAutomatic := slices.Contains(fields[1:], "text=auto")
		rule.mayConvert = slices.ContainsFunc(fields[1:], func(field string) bool {
			name, _, _ := strings.Cut(strings.TrimPrefix(field, "!"), "=")
			return slices.Contains(conversionAttributes, name) && field != "text=auto" && (name != "eol" || !isAutomatic)
		})
		rules = append(rules, rule)
	}
	return rules
}

func (r *attributeRules) matchName(name string) (result attributes) {
	if len(r.all) == 0 {
		return result
	}
	name = strings.ToLower(name)
	extension := path.Ext(name)
	candidates, isKnown := r.byExtension[extension]
	if !isKnown {
		for _, rule := range r.all {
			if strings.HasSuffix(extension, rule.suffix) || path.Ext(rule.suffix) == extension {
				candidates = append(candidates, rule)
			}
		}
		r.byExtension[extension] = candidates
	}
	for _, rule := range candidates {
		if strings.HasSuffix(name, rule.suffix) {
			result = attributes{crc32.Update(result.digest, crc32.IEEETable, rule.line), result.mayConvert || rule.mayConvert}
		}
	}
	return result
}

// readAttributes fills c.attributes. gitDirectory has the index.
func (c *checkout) readAttributes(ctx context.Context, gitDirectory string) error {
	worktreeConfig := path.Join(gitDirectory, "config.worktree")
	if c.Tree.Get(gitDirectory + "/commondir").Exists() {
		gitDirectory = path.Join(gitDirectory, "../..")
	}
	externalRules, err := c.findExternalRules(ctx, path.Join(gitDirectory, "config"), worktreeConfig)
	if err != nil {
		return err
	}
	repositoryRules, err := c.appendRules(ctx, externalRules, path.Join(gitDirectory, "info/attributes"))
	if err != nil {
		return err
	}
	directories := map[string]*attributeRules{}
	var getRules func(prefix string) (*attributeRules, error)
	getRules = func(prefix string) (rules *attributeRules, err error) {
		if rules = directories[prefix]; rules != nil {
			return rules, nil
		}
		if rules = repositoryRules; prefix != c.prefix {
			parentPrefix, _ := path.Split(prefix[:len(prefix)-1])
			if rules, err = getRules(parentPrefix); err != nil {
				return nil, err
			}
		}
		directories[prefix], err = c.appendRules(ctx, rules, prefix+attributesName)
		return directories[prefix], err
	}
	c.attributes = make([]attributes, len(c.files))
	for position, file := range c.files {
		if file.Kind == manifest.File {
			prefix, name := path.Split(file.Path)
			rules, err := getRules(prefix)
			if err != nil {
				return err
			}
			c.attributes[position] = rules.matchName(name)
		}
	}
	return nil
}

// findExternalRules returns unknownAttributes if one of the configuration files may set core.attributesFile, and otherwise no rule.
func (c *checkout) findExternalRules(ctx context.Context, configPaths ...string) (*attributeRules, error) {
	for _, configPath := range configPaths {
		file := c.Tree.Get(configPath)
		isUnknown := file.Exists()
		if file.Kind == manifest.File && file.Size <= maxAttributesBytes {
			content, err := c.ReadFile(ctx, file)
			if err != nil {
				return nil, err
			}
			isUnknown = externalAttributesPattern.Get().Match(content)
		}
		if isUnknown {
			return &attributeRules{parseAttributes(unknownAttributes), map[string][]attributeRule{}}, nil
		}
	}
	return &attributeRules{}, nil
}

// appendRules returns inherited with the rules of the attributes file at target, which need not exist.
func (c *checkout) appendRules(ctx context.Context, inherited *attributeRules, target string) (_ *attributeRules, err error) {
	content := []byte(unknownAttributes)
	switch file := c.Tree.Get(target); {
	case file.Kind == manifest.File && file.Size <= maxAttributesBytes:
		content, err = c.ReadFile(ctx, file)
	case !file.Exists() && !c.hasName(strings.TrimPrefix(target, c.prefix)): // Git reads the blob of a tracked file that is missing.
		return inherited, nil
	}
	return &attributeRules{slices.Concat(inherited.all, parseAttributes(string(content))), map[string][]attributeRule{}}, err
}
