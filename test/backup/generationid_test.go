package backup_test

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestGenerationIDRefusesALostGeneration(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 1})
	ctx, executor := t.Context(), cluster.Executors[0].Client
	cluster.Create("ws", "")
	cluster.Storage[0].Restart() // It has caught up, so its log has the workspace.
	cluster.Storage[0].Kill()
	putFile := func(path, content string, options client.PutOptions) client.CommitResult {
		options.RequestID = content
		result, err := executor.Put(ctx, "ws", path, strings.NewReader(content), options)
		require.NoError(t, err)
		require.Equal(t, options.BaseGeneration+1, result.Generation)
		return result
	}
	checkOutput := func(command, expected string) {
		output, _ := cluster.RunCLI(cluster.Executors[0], append(strings.Fields(command), "--json", "--timeout="+testcluster.WaitTimeout.String())...)
		assert.Contains(t, output, expected, command)
	}
	listing, err := executor.ListFiles(ctx, "ws", "", client.ListOptions{})
	require.NoError(t, err)
	retainedBase := client.PutOptions{BaseGeneration: 1, GenerationID: listing.GenerationID}
	lostFlag := " --generation-id=" + putFile("file", "lost", retainedBase).GenerationID
	putFile("other", "also-lost", testcluster.GetPutOptions(t, executor, "ws", 2))
	cluster.DeclareLost()

	replacementID := putFile("file", "acknowledged", retainedBase).GenerationID
	checkOutput("watch ws --count=1 --after=3"+lostFlag, `"base_expired"`)
	laterID := putFile("other", "later", client.PutOptions{BaseGeneration: 2, GenerationID: replacementID}).GenerationID
	checkOutput("watch ws --count=1 --after=2"+lostFlag, `"base_expired"`)
	checkOutput("put ws file --delete --base-generation=2"+lostFlag, `"base_expired"`)
	checkOutput("cat ws file --output="+cluster.NewPath(), laterID)
	checkOutput("watch ws --count=1 --after=1 --generation-id="+listing.GenerationID, replacementID)
	checkOutput("watch ws --count=1 --after=2 --generation-id="+replacementID, laterID)
	for _, command := range []string{
		"watch ws" + lostFlag, "watch ws --after=2 --generation-id=xy", "put ws file --delete --base-generation=2 --generation-id=12",
	} {
		checkOutput(command, `"invalid_argument"`)
	}
}

func TestPutReturnsTheGenerationID(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, StorageFlags: []string{"--retention=1s"}})
	ctx, executor := t.Context(), cluster.Executors[0].Client
	cluster.Create("ws", "")
	listing, err := executor.ListFiles(ctx, "ws", "", client.ListOptions{})
	require.NoError(t, err)
	checkPut := func(options client.PutOptions) {
		result, err := executor.Put(ctx, "ws", "file", strings.NewReader("content"), options)
		require.NoError(t, err)
		read, err := executor.ReadFile(ctx, "ws", "file", io.Discard, client.ReadOptions{})
		require.NoError(t, err)
		require.NotEmpty(t, read.GenerationID)
		require.Equal(t, read.GenerationID, result.GenerationID)
	}
	options := client.PutOptions{BaseGeneration: 1, GenerationID: listing.GenerationID, RequestID: "key"}
	checkPut(options)
	checkPut(options)                                         // It is replayed.
	checkPut(testcluster.GetPutOptions(t, executor, "ws", 2)) // It changes nothing.
	testcluster.WaitUntil(t, "generation 1 is collected", func() bool {
		_, collectErr := executor.Collect(ctx, "")
		_, err := executor.ListFiles(ctx, "ws", "", client.ListOptions{Generation: 1})
		return collectErr == nil && errors.Is(err, client.ErrNotFound)
	})
	output, _ := cluster.RunCLI(cluster.Executors[0], "watch", "ws", "--after=1", "--count=1", "--generation-id="+listing.GenerationID, "--json")
	require.Contains(t, output, `"base_expired"`)
}
