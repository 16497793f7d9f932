package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../.."

var (
	codePattern        = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]*))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

func readPage(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	require.NoError(t, err)
	return string(content)
}

func listPages(t *testing.T, pattern string) []string {
	paths, err := fs.Glob(os.DirFS(repositoryRoot), pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

// listAnchors returns the anchors that GitHub gives a page's headings.
func listAnchors(page string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(page, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestManualLinksResolve(t *testing.T) {
	for _, path := range slices.Concat(listPages(t, "*.md"), listPages(t, "docs/*.md"), listPages(t, "journal/*.md")) {
		for _, link := range linkPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(readPage(t, path), ""), -1) {
			target := path
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			_, err := os.Stat(filepath.Join(repositoryRoot, target))
			if assert.NoError(t, err, "link in %s", path) && link[2] != "" {
				assert.Contains(t, listAnchors(readPage(t, target)), link[2], "link from %s to %s", path, target)
			}
		}
	}
}

func TestReadmeListsEveryPage(t *testing.T) {
	readme := readPage(t, "README.md")
	for _, path := range listPages(t, "docs/*.md") {
		assert.True(t, strings.Contains(readme, "("+path+")"), "README.md lacks %s", path)
	}
}

func TestManualNamesEveryFlag(t *testing.T) {
	var manual string
	for _, path := range listPages(t, "docs/*.md") {
		manual += readPage(t, path)
	}
	var checkFlags func(*cobra.Command)
	checkFlags = func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			// A node's flag may appear as the key of its configuration file.
			isNamed := regexp.MustCompile("(--|`)" + flag.Name + `[^\w-]`).MatchString(manual)
			assert.True(t, isNamed || flag.Hidden, "docs/ lacks %s --%s", command.CommandPath(), flag.Name)
		})
		for _, child := range command.Commands() {
			checkFlags(child)
		}
	}
	checkFlags(new(app).newRootCommand())
}
