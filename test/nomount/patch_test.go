package nomount

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

// requirePatchesApply applies the patch between generations 1 and 2 with git, in each direction, and compares Git's trees.
func (f *fixture) requirePatchesApply() {
	f.t.Helper()
	f.runScript(f.t.TempDir(), `set -o pipefail
		get_tree() { git init -q $1; git -C $1 add -A; git -C $1 ls-files -s; }
		for from in 1 2; do
			to=$((3 - from)); rm -rf actual expected; mkdir actual expected
			snapws export $WS --generation $from | tar -xC actual; snapws export $WS --generation $to | tar -xC expected
			snapws diff $WS $from $to --patch >patch
			get_tree actual >/dev/null; git -C actual update-index -q --refresh; git -C actual apply --index --whitespace=nowarn ../patch
			diff <(get_tree actual) <(get_tree expected)
		done`)
}

func testPatchOfOddChanges(t *testing.T, f *fixture) {
	const forEachName = `for name in 'a b' ' leading' 'trailing ' $'tab\t' $'new\nline' 'quote"' 'back\slash' $'\xff' é ./-dash 'x b/y' dev/null; do
		mkdir -p "$(dirname -- "$name")"; `
	f.create(forEachName + `echo old >"$name"; echo 1 >"$name.deleted"; touch "$name.mode" "$name.empty-deleted"; done
		printf 'a\nb' >gains-newline; printf 'a\nb\n' >loses-newline; printf 'a\nb\nc' >keeps-no-newline; printf 'a\r\nb\r\n' >crlf
		echo x >emptied; touch filled; echo x >mode-and-content; echo x >private; printf -- '-- a\n++ b\n@@\n' >markers
		ln -s old retargeted; ln -s x to-file; echo x >to-link; ln -s x link-deleted
		echo x >to-directory; mkdir from-directory; echo x >from-directory/x; ln -s x link-to-directory; seq 200000 >long`)
	f.commit(forEachName + `echo new >"$name"; rm -- "$name.deleted" "$name.empty-deleted"; chmod +x -- "$name.mode"
		echo 1 >"$name.added"; touch -- "$name.empty-added"; done
		echo >>gains-newline; printf 'a\nb' >loses-newline; printf 'A\nb\nc' >keeps-no-newline; printf 'a\r\nB\r\n' >crlf
		: >emptied; echo x >filled; echo y >mode-and-content; chmod +x mode-and-content; chmod 600 private; printf '++ b\n-- a\n\\ x\n' >markers
		ln -sfn $'new\ntarget' retargeted; rm to-file to-link link-deleted; echo x >to-file; ln -s x to-link; ln -s y link-added
		rm -r to-directory from-directory link-to-directory; mkdir to-directory link-to-directory
		echo x | tee to-directory/x from-directory link-to-directory/x; sed -i '5d; 150000s/1/x/' long`)
	f.requirePatchesApply()
}

func testPatchOfRandomEdits(t *testing.T, f *fixture) {
	random := rand.New(rand.NewPCG(1, 2))
	drawLine := func() string { return strings.Repeat("x", random.IntN(1+random.IntN(30))) + "\n" }
	before, after := t.TempDir(), t.TempDir()
	for index := range 300 {
		lines := make([]string, random.IntN(40))
		for index := range lines {
			lines[index] = drawLine()
		}
		for _, directory := range []string{before, after} {
			content := strings.Join(lines, "")
			if random.IntN(4) == 0 {
				content = strings.TrimSuffix(content, "\n")
			}
			require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), []byte(content), 0o644))
			for range random.IntN(5) {
				start := random.IntN(len(lines) + 1)
				lines = slices.Replace(lines, start, min(start+random.IntN(3), len(lines)), []string{drawLine(), drawLine()}[:random.IntN(3)]...)
			}
		}
	}
	_, err := f.writer.Create(t.Context(), f.workspace, client.CreateOptions{From: before})
	require.NoError(t, err)
	f.commit("cp " + after + "/* .")
	f.requirePatchesApply()
}

func testPatchOfOtherFiles(t *testing.T, f *fixture) {
	f.create(`printf 'a\0' >binary; echo a >text; mkdir .git`)
	f.commit(`printf 'b\0' >binary; echo b >text; echo x >.git/description`)
	assert.Equal(t, `In a Git directory, and not in this patch: added .git/description
diff --git a/binary b/binary
index 0000000..0000000 100644
Binary files a/binary and b/binary differ
diff --git a/text b/text
index 78981922613b2afb6025042ff6bd878ac1994e85..61780798228d17af2d34fce4cfbdf35556832472 100644
--- a/text
+++ b/text
@@ -1,1 +1,1 @@
-a
+b
b
`, f.runScript(t.TempDir(), "snapws diff $WS 2 2 --patch; snapws diff $WS 1 2 --patch | tee patch; echo a >text; git apply --exclude binary patch; cat text"))
}

// The patch must omit exactly the paths that git add refuses, and name each of them.
func testPatchOfReservedNames(t *testing.T, f *fixture) {
	f.create("mkdir -p {files,links}/{.git.,GIT~1}") // The patch would name a new directory too.
	f.commit(`for name in git~1 GIT~1/x git~2 git~10 .git./x '.Git . ' .git:stream .git.x 'a\.git\b' 'a\git~1' '\.git' '.git\b' $'.git\n' $'\xff\\.git' \
			.gitmodules .GitModules/x '.gitmodules .' .gitmodules:x .gitmodules./x 'a\.gitmodules' gitmod~4 gitmod~5 gi7eba~9 gi7~1000 gi7~100 '~1000000'; do
			mkdir -p "$(dirname "files/$name")" "$(dirname "links/$name")"; echo x >"files/$name"; ln -s x "links/$name"
		done; echo x >git~1`)
	f.runScript(t.TempDir(), `set -o pipefail; git init -q actual; git init -q expected
		snapws export $WS | tar -xC expected; git -C expected add -A --force --ignore-errors || test $? = 1
		snapws diff $WS 1 2 --patch >patch; git -C actual apply --index ../patch
		diff <(git -C actual ls-files -s) <(git -C expected ls-files -s)
		diff <(sed -n 's/^Reserved by Git, and not in this patch: added //p' patch | sort) <(git -C expected ls-files --others | sort)
		snapws diff $WS 2 1 --patch | git -C actual apply --index
		test -z "$(git -C actual ls-files)"`)
}
