package textmerge

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcommand"
)

var (
	repositoryPath  = flag.String("repository", "", "a Git `directory` whose merge commits TestMergesOfARepository replays")
	mergeCount      = flag.Int("merges", 1500, "the number of newest merge commits to replay")
	outputDirectory = flag.String("disagreements", "", "a `directory` for the inputs and results on which Git and Merge disagree")
)

// mergeWithGit returns the result of git merge-file, and whether it is free of conflicts.
func mergeWithGit(t *testing.T, directory, base, ours, theirs string) (merged string, isClean bool) {
	for name, content := range map[string]string{"base": base, "ours": ours, "theirs": theirs} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	command := exec.Command("git", "merge-file", "--stdout", "ours", "base", "theirs")
	command.Dir = directory
	output, err := testcommand.LogErrors(t, command).Output()
	if _, isExit := errors.AsType[*exec.ExitError](err); !isExit {
		require.NoError(t, err)
	}
	return string(output), err == nil
}

// hasEqualEdit reports whether both sides made one edit, by Git's own diff of the files in directory.
func hasEqualEdit(directory string) bool {
	edits := map[string]string{}
	for _, side := range []string{"ours", "theirs"} {
		command := exec.Command("git", "diff", "--no-index", "--no-indent-heuristic", "--unified=0", "base", side)
		command.Dir = directory
		output, _ := command.Output() // It exits 1 if the files differ.
		for _, text := range strings.Split(string(output), "\n@@ ")[1:] {
			header, lines, _ := strings.Cut(text, "\n")
			edit := strings.Fields(header)[0] + "\n" + strings.TrimSuffix(lines, "\n")
			if edits[edit] == "ours" && side == "theirs" {
				return true
			}
			edits[edit] = side
		}
	}
	return false
}

// TestMergesOfARepository compares Merge with git merge-file on each text file that both parents of a merge commit changed.
func TestMergesOfARepository(t *testing.T) {
	if *repositoryPath == "" {
		t.Skip("needs -repository")
	}
	runGit := func(arguments ...string) string {
		output, _ := exec.Command("git", append([]string{"-C", *repositoryPath}, arguments...)...).Output() // A missing object gives "".
		return string(output)
	}
	counts, isSeen, directory := map[string]int{}, map[[3]string]bool{}, t.TempDir()
	for line := range strings.Lines(runGit("rev-list", "--parents", "--min-parents=2", "--max-parents=2", fmt.Sprint("--max-count=", *mergeCount), "HEAD")) {
		parents := strings.Fields(line)[1:]
		ancestor := strings.TrimSpace(runGit("merge-base", parents[0], parents[1]))
		ourBlobs := map[string]string{}
		for index, parent := range parents {
			for change := range strings.Lines(runGit("diff-tree", "-r", "--diff-filter=M", ancestor, parent)) {
				metadata, path, _ := strings.Cut(strings.TrimSpace(change), "\t")
				fields := strings.Fields(metadata)
				blobs := [3]string{fields[2], ourBlobs[path], fields[3]}
				if index == 0 {
					ourBlobs[path] = fields[3]
				}
				if index == 0 || blobs[1] == "" || blobs[0] == blobs[1] || blobs[0] == blobs[2] || isSeen[blobs] {
					continue
				}
				isSeen[blobs] = true
				base, ours, theirs := runGit("cat-file", "blob", blobs[0]), runGit("cat-file", "blob", blobs[1]), runGit("cat-file", "blob", blobs[2])
				if base == "" || ours == "" || theirs == "" || strings.Contains(base+ours+theirs, "\x00") {
					continue
				}
				counts[compareWithGit(t, directory, path, base, ours, theirs)]++
			}
		}
	}
	t.Log(counts)
	require.Positive(t, counts["identical"])
	require.Greater(t, float64(counts["identical"]), 0.995*float64(counts["identical"]+counts["different"]+counts["only-snapws"]))
	mergedCount := counts["identical"] + counts["different"]
	require.GreaterOrEqual(t, float64(mergedCount), 0.95*float64(mergedCount+counts["only-git"]))
}

// compareWithGit merges one file in both ways, and names the outcome.
func compareWithGit(t *testing.T, directory, path, base, ours, theirs string) (outcome string) {
	expected, isClean := mergeWithGit(t, directory, base, ours, theirs)
	merged, err := Merge(path, []byte(base), []byte(ours), []byte(theirs), false)
	switch {
	case err != nil && !isClean:
		return "both-conflict"
	case err != nil && hasEqualEdit(directory):
		return "equal-edits"
	case err != nil:
		outcome, merged = "only-git", []byte(err.Error())
	case !isClean:
		outcome = "only-snapws"
	case string(merged) != expected:
		outcome = "different"
	default:
		return "identical"
	}
	if *outputDirectory != "" {
		target, err := os.MkdirTemp(*outputDirectory, outcome+"-"+filepath.Base(path)+"-")
		require.NoError(t, err)
		for name, content := range map[string]string{"base": base, "ours": ours, "theirs": theirs, "git": expected, "snapws": string(merged)} {
			require.NoError(t, os.WriteFile(filepath.Join(target, name), []byte(content), 0o600))
		}
	}
	return outcome
}
