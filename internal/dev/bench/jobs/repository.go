package jobs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

const notesPath, eventsPath, statePath = "memory/notes.md", "memory/events.jsonl", "memory/state.json"

// commentPrefixes has the kinds of source files that a job can edit.
var commentPrefixes = map[string]string{".js": "//", ".mjs": "//", ".ts": "//", ".go": "//", ".rs": "//", ".c": "//", ".py": "#", ".rb": "#"}

// runScript returns the standard output of a shell script, without its final newline. No Git configuration of the machine applies.
func runScript(ctx context.Context, directory, script string, arguments ...string) (string, error) {
	var messages strings.Builder
	command := exec.CommandContext(ctx, "sh", append([]string{"-ec", script, "sh"}, arguments...)...)
	command.Dir, command.Stderr = directory, &messages
	command.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1", "GIT_AUTHOR_NAME=agent", "GIT_COMMITTER_NAME=agent",
		"GIT_AUTHOR_EMAIL=agent@example.com", "GIT_COMMITTER_EMAIL=agent@example.com",
		"npm_config_audit=false", "npm_config_fund=false", "npm_config_update_notifier=false")
	output, err := command.Output()
	if err != nil {
		text := string(output) + messages.String()
		return "", fmt.Errorf("%q: %w: %s", script, err, text[max(0, len(text)-500):])
	}
	return strings.TrimSuffix(string(output), "\n"), nil
}

func writeFiles(root string, contents map[string]string) (err error) {
	for name, content := range contents {
		target := filepath.Join(root, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(target), 0o755), os.WriteFile(target, []byte(content), 0o644))
	}
	return err
}

// generateRepository makes a Node project that installs without a network.
func generateRepository(ctx context.Context, root string) error {
	const moduleCount, dependencyFileCount = 64, 500
	contents := map[string]string{
		".gitignore": "node_modules/\ndist/\ncoverage/\n",
		".npmrc":     "install-links=true\noffline=true\n",
		"package.json": `{"name": "project", "dependencies": {"library": "file:vendor/library"}, "scripts": {"build": "node tools/build", ` +
			`"test": "NODE_V8_COVERAGE=coverage node tools/test"}}` + "\n",
		"tools/build": `const fs = require("fs");
fs.rmSync("dist", { recursive: true, force: true });
fs.cpSync("src", "dist", { recursive: true });
fs.writeFileSync("dist/built", String(Date.now()));
`,
		"tools/test": fmt.Sprintf("for (let index = 0; index < %d; index++) require('assert').equal(require(`../dist/${index}.js`), index + 1);\n", moduleCount),

		"vendor/library/package.json": `{"name": "library", "version": "1.0.0", "main": "0.cjs"}` + "\n",
	}
	for index := range dependencyFileCount {
		contents[fmt.Sprintf("vendor/library/%d.cjs", index)] = fmt.Sprintf("module.exports = (value) => value + %d;\n", index+1)
	}
	for index := range moduleCount {
		contents[fmt.Sprintf("src/%d.js", index)] = fmt.Sprintf("module.exports = require(\"library\")(%d);\n", index)
	}
	if err := writeFiles(root, contents); err != nil {
		return err
	}
	_, err := runScript(ctx, root, "npm install --package-lock-only && git init -q -b main && git add -A && git commit -qm Start")
	return err
}

// A repository is the first generation of the workspace.
type repository struct {
	directory, remote, branch string
	sourcePaths               []string
}

// prepareRepository clones config.Repository into scratch, adds the memory and a remote, and installs, builds and tests it once.
func prepareRepository(ctx context.Context, config Config, scratch string) (*repository, error) {
	r := &repository{directory: filepath.Join(scratch, "source"), remote: filepath.Join(scratch, "remote.git")}
	origin, err := filepath.Abs(config.Repository)
	if config.Repository == "" {
		origin = filepath.Join(scratch, "generated")
		err = generateRepository(ctx, origin)
	}
	if err != nil {
		return nil, err
	}
	const cloneScript = `git clone -q --bare --no-hardlinks "$1" "$2"; git clone -q --no-hardlinks "$2" "$3"; git -C "$3" symbolic-ref --short HEAD`
	if r.branch, err = runScript(ctx, scratch, cloneScript, origin, r.remote, r.directory); err != nil {
		return nil, err
	}
	if err := writeFiles(r.directory, map[string]string{notesPath: "# Notes\n", eventsPath: "{}\n", statePath: "{}\n"}); err != nil {
		return nil, err
	}
	if _, err := runScript(ctx, r.directory, "git add -f memory; git commit -qm 'Add the memory'; git push -q"); err != nil {
		return nil, err
	}
	if err := runCommands(ctx, r.directory, config.InstallCommand, config.BuildCommand, config.TestCommand); err != nil {
		return nil, err
	}
	if status, err := runScript(ctx, r.directory, "git status --porcelain"); err != nil || status != "" {
		return nil, errors.Join(err, fmt.Errorf("after the three commands git status lists %.500q, expected a clean work tree", status))
	}
	paths, err := runScript(ctx, r.directory, `git ls-files -z -- "$1"`, config.SourcePathspec)
	r.sourcePaths = slices.DeleteFunc(strings.Split(paths, "\x00"), func(name string) bool { return commentPrefixes[path.Ext(name)] == "" })
	if err == nil && len(r.sourcePaths) == 0 {
		err = fmt.Errorf("the pathspec %q selects no source file that a job can edit", config.SourcePathspec)
	}
	return r, err
}

func runCommands(ctx context.Context, directory string, commands ...string) error {
	for _, command := range commands {
		if _, err := runScript(ctx, directory, command); err != nil {
			return err
		}
	}
	return nil
}
