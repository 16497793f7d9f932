package testcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// RunGitStatus returns the output of git status in directory, and the regular files that Git hashed for it, also in submodules.
// It runs as the owner of directory.
func (c *Cluster) RunGitStatus(t testing.TB, directory string) (status string, hashedPaths []string) {
	t.Helper()
	scratch := c.NewDirectory()
	attributesPath, logPath := filepath.Join(scratch, "attributes"), filepath.Join(scratch, "log")
	require.NoError(t, os.WriteFile(attributesPath, []byte("* filter=log\n"), 0o644))
	require.NoError(t, os.WriteFile(logPath, nil, 0o644))
	require.NoError(t, os.Chmod(logPath, 0o666))
	info, err := os.Stat(directory)
	require.NoError(t, err)
	command := exec.Command("git", "-c", "core.attributesFile="+attributesPath, "-c", "filter.log.clean=echo %f >> "+logPath+"; cat", "status", "--porcelain")
	command.Dir, command.Env = directory, []string{"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1"}
	if owner := info.Sys().(*syscall.Stat_t); int(owner.Uid) != os.Geteuid() {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	return string(output), strings.Fields(string(log))
}
