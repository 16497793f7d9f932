package knownbugs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestVerifySkipsADeletedWorkspace(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"file": generateContent(0, 400_000)})
	_, err := f.client.Delete(t.Context(), "ws")
	require.NoError(t, err)
	f.Storage[0].Stop()
	paths, _ := filepath.Glob(filepath.Join(f.Storage[0].DataDirectory, "packs", "*")) // The pattern is valid.
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content := []byte(f.readFile(path))
		content[len(content)/2] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	f.Storage[0].Start()
	listProblems := func() (problems []string) {
		testcluster.WaitUntil(t, "verify has a result", func() bool {
			problems, err = f.client.Verify(t.Context(), "")
			return err == nil
		})
		return problems
	}
	expectedfailure.Run(t, "verify-skips-deleted-workspaces", `^verify found no problem`, func() error {
		if len(listProblems()) > 0 {
			return nil
		}
		_, err := f.client.Undelete(t.Context(), "ws")
		require.NoError(t, err)
		require.NotEmpty(t, listProblems())
		return errors.New("verify found no problem before undelete, and finds one after it")
	})
}
