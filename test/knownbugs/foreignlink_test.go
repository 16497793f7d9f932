package knownbugs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// The test removes the root's mark, as the run of an executor without CAP_SYS_ADMIN can.
func TestImportFollowsALinkInAnUnmarkedMount(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, ExecutorCount: 2})
	f.createWorkspace("ws", nil)
	outside, root := f.NewDirectory(), f.Mount(f.Executors[1], "ws", client.MountOptions{}).Path
	f.writeFile(outside, "private", "content")
	require.NoError(t, os.Symlink(outside, filepath.Join(root, "output")))
	names := make([]byte, 4096)
	length, err := unix.Listxattr(root, names)
	require.NoError(t, err)
	for name := range strings.SplitSeq(string(names[:length]), "\x00") {
		if strings.Contains(name, ".snapws-root.") {
			require.NoError(t, unix.Removexattr(root, name))
		}
	}
	expectedfailure.Run(t, "link-in-another-executors-mount", `^the import followed the link`, func() error {
		if _, err := f.client.Create(t.Context(), "copy", client.CreateOptions{From: filepath.Join(root, "output")}); errors.Is(err, client.ErrInvalidArgument) {
			return nil
		} else if err != nil {
			return err
		}
		return fmt.Errorf("the import followed the link, and saved %q", f.readHeadFile("copy", "private"))
	})
}
