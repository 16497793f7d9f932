package fault

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/history"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/workload"
)

const (
	transactionWorkspace   = "transactions"
	firstTransactionStream = 3000
)

func createTransactionWorkspace(t *testing.T, cluster *testcluster.Cluster) {
	source := cluster.NewDirectory()
	require.NoError(t, workload.GenerateTransactionTree(source))
	cluster.Create(transactionWorkspace, source)
}

func checkTransactions(t *testing.T, cluster *testcluster.Cluster, h *history.History) error {
	executor, path := cluster.Executors[0].Client, cluster.NewPath()
	_, err := executor.Mount(t.Context(), transactionWorkspace, path, client.MountOptions{ReadOnly: true})
	require.NoError(t, err)
	final, tokens, err := workload.ReadTransactionTree(path)
	require.NoError(t, err)
	require.NoError(t, workload.RemoveMount(t.Context(), executor, path))
	return h.CheckTransactions(final, tokens)
}

// startTransactionWorkers adds runs with tracked reads to the load. Their random numbers leave the seed's faults and runs as they are.
func (s *suite) startTransactionWorkers() {
	createTransactionWorkspace(s.t, s.cluster)
	for index, executor := range s.cluster.Executors {
		random := rand.New(rand.NewPCG(s.seed, uint64(firstTransactionStream+index)))
		driver := &workload.Driver{History: s.history, Executor: s.executors[executor], Random: random, NewPath: s.cluster.NewPath, CallTimeouts: callTimeouts}
		s.startWorker(driver, func(ctx context.Context, driver *workload.Driver) {
			driver.PlayTransaction(ctx, transactionWorkspace, "**")
		})
	}
}

// waitForAcceptedTransaction detects a system that refuses every transaction, which would be serializable.
func (s *suite) waitForAcceptedTransaction() {
	startEvent := s.history.CountEvent()
	testcluster.WaitUntil(s.t, "a transaction with writes is accepted", func() bool { return s.hasGivenUp() || s.history.HasAcceptedWriter(startEvent) })
}

// checkTransactions follows checkHistory.
func (s *suite) checkTransactions() {
	s.logEvent("transactions: %v", s.history.CountTransactions())
	require.NoError(s.t, checkTransactions(s.t, s.cluster, s.history))
}

func TestTransactionsWithoutTrackedReadsAreNotSerializable(t *testing.T) {
	t.Parallel()
	cluster, h := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}), history.New()
	createTransactionWorkspace(t, cluster)
	executor := &workload.Executor{Name: cluster.Executors[0].Name, Client: cluster.Executors[0].Client}
	var err error
	testcluster.WaitUntil(t, "the checker finds an anomaly", func() bool {
		var runs sync.WaitGroup
		for range 12 {
			driver := &workload.Driver{
				History: h, Executor: executor, Peers: []*workload.Executor{executor}, Random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
				NewPath: cluster.NewPath, CallTimeouts: []time.Duration{testcluster.WaitTimeout},
			}
			runs.Go(func() { driver.PlayTransaction(t.Context(), transactionWorkspace) })
		}
		runs.Wait()
		err = checkTransactions(t, cluster, h)
		return err != nil
	})
	require.ErrorContains(t, err, "not serializable")
	require.NoError(t, h.Check())
}
