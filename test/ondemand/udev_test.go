//go:build integration

package ondemand

import (
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// isCoveredByUdevRules evaluates the packaged rules' patterns as udev does, where a wildcard also matches a slash.
func isCoveredByUdevRules(t *testing.T, backingFile string) bool {
	rules, err := os.ReadFile(filepath.Join(testcluster.GetModuleRoot(t), "deploy", "udev", "59-snapws.rules"))
	require.NoError(t, err)
	var patterns []string
	for _, match := range regexp.MustCompile(`ATTR\{loop/backing_file\}=="(.*?)"`).FindAllStringSubmatch(string(rules), -1) {
		patterns = append(patterns, strings.Split(match[1], "|")...)
	}
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		isMatch, err := path.Match(strings.ReplaceAll(pattern, "/", "\x00"), strings.ReplaceAll(backingFile, "/", "\x00"))
		require.NoError(t, err)
		return isMatch
	})
}

func TestUdevRulesCoverEveryLoopDevice(t *testing.T) {
	require.False(t, isCoveredByUdevRules(t, "/var/lib/machines/debian-12.image"))
	forEachAttachment(t, []injection{withoutBackgroundDownloads}, nil, func(f *fixture) {
		f.Mount(f.Executors[0], workspace, client.MountOptions{Complete: true})
		f.mountIncomplete()
		attributePaths, err := filepath.Glob("/sys/block/loop*/loop/backing_file")
		require.NoError(f, err)
		var ownCount, incompleteCount int
		for _, attributePath := range attributePaths {
			content, _ := os.ReadFile(attributePath) // Another test may have detached the device.
			backingFile := strings.TrimSpace(string(content))
			if strings.HasPrefix(backingFile, f.Directory+"/") {
				ownCount++
			} else if regexp.MustCompile(`^/[0-9a-f]{32}$`).MatchString(backingFile) {
				incompleteCount++
			} else {
				continue
			}
			require.True(f, isCoveredByUdevRules(f.T, backingFile), "no rule matches %q", backingFile)
		}
		if strings.HasSuffix(f.Name(), "/loop") {
			require.Positive(f, ownCount)
			require.Positive(f, incompleteCount)
		}
	})
}
