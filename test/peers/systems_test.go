//go:build integration

package peers_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const workspace = "tree"

// The sites of a system. Each has its own cache.
const (
	writerSite = 0
	readerSite = 1
)

// A system holds one workspace, and is driven through its command line.
type system interface {
	importTree(source string) error
	// checkOut creates a private, writable copy of the newest version.
	checkOut(site int, directory string) error
	// save finds the changes in a copy and stores them durably.
	save(site int, directory string) error
	remove(site int, directory string) error
	dropCache(site int) error
}

type snapwsSystem struct {
	ctx     context.Context
	cluster *testcluster.Cluster
}

func startSnapws(b *testing.B, executorCount int, executorFlags ...string) *testcluster.Cluster {
	return testcluster.Start(b, testcluster.Config{StorageCount: 5, ExecutorCount: executorCount, ExecutorFlags: executorFlags})
}

func (s snapwsSystem) run(site int, arguments ...string) error {
	return runCommands(s.ctx, "", append([]string{s.cluster.Binary, "--socket", s.cluster.Executors[site].Socket}, arguments...))
}

func (s snapwsSystem) importTree(source string) error {
	return s.run(writerSite, "create", workspace, "--from", source)
}
func (s snapwsSystem) checkOut(site int, directory string) error {
	return s.run(site, "mount", "--complete", workspace, directory) // The peers make complete copies too.
}
func (s snapwsSystem) save(site int, directory string) error { return s.run(site, "commit", directory) }
func (s snapwsSystem) remove(site int, directory string) error {
	return s.run(site, "unmount", directory)
}

func (s snapwsSystem) dropCache(site int) error {
	s.cluster.Executors[site].Wipe()
	s.cluster.Executors[site].Restart()
	return nil
}

type gitSystem struct {
	ctx   context.Context
	sites [2]*gitSite
}

func (s gitSystem) importTree(source string) error {
	_, err := s.sites[writerSite].Create(s.ctx, workspace, client.CreateOptions{From: source})
	return err
}

func (s gitSystem) checkOut(site int, directory string) error {
	_, err := s.sites[site].Mount(s.ctx, workspace, directory, client.MountOptions{Complete: true})
	return err
}

func (s gitSystem) save(site int, directory string) error {
	_, err := s.sites[site].Commit(s.ctx, directory, client.CommitOptions{})
	return err
}

func (s gitSystem) remove(site int, directory string) error {
	return s.sites[site].Unmount(s.ctx, directory, client.UnmountOptions{})
}

func (s gitSystem) dropCache(site int) error {
	return os.RemoveAll(filepath.Join(s.sites[site].directory, workspace))
}

// mirrors is the cache of the peers that update a mirror directory and then copy it.
type mirrors struct {
	ctx            context.Context
	directory, url string
}

func (m mirrors) getMirror(site int) string {
	return filepath.Join(m.directory, fmt.Sprint("mirror", site))
}
func (m mirrors) dropCache(site int) error             { return os.RemoveAll(m.getMirror(site)) }
func (m mirrors) remove(_ int, directory string) error { return os.RemoveAll(directory) }

func (m mirrors) updateAndCopy(site int, directory string, update ...string) error {
	return runCommands(m.ctx, "", append(update, m.url, m.getMirror(site)), []string{"cp", "-a", m.getMirror(site), directory})
}

type rsyncSystem struct{ mirrors }

func startRsync(b *testing.B) rsyncSystem {
	directory, port := b.TempDir(), findFreePort(b)
	config := fmt.Sprintf("use chroot = no\nmunge symlinks = no\nuid = %d\ngid = %d\n[%s]\npath = %s/server\nread only = no\n",
		os.Getuid(), os.Getgid(), workspace, directory)
	require.NoError(b, errors.Join(os.WriteFile(directory+"/config", []byte(config), 0o644), os.Mkdir(directory+"/server", 0o755)))
	startServer(b, port, "rsync", "--daemon", "--no-detach", "--address=127.0.0.1", "--port="+port, "--config="+directory+"/config")
	return rsyncSystem{mirrors{b.Context(), directory, "rsync://127.0.0.1:" + port + "/" + workspace + "/"}}
}

func (s rsyncSystem) importTree(source string) error {
	return runCommands(s.ctx, "", []string{"rsync", "-a", source + "/", s.url}, []string{"sync", "-f", s.directory})
}

func (s rsyncSystem) checkOut(site int, directory string) error {
	return s.updateAndCopy(site, directory, "rsync", "-a", "--delete")
}

func (s rsyncSystem) save(_ int, directory string) error {
	return runCommands(s.ctx, "", []string{"rsync", "-a", "--delete", "--fsync", directory + "/", s.url})
}

type subversionSystem struct{ mirrors }

func startSubversion(b *testing.B) subversionSystem {
	directory, port := b.TempDir(), findFreePort(b)
	startServer(b, port, "svnserve", "--daemon", "--foreground", "--threads", "--max-threads=256",
		"--listen-host=127.0.0.1", "--listen-port="+port, "--root="+directory, "--compression=1")
	testcluster.RunTool(b, "svnadmin", "create", directory+"/server")
	require.NoError(b, os.WriteFile(directory+"/server/conf/svnserve.conf", []byte("[general]\nanon-access = write\n"), 0o644))
	return subversionSystem{mirrors{b.Context(), directory, "svn://127.0.0.1:" + port + "/server"}}
}

func (s subversionSystem) importTree(source string) error {
	return runCommands(s.ctx, "", []string{"svn", "import", "--quiet", "--no-ignore", "--message=import", source, s.url})
}

// checkOut relies on "svn checkout" updating an existing working copy.
func (s subversionSystem) checkOut(site int, directory string) error {
	return s.updateAndCopy(site, directory, "svn", "checkout", "--quiet")
}

func (s subversionSystem) save(_ int, directory string) error {
	status, err := runCommand(s.ctx, directory, "svn", "status")
	var commands [][]string
	commit := []string{"svn", "commit", "--quiet", "--message=run"}
	for line := range strings.Lines(status) {
		path := strings.TrimSpace(line[1:])
		if verb, ok := map[byte]string{'?': "add", '!': "delete"}[line[0]]; ok {
			commands = append(commands, []string{"svn", verb, path})
		}
		commit = append(commit, path)
	}
	return errors.Join(err, runCommands(s.ctx, directory, append(commands, commit)...))
}
