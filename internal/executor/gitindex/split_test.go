package gitindex

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitIndexHasTheEntriesThatGitLists(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	steps := []string{
		"touch -d @$((1000000000 + step)) $names; git status", "echo $step | tee $names; git add $names", "git rm -qf --cached --ignore-unmatch $names",
		"git add -N $names", "git update-index --split-index", "git update-index --add --chmod=+x $names", "git update-index --index-version 4",
		`printf "0 $(git hash-object 1) 0\t$step\n100644 $(git hash-object -w 1) 2\t$step\n" | git update-index --index-info`,
	}
	for seed := range uint64(4) {
		random, directory := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		runShell := func(script string) string {
			command := exec.Command("sh", "-ec", script)
			command.Dir, command.Env = directory, []string{"PATH=" + os.Getenv("PATH")}
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s: %s", script, output)
			return string(output)
		}
		readFile := func(name string) ([]byte, error) { return os.ReadFile(filepath.Join(directory, ".git", name)) }
		runShell("git init -q; git config core.splitIndex true; git config splitIndex.maxPercentChange 100; touch -d @1000000000 $(seq 600); git add .")
		for step := range 15 {
			first := 1 + random.IntN(300)
			runShell(fmt.Sprintf("step=%d names=$(seq %d %d %d); %s", step+1, first, 1+random.IntN(2), first+random.IntN(300), steps[random.IntN(len(steps))]))
			data, err := readFile("index")
			require.NoError(t, err)
			x, err := parseWholeIndex(data, readFile)
			require.NoError(t, err)
			var listing strings.Builder
			for _, e := range x.entries {
				fmt.Fprintf(&listing, "%o %x %d\t%s\n", e.getField(modeOffset), e.objectID, e.flags&stageMask>>12, e.name)
			}
			require.Equal(t, runShell("git ls-files --stage"), listing.String(), "seed %d, step %d", seed, step)
		}
	}
}
