package writeback

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExcludedFileThatResemblesADeletedOneIsSaved(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "seq 20 > .env.example").setRules(client.PathRules{Exclude: []string{".env"}})
		w.mount(0, "cp .env.example .env; echo secret >> .env; rm .env.example").commit(plain)
		expectedfailure.Run(t, "derived-excluded-file-is-saved", `^the head has the excluded file`, func() error {
			if content, isSaved := w.readHead()[".env"]; isSaved {
				return fmt.Errorf("the head has the excluded file .env: %q", content)
			}
			return nil
		})
	})
}

func TestExcludedEntriesCountAgainstTheLimit(t *testing.T) {
	t.Parallel()
	path := filepath.Join(testcluster.GetModuleRoot(t), "internal/format/manifest/limits.go")
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(source), "= 2_000_000")
	binary := testcluster.BuildPatchedBinary(t, map[string]string{path: strings.Replace(string(source), "= 2_000_000", "= 1000", 1)})
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy, Binary: binary})
	r := newWorkspace(t, cluster, "seq 3 > deleted").setRules(moveRules).mount(0, "mkdir old; seq -f old/%g 1001 | xargs touch; echo 1 > added")
	r.commit(plain)
	r.execute("rm deleted")
	expectedfailure.Run(t, "excluded-entries-count-against-the-limit", `entries, and the limit is 1000`, func() error {
		_, err := r.client.Commit(t.Context(), r.Path, plain)
		return err
	})
}
