package knownbugs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestImportFollowsALinkInABindMountOfASubdirectory(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"build/file": ""})
	outside, bound, subdirectory := f.NewDirectory(), f.NewDirectory(), filepath.Join(f.mountWorkspace("ws"), "build")
	f.writeFile(outside, "private", "content")
	require.NoError(t, os.Symlink(outside, filepath.Join(subdirectory, "output")))
	require.NoError(t, unix.Mount(subdirectory, bound, "", unix.MS_BIND, ""))
	defer func() { require.NoError(t, unix.Unmount(bound, unix.MNT_DETACH)) }()
	expectedfailure.Run(t, "link-in-another-executors-mount", `^the import followed the link`, func() error {
		if _, err := f.client.Create(t.Context(), "copy", client.CreateOptions{From: filepath.Join(bound, "output")}); errors.Is(err, client.ErrInvalidArgument) {
			return nil
		} else if err != nil {
			return err
		}
		return fmt.Errorf("the import followed the link, and saved %q", f.readHeadFile("copy", "private"))
	})
}
