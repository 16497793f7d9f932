package consensus

import (
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/proto/pb"
)

var rowCount = flag.Uint64("rows", 1_000_000, "the size of the state in BenchmarkLargeState")

// measureProposals makes count proposals from clientCount goroutines, and reports their latency.
func measureProposals(b *testing.B, leader *Node, prefix string, count, clientCount int, newCommand func() []byte) {
	latencies := make([]time.Duration, count)
	var startedCount atomic.Int64
	var group errgroup.Group
	start := time.Now()
	for range clientCount {
		group.Go(func() error {
			for number := startedCount.Add(1); number <= int64(count); number = startedCount.Add(1) {
				command, start := newCommand(), time.Now()
				if _, err := leader.Propose(b.Context(), command); err != nil {
					return err
				}
				latencies[number-1] = time.Since(start)
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
	b.ReportMetric(float64(count)/time.Since(start).Seconds(), prefix+"proposals/s")
	slices.Sort(latencies)
	b.ReportMetric(latencies[count/2].Seconds()*1000, prefix+"p50-ms")
	b.ReportMetric(latencies[count*99/100].Seconds()*1000, prefix+"p99-ms")
}

// BenchmarkPropose runs all members in one process, with TLS and fsync.
func BenchmarkPropose(b *testing.B) {
	for _, memberCount := range []int{3, 5} {
		for _, load := range [][2]int{{1, 256}, {150, 256}, {150, 16 << 10}} {
			b.Run(fmt.Sprintf("members=%d/clients=%d/bytes=%d", memberCount, load[0], load[1]), func(b *testing.B) {
				leader := newTestCluster(b, memberCount, nil).findLeader().node.Load()
				command := make([]byte, load[1])
				rand.Read(command)
				b.ResetTimer()
				measureProposals(b, leader, "", b.N, load[0], func() []byte { return command })
				b.StopTimer()
			})
		}
	}
}

// rowMachine's command is a first row number and a count. A count of 1 reads the row before writing it.
type rowMachine struct{}

func (rowMachine) Reload(pebble.Reader) error { return nil }

func (rowMachine) Apply(batch *pebble.Batch, index uint64, _ *pb.Membership, command []byte) (any, error) {
	first, count := binary.BigEndian.Uint64(command), binary.BigEndian.Uint64(command[8:])
	random := mathrand.NewPCG(index, 0)
	for row := first; row < first+count; row++ {
		key := fmt.Appendf(nil, "s%016x/directory-%03d/file-%02d.txt", row/10000, row/100%100, row%100)
		if count == 1 {
			_, closer, err := batch.Get(key)
			if err != nil {
				return nil, err
			}
			_ = closer.Close()
		}
		value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, random.Uint64()), random.Uint64())
		if err := batch.Set(key, value, nil); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// BenchmarkLargeState measures updates of random rows before and after loading -rows of them, and
// then the catch-up of an empty member. Run it with -benchtime 1x.
func BenchmarkLargeState(b *testing.B) {
	const rowsPerCommand = 10000
	c := newTestCluster(b, 1, func(config *Config) { config.StateMachine = rowMachine{} })
	leader := c.findLeader().node.Load()
	encodeCommand := func(first, count uint64) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, first), count)
	}
	var loadedCount uint64
	for _, phase := range []struct {
		prefix   string
		rowCount uint64
	}{{"small-", rowsPerCommand}, {"large-", *rowCount}} {
		for ; loadedCount < phase.rowCount; loadedCount += rowsPerCommand {
			_, err := leader.Propose(b.Context(), encodeCommand(loadedCount, rowsPerCommand))
			require.NoError(b, err)
		}
		updateRandomRow := func() []byte { return encodeCommand(mathrand.Uint64N(loadedCount), 1) }
		measureProposals(b, leader, phase.prefix+"150-clients-", 300_000, 150, updateRandomRow)
		measureProposals(b, leader, phase.prefix, 3000, 1, updateRandomRow)
	}
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
	b.ReportMetric(float64(leader.store.State().Metrics().DiskSpaceUsage()>>20), "disk-MiB")

	joining, start := c.createMember(), time.Now()
	require.NoError(b, leader.AddMember(b.Context(), joining.member))
	c.start(joining)
	for !joining.node.Load().Status().IsRecovered {
		_, _ = leader.Propose(b.Context(), encodeCommand(mathrand.Uint64N(loadedCount), 1)) // only load
	}
	b.ReportMetric(time.Since(start).Seconds(), "catch-up-s")
}
