//go:build integration

package peers_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The interfaces through which a commandTimer calls the executor.
const (
	commandLine = "cli"
	goClient    = "go"
)

// commandResult has the fields of all JSON results that the benchmarks check.
type commandResult struct {
	Generation  uint64
	Changes     []client.Change
	Generations []client.Generation
	Mounts      []client.Mount
	Workspaces  []client.Workspace
	Executors   []client.Location
	Exclude     []string
	Problems    []string
	Leader      string
}

func wrapGeneration(generation uint64, err error) (any, error) {
	return commandResult{Generation: generation}, err
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// commandTimer times commands on one workspace. It prints each with the peak memory of the nodes during it.
type commandTimer struct {
	b        *testing.B
	cluster  *testcluster.Cluster
	executor *testcluster.Node
	driver   string
	// head is the newest generation that was checked.
	head client.Generation
}

func startCommandTimer(b *testing.B, backend, driver string) *commandTimer {
	cluster := testcluster.Start(b, testcluster.Config{StorageCount: 5, Backend: backend, ExecutorFlags: []string{"--cache-size=64GB"}})
	return &commandTimer{b: b, cluster: cluster, executor: cluster.Executors[writerSite], driver: driver}
}

// takePeakMegabytes returns the largest resident size of any of nodes since the last call.
func (t *commandTimer) takePeakMegabytes(nodes ...*testcluster.Node) (peak int) {
	for _, node := range nodes {
		directory := "/proc/" + strings.TrimSpace(readFile(t.b, node.PIDFile))
		_, rest, _ := strings.Cut(readFile(t.b, directory+"/status"), "VmHWM:")
		kibibytes, err := strconv.Atoi(strings.Fields(rest)[0])
		require.NoError(t.b, err)
		require.NoError(t.b, os.WriteFile(directory+"/clear_refs", []byte("5"), 0))
		peak = max(peak, kibibytes*1024/1e6)
	}
	return peak
}

// timeOutput runs either the command line with arguments, whose standard output goes to output, or call.
func (t *commandTimer) timeOutput(name string, arguments []string, output io.Writer, call func(context.Context, *client.Client) error) {
	milliseconds := timeStep(t.b, func() error {
		if t.driver == goClient {
			return call(t.b.Context(), t.executor.Client)
		}
		command := exec.Command(t.cluster.Binary, slices.Concat([]string{"--json", "--socket", t.executor.Socket}, arguments)...)
		command.Stdout, command.Stderr = output, os.Stderr
		if err := command.Run(); err != nil {
			return fmt.Errorf("%s: %w: %.1000v", name, err, output)
		}
		return nil
	})
	fmt.Printf("%-40s %-26s %9.1f ms, executor %5d MB, storage %5d MB\n", strings.TrimPrefix(t.b.Name(), "Benchmark"), name, milliseconds,
		t.takePeakMegabytes(t.executor), t.takePeakMegabytes(t.cluster.Storage...))
}

// timeCommand is timeOutput for a command with a result, which call returns in the form of the command line's JSON.
func (t *commandTimer) timeCommand(name string, arguments []string, call func(context.Context, *client.Client) (any, error)) (result commandResult) {
	var output bytes.Buffer
	var value any
	t.timeOutput(name, arguments, &output, func(ctx context.Context, c *client.Client) (err error) {
		value, err = call(ctx, c)
		return err
	})
	if t.driver == goClient {
		require.NoError(t.b, json.NewEncoder(&output).Encode(value))
	}
	require.NoError(t.b, json.Unmarshal(output.Bytes(), &result))
	return result
}

func (t *commandTimer) readHead(name string) client.Generation {
	generations, err := t.executor.Client.ReadLog(t.b.Context(), name, client.LogOptions{Limit: 1})
	require.NoError(t.b, err)
	return generations[0]
}

func (t *commandTimer) checkNextGeneration(addedEntryCount int) {
	previous := t.head
	t.head = t.readHead(workspace)
	require.Equal(t.b, previous.Generation+1, t.head.Generation)
	require.Equal(t.b, previous.EntryCount+int64(addedEntryCount), t.head.EntryCount)
	require.NotEqual(t.b, previous.Manifest, t.head.Manifest)
}

// timeCreate leaves the later commands to another executor, whose cache is empty.
func (t *commandTimer) timeCreate(source string) {
	t.timeCommand("create", []string{"create", workspace, "--from", source}, func(ctx context.Context, c *client.Client) (any, error) {
		return c.Create(ctx, workspace, client.CreateOptions{From: source})
	})
	t.head, t.executor = t.readHead(workspace), t.cluster.Executors[readerSite]
}

func (t *commandTimer) timeMount(name, directory string) {
	arguments := []string{"mount", "--complete", workspace, directory}
	require.Equal(t.b, t.head.Generation, t.timeCommand(name, arguments, func(ctx context.Context, c *client.Client) (any, error) {
		return c.Mount(ctx, workspace, directory, client.MountOptions{Complete: true})
	}).Generation)
}

func (t *commandTimer) timeCommit(name, directory string, addedEntryCount int) {
	result := t.timeCommand(name, []string{"commit", directory}, func(ctx context.Context, c *client.Client) (any, error) {
		return c.Commit(ctx, directory, client.CommitOptions{})
	})
	t.checkNextGeneration(addedEntryCount)
	require.Equal(t.b, t.head.Generation, result.Generation)
}

func (t *commandTimer) timeUnmount(name, directory string) {
	t.timeCommand(name, []string{"unmount", directory}, func(ctx context.Context, c *client.Client) (any, error) {
		return nil, c.Unmount(ctx, directory, client.UnmountOptions{})
	})
	entries, _ := os.ReadDir(directory) // The directory may be gone.
	require.Empty(t.b, entries)
}

func (t *commandTimer) timeCollectAndVerify() {
	t.timeCommand("gc", []string{"gc", workspace}, func(ctx context.Context, c *client.Client) (any, error) {
		_, err := c.Collect(ctx, workspace)
		return nil, err
	})
	require.Empty(t.b, t.timeCommand("verify", []string{"verify", workspace}, func(ctx context.Context, c *client.Client) (any, error) {
		problems, err := c.Verify(ctx, workspace)
		return commandResult{Problems: problems}, err
	}).Problems)
}
