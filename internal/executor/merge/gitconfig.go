package merge

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// maxGitConfigBytes bounds a config file that merges by section.
const maxGitConfigBytes = 16 << 20

// getGitSectionHeader matches a line that has only a header, and captures its name and its subsection with the quotes.
var getGitSectionHeader = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^\[([A-Za-z0-9-]+)(?:[ \t]+("[^"\\]*"))?\][ \t]*(?:[#;].*)?$`)
})

// A gitConfig is a config file as its blocks. Each but the first starts with a header, and together they are the file's bytes.
type gitConfig []gitConfigBlock

// A gitConfigBlock has a section such as `core` or `branch "main"`. That of the comments before the first header is empty.
type gitConfigBlock struct{ section, text string }

// parseGitConfig returns false for a continued line, a header with an escape, a dot or a setting beside it, and a missing last line end.
func parseGitConfig(content string) (config gitConfig, isSupported bool) {
	section, start, offset := "", 0, 0
	for line := range strings.Lines(content) {
		trimmed := strings.Trim(line, " \t\r\n")
		if strings.HasSuffix(trimmed, `\`) || !strings.HasSuffix(line, "\n") || strings.HasPrefix(line, "\ufeff") {
			return nil, false
		}
		if strings.HasPrefix(trimmed, "[") {
			header := getGitSectionHeader().FindStringSubmatch(trimmed)
			if header == nil {
				return nil, false
			}
			config = append(config, gitConfigBlock{section, content[start:offset]})
			section, start = strings.TrimSpace(strings.ToLower(header[1])+" "+header[2]), offset
		}
		offset += len(line)
	}
	return append(config, gitConfigBlock{section, content[start:]}), true
}

// groupBlocks returns the texts of each section's blocks.
func (c gitConfig) groupBlocks() map[string][]string {
	texts := map[string][]string{}
	for _, block := range c {
		texts[block.section] = append(texts[block.section], block.text)
	}
	return texts
}

// findChangedSections returns the sections that differ in other.
func (c gitConfig) findChangedSections(other gitConfig) map[string]bool {
	before, after, isChanged := c.groupBlocks(), other.groupBlocks(), map[string]bool{}
	for _, block := range slices.Concat(c, other) {
		if !slices.Equal(before[block.section], after[block.section]) {
			isChanged[block.section] = true
		}
	}
	return isChanged
}

// replaceSections returns the bytes of c with the given sections of source. Their blocks stay in place, and further ones follow the others.
func (c gitConfig) replaceSections(source gitConfig, isReplaced map[string]bool) string {
	var result strings.Builder
	texts, placedCounts := source.groupBlocks(), map[string]int{}
	for _, block := range c {
		if !isReplaced[block.section] {
			result.WriteString(block.text)
		} else if index := placedCounts[block.section]; index < len(texts[block.section]) {
			result.WriteString(texts[block.section][index])
			placedCounts[block.section]++
		}
	}
	for _, block := range source {
		if placedCounts[block.section]--; isReplaced[block.section] && placedCounts[block.section] < 0 {
			result.WriteString(block.text)
		}
	}
	return result.String()
}

// hasInclude reports whether the order of the sections matters, because an included file overrides those before it.
func (c gitConfig) hasInclude() bool {
	return slices.ContainsFunc(c, func(block gitConfigBlock) bool { return strings.HasPrefix(block.section, "include") })
}

// readConfigs fills the config and changedSections of the versions. A side whose change of the file has no supported form keeps the part GitOther.
func (r *gitRepository) readConfigs(ctx context.Context) error {
	path := r.prefix + "config"
	base := r.base.Get(path)
	for _, version := range []*gitVersion{r.own, r.upstream} {
		entry := version.Get(path)
		if !version.hasChanged(path) || version.config != nil ||
			base.Kind != manifest.File || entry.Kind != manifest.File || entry.Mode != base.Mode || max(base.Size, entry.Size) > maxGitConfigBytes {
			continue
		}
		baseContent, err := r.readSmallFile(ctx, r.base, path)
		if apierror.HasCode(err, apierror.NotFound) { // It was collected after the lease expired.
			return nil
		} else if err != nil {
			return err
		}
		content, err := r.readSmallFile(ctx, version, path)
		if err != nil {
			return err
		}
		baseConfig, isBaseSupported := parseGitConfig(baseContent)
		config, isSupported := parseGitConfig(content)
		sections := baseConfig.findChangedSections(config)
		if isBaseSupported && isSupported && !sections["extensions"] && (!config.hasInclude() || baseConfig.replaceSections(config, sections) == content) {
			version.config, version.changedSections, version.changes[path] = config, sections, gitChange{part: pathrules.GitConfig}
		}
	}
	return nil
}

// listContendedSections returns the sections that the two sides changed differently.
func (r *gitRepository) listContendedSections() []string {
	isDifferent := r.own.config.findChangedSections(r.upstream.config)
	return slices.DeleteFunc(sortKeys(r.own.changedSections), func(section string) bool { return !r.upstream.changedSections[section] || !isDifferent[section] })
}

// findConfigConflicts finds a section that the two sides changed differently, and one of a branch that the other side deleted.
func (r *gitRepository) findConfigConflicts(context.Context) ([]gitConflict, error) {
	configPath := r.prefix + "config"
	if sections := r.listContendedSections(); len(sections) > 0 {
		return []gitConflict{{configPath, configPath, fmt.Sprintf("both sides changed the section [%.100s] of Git's configuration", sections[0])}}, nil
	}
	return r.findOnBothSides(func(version, other *gitVersion) (path, otherPath string) {
		for _, block := range version.config {
			name, isBranch := strings.CutPrefix(block.section, `branch "`)
			refPath := r.prefix + "refs/heads/" + strings.TrimSuffix(name, `"`)
			if isBranch && version.changedSections[block.section] && other.hasChanged(refPath) && other.Get(refPath).Kind != manifest.File {
				return configPath, refPath
			}
		}
		return "", ""
	}, "one side configured a Git branch that the other deleted"), nil
}

// mergeConfigs gives the result both sides' sections, if both changed the file. winner supplies those that both changed.
func (r *gitRepository) mergeConfigs(ctx context.Context, winner *gitVersion) error {
	if r.own.config == nil || r.upstream.config == nil {
		return nil
	}
	path := r.prefix + "config"
	// The mount stores these sides, as the ancestor of its next merge.
	if _, err := r.ReadSides(ctx, changeset.Change{Before: r.base.Get(path), After: r.own.Get(path)}); err != nil {
		return err
	}
	isReplaced := maps.Clone(r.own.changedSections)
	maps.DeleteFunc(isReplaced, func(section string, _ bool) bool { return winner == r.upstream && r.upstream.changedSections[section] })
	r.writeFile(path, r.upstream.config.replaceSections(r.own.config, isReplaced))
	entry := r.Entries[path]
	entry.Mode = r.base.Get(path).Mode
	r.Entries[path] = entry
	return nil
}
