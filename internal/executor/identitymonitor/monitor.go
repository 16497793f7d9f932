// Package identitymonitor watches the identity of a process that holds a session in storage: an executor or a gateway.
package identitymonitor

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/proto/pb"
)

// duplicateMemory bridges a change of the leader, which then has heard of no other instance.
const duplicateMemory = 2 * storageclient.InstanceReportInterval

// Monitor tells whether this process's identity is valid, and its alone. See journal/identities.md.
type Monitor struct {
	self              *identity.Identity
	storage           *storageclient.Client
	instance          string
	isReleaseDeferred atomic.Bool

	mutex sync.Mutex
	// otherSeenTime is when storage last named another instance, which may have ended.
	otherSeenTime time.Time
	// duplicate is another instance that ran at the same time as this one, or "".
	duplicate string
}

var isDuplicated = metrics.Factory.NewGauge(prometheus.GaugeOpts{
	Name: "snapws_identity_is_duplicated", Help: "1 while another executor uses this one's identity.",
})

// New returns a Monitor for one cell. instance is from ComputeInstance.
func New(self *identity.Identity, storage *storageclient.Client, instance string) *Monitor {
	return &Monitor{self: self, storage: storage, instance: instance}
}

// ComputeInstance names this process. exclusiveResource identifies what only one process of this machine can hold at a time, and a restart holds again.
func ComputeInstance(exclusiveResource ...any) (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", fmt.Errorf("identify this boot: %w", err)
	}
	sum := sha256.Sum256(fmt.Append(bootID, exclusiveResource...))
	return fmt.Sprintf("%x", sum[:8]), nil
}

// recordReport returns false if another executor may have pins under this identity. response is nil after a failure.
func (m *Monitor) recordReport(response *pb.ReportInstanceResponse) (isAlone bool) {
	if response == nil {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if response.GetOtherInstance() != "" {
		m.otherSeenTime = time.Now()
	}
	isAlone = time.Since(m.otherSeenTime) > duplicateMemory
	if response.GetIsDuplicate() && m.duplicate == "" {
		m.duplicate = response.GetOtherInstance()
		isDuplicated.Set(1)
		slog.Error("this executor's identity is duplicated", "name", m.self.Name, "instance", m.instance, "other_instance", m.duplicate)
	} else if isAlone && m.duplicate != "" {
		m.duplicate = ""
		isDuplicated.Set(0)
		slog.Info("no other executor uses this identity any more", "name", m.self.Name)
	}
	return isAlone
}

// MayRelease is session.Session.MayRelease.
func (m *Monitor) MayRelease(ctx context.Context) bool {
	response, err := m.storage.ReportInstance(ctx, m.instance)
	isAlone := err == nil && m.recordReport(response)
	m.isReleaseDeferred.Store(!isAlone)
	return isAlone
}

// Run reports until ctx ends. It calls renew once a renewal can make up for one that released nothing.
func (m *Monitor) Run(ctx context.Context, renew func()) {
	_, changes := m.storage.IsSoleInstance()
	// The first delay spreads the reports of executors that started together.
	for delay := rand.N(storageclient.InstanceReportInterval); ; delay = storageclient.InstanceReportInterval {
		select {
		case <-ctx.Done():
			return
		case <-changes:
		case <-time.After(delay):
		}
		response := &pb.ReportInstanceResponse{}
		if isSole, _ := m.storage.IsSoleInstance(); !isSole {
			response, _ = m.storage.ReportInstance(ctx, m.instance) // The next report replaces a failed one.
		}
		if m.recordReport(response) && m.isReleaseDeferred.Load() {
			renew()
		}
	}
}

// Check fails while the identity is invalid or duplicated.
func (m *Monitor) Check() error {
	if err := m.self.Check(); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.duplicate != "" {
		return fmt.Errorf("the identity %q is duplicated: another executor uses it too, so give each its own", m.self.Name)
	}
	return nil
}

// ExplainFailure names an invalid certificate as the cause of a call that could not reach storage.
// It keeps the code, which says whether the call had an effect.
func (m *Monitor) ExplainFailure(err error) error {
	if apierror.HasCode(err, apierror.Unavailable) || apierror.HasCode(err, apierror.OutcomeUnknown) {
		if cause := m.self.Check(); cause != nil {
			return fmt.Errorf("%s, so storage refuses this executor: %w", cause.Error(), err)
		}
	}
	return err
}
