package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/dev/bench/scrape"
)

const (
	maxIntervalCount  = 30
	scrapeConcurrency = 16
	scrapeTimeout     = 2 * time.Second
)

// Sample describes the nodes at the end of one interval of the measured period.
type Sample struct {
	// The memory figures are the largest resident set among the nodes of a role.
	StorageMemoryBytes  int64 `json:"storage_memory_bytes"`
	ExecutorMemoryBytes int64 `json:"executor_memory_bytes"`
	// The fetch figures are the bytes that all executors received during the interval.
	StorageFetchBytes int64 `json:"storage_fetch_bytes"`
	PeerFetchBytes    int64 `json:"peer_fetch_bytes"`
}

func (s *Sample) addSample(other Sample) {
	s.StorageMemoryBytes = max(s.StorageMemoryBytes, other.StorageMemoryBytes)
	s.ExecutorMemoryBytes = max(s.ExecutorMemoryBytes, other.ExecutorMemoryBytes)
	s.StorageFetchBytes += other.StorageFetchBytes
	s.PeerFetchBytes += other.PeerFetchBytes
}

// sampleNodes returns one Sample per interval. A node that does not answer is left out of that one.
func sampleNodes(ctx context.Context, traffic Traffic, target Target, start time.Time) []Sample {
	urls := slices.Concat(target.StorageMetricsURLs, target.ExecutorMetricsURLs)
	previous := make([]scrape.Metrics, len(urls))
	count := min(max(traffic.Duration/time.Second, 1), maxIntervalCount)
	length := traffic.Duration / count
	samples := make([]Sample, count+1)
	for sampleIndex := range samples {
		if sleepUntil(ctx, start.Add(traffic.Warmup+time.Duration(sampleIndex)*length)) != nil {
			break
		}
		var mutex sync.Mutex
		var group errgroup.Group
		group.SetLimit(scrapeConcurrency)
		for index, url := range urls {
			group.Go(func() error {
				sample := sampleNode(ctx, url, index < len(target.StorageMetricsURLs), &previous[index])
				mutex.Lock()
				defer mutex.Unlock()
				samples[sampleIndex].addSample(sample)
				return nil
			})
		}
		_ = group.Wait() // No function fails.
	}
	// The first scrape only sets the counters' initial values.
	return samples[1:]
}

func sampleNode(ctx context.Context, url string, isStorage bool, previous *scrape.Metrics) Sample {
	const fetchMetric = "snapws_fetch_bytes_total"
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	metrics, err := scrape.ReadMetrics(ctx, url)
	if err != nil {
		return Sample{}
	}
	memoryBytes := int64(metrics.SumSeries("process_resident_memory_bytes"))
	if isStorage {
		return Sample{StorageMemoryBytes: memoryBytes}
	}
	getIncrease := func(label string) int64 {
		current, last := metrics.SumSeries(fetchMetric, label), previous.SumSeries(fetchMetric, label)
		if current < last { // The node restarted.
			last = 0
		}
		return int64(current - last)
	}
	sample := Sample{ExecutorMemoryBytes: memoryBytes, StorageFetchBytes: getIncrease("source=storage"), PeerFetchBytes: getIncrease("source=peer")}
	*previous = scrape.Metrics{fetchMetric: metrics[fetchMetric]}
	return sample
}
