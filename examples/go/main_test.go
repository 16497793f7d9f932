package main

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExampleLosesNoIncrement(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	require.NoError(t, incrementConcurrently(t.Context(), cluster.Executors[0].Socket, "example"))
	content, err := os.ReadFile(filepath.Join(cluster.Mount(cluster.Executors[0], "example", client.MountOptions{}).Path, "counter"))
	require.NoError(t, err)
	require.Equal(t, strconv.Itoa(runCount), string(content))
}
