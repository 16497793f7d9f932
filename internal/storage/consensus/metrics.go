package consensus

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

var (
	proposalSeconds = newHistogram("proposal_seconds", "Time from a proposal to its result.")
	logSyncSeconds  = newHistogram("log_sync_seconds", "Time to write and fsync one batch of the log.")
	applySeconds    = newHistogram("apply_seconds", "Time to apply one batch of entries.")
	checksumSeconds = newHistogram("checksum_seconds", "Time to compute the checksum of one range of the state.")

	isDiverged   = newGauge("is_diverged", "1 if this member's state differs from that of a majority.")
	currentTerm  = newGauge("term", "The Raft term. It rises with each election.")
	appliedIndex = newGauge("applied_index", "The index of the last applied entry.")
	isLeader     = newGauge("is_leader", "1 on the leader.")
	hasLeader    = newGauge("has_leader", "1 while this member knows a leader.")
	isRecovered  = newGauge("is_recovered", "1 once this member has caught up since its boot.")

	overloadedProposals = newCounter("overloaded_proposals_total", "Proposals refused because the queue was full.")
	installedSnapshots  = newCounter("installed_snapshots_total", "State snapshots installed.")
	snapshotTables      = newCounter("snapshot_tables_total", "Tables of state snapshots downloaded.")
	checkedPasses       = newCounter("state_check_passes_total", "State checks that agreed with a majority and reached the end of the state.")

	stateChecks = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "state_checks_total", Help: "Comparisons of a range of the state, by result: equal, different, no_majority or unanswered.",
	}, []string{"result"})
	isAwaited = metrics.Factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: metricPrefix + "is_awaited", Help: "1 while there is no leader, and a restarted node cannot start without this member.",
	}, []string{"member"})
)

// createStateCheckSeries serves each result from 0, so that an alert on its increase sees the first one.
func createStateCheckSeries() {
	for _, result := range []string{"equal", "different", "no_majority", "unanswered"} {
		stateChecks.WithLabelValues(result)
	}
}

const metricPrefix = "snapws_consensus_"

func newHistogram(name, help string) prometheus.Histogram {
	return metrics.Factory.NewHistogram(prometheus.HistogramOpts{Name: metricPrefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.0001, 2, 17)})
}

func newGauge(name, help string) prometheus.Gauge {
	return metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
}

func newCounter(name, help string) prometheus.Counter {
	return metrics.Factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
}

func recordAwaitedMembers(membership *pb.Membership, awaitedIDs []uint64) {
	isAwaited.Reset()
	for _, member := range membership.GetMembers() {
		if gauge := isAwaited.WithLabelValues(member.GetName()); slices.Contains(awaitedIDs, member.GetId()) {
			gauge.Set(1)
		}
	}
}

func recordStatus(status replica.Status) {
	currentTerm.Set(float64(status.Term))
	for gauge, isSet := range map[prometheus.Gauge]bool{isLeader: status.IsLeader, hasLeader: status.LeaderID != 0, isRecovered: status.IsRecovered} {
		if isSet {
			gauge.Set(1)
		} else {
			gauge.Set(0)
		}
	}
}
