package packclient_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/internal/storage/state"
)

// generateFiles returns files with log-normal sizes of median 4 KB, half of them text, in chunks.
func generateFiles(totalSize int) (content packtest.Content) {
	random := rand.New(rand.NewPCG(1, 2))
	for totalSize > 0 {
		var file bytes.Buffer
		size := min(16+int(4096*math.Exp(1.9*random.NormFloat64())), totalSize+16)
		_, _ = tree.Content{Seed: random.Uint64(), Size: int64(size), IsText: random.IntN(2) == 0}.WriteTo(&file)
		for data := range slices.Chunk(file.Bytes(), chunk.MaxSize) {
			content.Add(data)
		}
		totalSize -= size
	}
	return content
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureTransfer reports throughput, and the processor time of the client and all servers together.
func measureTransfer(b *testing.B, byteCount int, transfer func() error, cleanUp func()) {
	b.SetBytes(int64(byteCount))
	var cpuTime time.Duration
	for b.Loop() {
		start := getCPUTime()
		require.NoError(b, transfer())
		cpuTime += getCPUTime() - start
		b.StopTimer()
		cleanUp()
		b.StartTimer()
	}
	b.ReportMetric(cpuTime.Seconds()/float64(b.N)/float64(byteCount)*1e9, "cpu-s/GB")
}

// BenchmarkTransfer moves 512 MB over TLS to and from five nodes on the real disk.
func BenchmarkTransfer(b *testing.B) {
	const byteCount = 512 << 20
	content := generateFiles(byteCount)
	cluster := packtest.Start(b, 5, packstore.Config{FS: vfs.Default, SealAge: time.Hour})
	b.Run("upload", func(b *testing.B) {
		measureTransfer(b, byteCount, func() error {
			_, err := content.Upload(b.Context(), cluster.Client)
			return err
		}, func() {
			cluster.AdvanceClock(state.UploadGrace + 1)
			cluster.Maintain()
		})
	})
	workspace := cluster.CreateWorkspace(content)
	read := func(b *testing.B) {
		measureTransfer(b, byteCount, func() error {
			return cluster.Client.ReadChunks(b.Context(), workspace.ID, 1, workspace.Refs, func(chunk.Hash, []byte) error { return nil })
		}, func() {})
	}
	b.Run("read-replicated", read)
	cluster.Maintain()
	b.Run("read-coded", read)
	cluster.Nodes[0].Intercept(packtest.Drop)
	b.Run("read-coded-degraded", read)
}
