package knownbugs

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestFullIdentityDiskStopsNodesAtAMembershipChange(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, StorageCount: 3})
	fullNodes := f.Storage[1:]
	for _, node := range fullNodes {
		node.Stop()
		saved := f.NewPath()
		testcluster.RunTool(t, "cp", "-a", node.IdentityDirectory, saved)
		require.NoError(t, unix.Mount("tmpfs", node.IdentityDirectory, "tmpfs", 0, "size=1m,mode=0700"))
		testcluster.RunTool(t, "cp", "-a", saved+"/.", node.IdentityDirectory)
		node.Restart()
	}
	for _, node := range fullNodes {
		require.ErrorIs(t, os.WriteFile(filepath.Join(node.IdentityDirectory, "filler"), make([]byte, 1<<20), 0o600), unix.ENOSPC)
	}
	process, err := f.Dev.CreateJoiningNode()
	require.NoError(t, err)
	joiner := f.AddNode(process)
	joiner.Start()
	symptom := regexp.MustCompile(`consensus stopped: save the membership.*no space left on device`)
	expectedfailure.Run(t, "full-disks-stop-nodes", symptom.String(), func() (err error) {
		testcluster.WaitUntil(t, "cluster add has a result, or a node stops", func() bool {
			output, exitCode := f.RunCLI(f.executor, "cluster", "add", "--identity-dir", joiner.IdentityDirectory, "--timeout=2s", "--json")
			for _, node := range fullNodes {
				if line := symptom.FindString(f.readFile(node.LogFile)); line != "" {
					err = fmt.Errorf("%s: %s", node.Name, line)
				}
			}
			return err != nil || exitCode == 0 || strings.Contains(output, `"no_space"`)
		})
		return err
	})
}
