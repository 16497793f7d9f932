package knownbugs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestImportFollowsALinkInAnotherExecutorsMount(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, ExecutorCount: 2})
	f.Create("ws", "")
	outside := f.NewDirectory()
	f.writeFile(outside, "private", "content")
	link := filepath.Join(f.Mount(f.Executors[1], "ws", client.MountOptions{}).Path, "output")
	require.NoError(t, os.Symlink(outside, link))
	expectedfailure.Run(t, "link-in-another-executors-mount", `^the import followed the link`, func() error {
		if _, err := f.client.Create(t.Context(), "copy", client.CreateOptions{From: link}); errors.Is(err, client.ErrInvalidArgument) {
			return nil
		} else if err != nil {
			return err
		}
		return fmt.Errorf("the import followed the link, and saved %q", f.readHeadFile("copy", "private"))
	})
}
