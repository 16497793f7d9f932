package nomount

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

var listedCount = flag.Int("workspaces", 3000, "the number of workspaces of BenchmarkList")

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// A listingObserver is the standard output of a list command. The command's rusage would include the memory of this process before the exec.
type listingObserver struct {
	command            *exec.Cmd
	nameCount, peakKiB int
}

func (o *listingObserver) Write(data []byte) (int, error) {
	o.nameCount += bytes.Count(data, []byte("/"))                                   // Each name has one, and nothing else does.
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", o.command.Process.Pid)) // The process may have ended.
	if match := peakMemoryPattern.FindSubmatch(status); match != nil {
		o.peakKiB, _ = strconv.Atoi(string(match[1])) // It has only digits.
	}
	return len(data), nil
}

func BenchmarkList(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	var creations errgroup.Group
	creations.SetLimit(256)
	for index := range *listedCount {
		creations.Go(func() error {
			_, err := cluster.Executors[0].Client.Create(b.Context(), fmt.Sprintf("tenant-%d/workspace-%d", index%1000, index), client.CreateOptions{})
			return err
		})
	}
	require.NoError(b, creations.Wait())
	for b.Loop() {
		command := exec.CommandContext(b.Context(), cluster.Binary, "list", "--json", "--socket", cluster.Executors[0].Socket)
		observer := &listingObserver{command: command}
		command.Stdout = observer
		require.NoError(b, testcommand.LogErrors(b, command).Run())
		require.Equal(b, *listedCount, observer.nameCount)
		b.ReportMetric(float64(observer.peakKiB)/1024, "peak-MiB")
	}
}
