package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestGroupCheckOfAnUnchangedPutNeedsVersion2(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{ExecutorCount: 1, Backend: testcluster.Copy})
	cluster.Storage[0].Argv[0] = testcluster.BuildCommit(t, releaseCommit)
	cluster.StartAll()
	source := cluster.NewDirectory()
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; mkdir index; touch index/a index/b plain`, source)
	cluster.Create("ws", source)
	writer := cluster.Executors[0].Client
	_, err := writer.SetRules(t.Context(), "ws", client.PathRules{Atomic: []string{"index/"}})
	require.NoError(t, err)
	putFile := func(path, content string) error {
		_, err := writer.Put(t.Context(), "ws", path, strings.NewReader(content), client.PutOptions{BaseGeneration: 1})
		return err
	}
	require.NoError(t, putFile("index/a", ""))
	require.NoError(t, putFile("index/b", "changed"))
	require.NoError(t, putFile("plain", ""))
	require.ErrorContains(t, putFile("index/a", ""), "needs format version 2")
}
