package packstore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
)

// startWithLargeCatalog returns a store that holds none of the catalog's packCount packs.
func startWithLargeCatalog(t testing.TB, packCount int) *packstore.Store {
	c := packtest.Start(t, 3, packstore.Config{})
	c.CreateWorkspace(packtest.GenerateContent(1, 1000))
	record, batch := c.ListPacks()[0], c.Database.NewBatch()
	for range packCount - 1 {
		layout, _ := pack.NewBuilder(nil).Finish()
		record.Id, record.LayoutId = layout.PackID.Bytes(), layout.ID.Bytes()
		value, err := proto.Marshal(&pb.PackRecord{Pack: record, ReferenceCount: 1})
		require.NoError(t, err)
		require.NoError(t, batch.Set(append([]byte("sP"), record.Id...), value, nil))
	}
	require.NoError(t, batch.Commit(pebble.NoSync))
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node *packtest.Node) bool { return !slices.Contains(c.ListHolders(record), node) })].Store
}

func TestPassIntervalGrowsWithTheCatalog(t *testing.T) {
	t.Parallel()
	for packCount, expected := range map[int]time.Duration{1: 5 * time.Second, 12_000: 6 * time.Second} {
		interval, err := startWithLargeCatalog(t, packCount).RunPeriodicPasses(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, interval)
	}
}

func BenchmarkPeriodicPasses(b *testing.B) {
	const packCount = 100_000
	store := startWithLargeCatalog(b, packCount)
	for b.Loop() {
		_, err := store.RunPeriodicPasses(b.Context())
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*packCount), "ns/pack")
}
