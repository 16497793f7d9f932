package changeset

import (
	"slices"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// maxNamesakeCount bounds the new tracked files of one name that count as evidence for the move of a directory.
const maxNamesakeCount = 64

// skipMovedFiles skips the move of each untracked file that went with a directory of tracked ones, as in `git mv`, because the workspace
// keeps that directory. A target with other content is saved.
func (c *checkoutPlan) skipMovedFiles() {
	targetDirectories := c.findMovedDirectories()
	if len(targetDirectories) == 0 {
		return
	}
	for change := range c.allWorkTreeChanges {
		source := change.Before
		if c.reasons[source.Path] != "" || !c.Outputs.IsSource(source) {
			continue
		}
		for directory := range manifest.Ancestors(source.Path) {
			for _, targetDirectory := range targetDirectories[directory] {
				target := c.Own.Tree.Get(targetDirectory + source.Path[len(directory):])
				if !isFileOrLink(target) || c.isShared(target.Path) {
					continue
				}
				c.reasons[source.Path] = ReasonPrivateCheckout
				if _, isChanged := c.Changes.Find(target.Path); isChanged && source.HasSameContent(target) {
					c.reasons[target.Path] = ReasonPrivateCheckout
				}
			}
		}
	}
}

// findMovedDirectories maps each deleted directory to the new ones that have one of its tracked files at the same relative path.
func (c *checkoutPlan) findMovedDirectories() map[string][]string {
	var deletedPaths []string
	addedPaths := map[string][]string{} // It is by name.
	for change := range c.allWorkTreeChanges {
		path := change.After.Path
		if _, name := manifest.SplitPath(path); c.reasons[path] != "" && !change.Before.Exists() {
			addedPaths[name] = append(addedPaths[name], path)
		} else if c.reasons[path] != "" && !change.After.Exists() {
			deletedPaths = append(deletedPaths, path)
		}
	}
	targets := map[string][]string{}
	for _, deletedPath := range deletedPaths {
		_, name := manifest.SplitPath(deletedPath)
		if len(addedPaths[name]) > maxNamesakeCount {
			continue
		}
		for _, target := range addedPaths[name] {
			for source, sourceName, targetName := deletedPath, "", ""; ; {
				source, sourceName = manifest.SplitPath(source)
				target, targetName = manifest.SplitPath(target)
				if sourceName != targetName || source == "" || target == "" || c.Own.Tree.Get(source).Exists() || c.Outputs.base.Get(target).Exists() {
					break
				} else if !slices.Contains(targets[source], target) {
					targets[source] = append(targets[source], target)
				}
			}
		}
	}
	return targets
}
