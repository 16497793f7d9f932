package gitrepo

import (
	"context"
	"encoding/hex"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

func runShell(t *testing.T, directory, script, input string) string {
	t.Helper()
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir, command.Stdin, command.Stderr = directory, strings.NewReader(input), t.Output()
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1", "GIT_AUTHOR_NAME=a", "GIT_COMMITTER_NAME=a", "EMAIL=a@example.invalid"}
	output, err := command.Output()
	require.NoError(t, err, script)
	return string(output)
}

// readSource returns the directories and regular files of directory, and the content of the files, which the source reads.
func readSource(t *testing.T, directory string) (gitindex.Source, map[string][]byte) {
	var entries []manifest.Entry
	contents := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(fullPath string, found fs.DirEntry, err error) error {
		entry := manifest.Entry{Path: strings.TrimPrefix(fullPath, directory+"/"), Kind: manifest.Directory}
		if err != nil || fullPath == directory {
			return err
		} else if !found.IsDir() {
			contents[entry.Path], err = os.ReadFile(fullPath)
			entry.Kind, entry.Size, entry.Chunks = manifest.File, int64(len(contents[entry.Path])), chunk.Split(contents[entry.Path])
		}
		entries = append(entries, entry)
		return err
	}))
	slices.SortFunc(entries, func(a, b manifest.Entry) int { return strings.Compare(a.Path, b.Path) })
	return gitindex.Source{Tree: manifest.Tree{}.Apply(entries), ReadChunk: func(_ context.Context, entry manifest.Entry, index int, _ []byte) ([]byte, error) {
		return contents[entry.Path][index*chunk.MaxSize:][:entry.GetChunk(index).Size], nil
	}}, contents
}

func TestObjectsReadAsInGit(t *testing.T) {
	for name, c := range map[string]struct{ format, packScript string }{
		"loose":         {"sha1", ":"},
		"offset deltas": {"sha1", "git gc -q --aggressive"},
		"large offsets": {"sha1", "git gc -q; rm .git/objects/pack/*.idx; git index-pack --index-version=2,64 .git/objects/pack/*.pack"},
		"ref deltas":    {"sha256", "git -c repack.useDeltaBaseOffset=false gc -q --aggressive"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			runShell(t, directory, "git init -qb main --object-format="+c.format+`; mkdir -p a/b a.b; head -c 600000 /dev/urandom > large
				for i in 1 2 3 4 5 6; do seq ${i}00 | tee a/b/$i a.b/$i a0 > a/x; git add .; git commit -qm "$(seq ${i}0)"; done;`+c.packScript, "")
			source, contents := readSource(t, directory)
			r := Open(t.Context(), source, ".git")
			var objectIDs [][]byte
			for line := range strings.Lines(runShell(t, directory, "git cat-file --batch-all-objects --batch-check", "")) {
				fields := strings.Fields(line)
				objectIDs = append(objectIDs, parseObjectID(fields[0]))
				require.Equal(t, fields[2], fmt.Sprint(len(r.readObject(fields[1], parseObjectID(fields[0])))), line)
				require.True(t, r.HasObject(parseObjectID(fields[0])))
			}
			require.False(t, r.HasObject(make([]byte, len(objectIDs[0]))))

			treeID := r.ReadCommitTree(r.ReadRef(r.ReadBranch()))
			require.Equal(t, runShell(t, directory, "git write-tree", ""), hex.EncodeToString(treeID)+"\n")
			index, isSupported, err := source.ReadEntries(t.Context(), ".git/index")
			require.True(t, isSupported, err)
			require.True(t, r.MatchesTree(index, treeID, func(string) bool { return false }))
			index = slices.DeleteFunc(index, func(entry gitindex.Entry) bool { return strings.HasPrefix(string(entry.Name), "a/b/") })
			require.True(t, r.MatchesTree(index, treeID, func(name string) bool { return strings.HasPrefix(name, "a/b/") }))
			require.False(t, r.MatchesTree(index, treeID, func(name string) bool { return name == "a/b/1" }))

			// A corrupt pack or index gives no object, and no panic.
			random := rand.New(rand.NewPCG(1, 1))
			for path, content := range contents {
				for range 40 {
					if !strings.Contains(path, "/pack/") {
						break
					}
					content[random.IntN(min(len(content), 3000))] = byte(random.Uint32())
					Open(t.Context(), source, ".git").readObject("tree", objectIDs[random.IntN(len(objectIDs))])
				}
			}
			require.NoError(t, r.Err)
		})
	}
}

// TestIgnoreRulesAgreeWithGit requires Git's answer for supported patterns, and with others that no further path is ignored.
func TestIgnoreRulesAgreeWithGit(t *testing.T) {
	t.Parallel()
	supportedNames := []string{"a", "b", "ab", "*", "*", "**", "a*", "*b", "?", "??", "[a-b]", "[!a]", "[^b]b", `\a`, "é", "{a,b}", "a ", `a\ `, "#"}
	unsupportedNames := []string{"a**", "**b", "[[:alpha:]]", "[b-a]", "[a", `a\`, "***", ""}
	names := []string{"a", "b", "ab", "é", "a "}
	directory, random := t.TempDir(), rand.New(rand.NewPCG(2, 2))
	pick := func(values ...string) string { return values[random.IntN(len(values))] }
	var paths []string
	for round := range 150 {
		root, patternNames := fmt.Sprint(round, "-exact"), supportedNames
		if round%3 == 0 {
			root, patternNames = fmt.Sprint(round, "-unsupported"), slices.Concat(supportedNames, unsupportedNames)
		}
		require.NoError(t, os.MkdirAll(filepath.Join(directory, root, "a/b"), 0o755))
		for _, parent := range []string{root, root + "/a"} {
			var content strings.Builder
			for range 1 + random.IntN(4) {
				content.WriteString(pick("", "", "!") + pick("", "", "/") + pick(patternNames...))
				for range random.IntN(3) {
					content.WriteString("/" + pick(patternNames...))
				}
				content.WriteString(pick("", "", "/") + pick("\n", "\r\n"))
			}
			require.NoError(t, os.WriteFile(filepath.Join(directory, parent, ".gitignore"), []byte(content.String()), 0o644))
		}
		for _, parent := range []string{"", "/a", "/b", "/a/b", "/é/ab", "/a/b/a"} {
			for _, name := range names {
				paths = append(paths, root+parent+"/"+name)
			}
		}
	}
	ignoredPaths := strings.Split(runShell(t, directory, "git init -q; git check-ignore -z --stdin", strings.Join(paths, "\x00")), "\x00")
	require.Greater(t, len(ignoredPaths), len(paths)/10)
	source, contents := readSource(t, directory)
	matcher := NewIgnoreMatcher(source)
	for _, path := range paths {
		ignoredRoot, err := matcher.FindIgnoredRoot(t.Context(), path, source.Tree.Get(path).Kind == manifest.Directory)
		require.NoError(t, err)
		isIgnored := ignoredRoot != ""
		if root, _, _ := strings.Cut(path, "/"); isIgnored || strings.HasSuffix(root, "-exact") {
			require.Equal(t, slices.Contains(ignoredPaths, path), isIgnored, "%q under %q and %q", path, contents[root+"/.gitignore"], contents[root+"/a/.gitignore"])
		}
	}
}
