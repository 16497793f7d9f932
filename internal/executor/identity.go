package executor

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
)

// IdentityPath is served on the executor's socket. It answers 503, with the cause, while the identity is invalid or duplicated.
const IdentityPath = "/identity"

// duplicateMemory bridges a change of the leader, which then has heard of no other instance.
const duplicateMemory = 2 * storageclient.InstanceReportInterval

// identityMonitor tells whether this executor's identity is valid, and its alone. See journal/identities.md.
type identityMonitor struct {
	self    *identity.Identity
	storage *storageclient.Client
	// instance is the same for every process that uses this data directory during this boot. The store's lock admits one at a time.
	instance          string
	isReleaseDeferred atomic.Bool

	mutex sync.Mutex
	// otherSeenTime is when storage last named another instance, which may have ended.
	otherSeenTime time.Time
	// duplicate is another instance that ran at the same time as this one, or "".
	duplicate string
}

func newIdentityMonitor(self *identity.Identity, storage *storageclient.Client, dataDirectory string) (*identityMonitor, error) {
	var stat unix.Stat_t
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err := errors.Join(bootErr, unix.Stat(dataDirectory, &stat)); err != nil {
		return nil, fmt.Errorf("identify the data directory %q: %w", dataDirectory, err)
	}
	sum := sha256.Sum256(fmt.Append(bootID, stat.Dev, stat.Ino))
	return &identityMonitor{self: self, storage: storage, instance: fmt.Sprintf("%x", sum[:8])}, nil
}

// reportInstance returns false if another executor may have pins under this identity.
func (m *identityMonitor) reportInstance(ctx context.Context) (isAlone bool) {
	response, err := m.storage.ReportInstance(ctx, m.instance)
	if err != nil {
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

// mayRelease is session.Session.MayRelease.
func (m *identityMonitor) mayRelease(ctx context.Context) bool {
	isAlone := m.reportInstance(ctx)
	m.isReleaseDeferred.Store(!isAlone)
	return isAlone
}

// run reports until ctx ends. It calls renew once a renewal can make up for one that released nothing.
func (m *identityMonitor) run(ctx context.Context, renew func()) {
	// The first delay spreads the reports of executors that started together.
	for delay := rand.N(storageclient.InstanceReportInterval); ; delay = storageclient.InstanceReportInterval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if m.reportInstance(ctx) && m.isReleaseDeferred.Load() {
			renew()
		}
	}
}

func (m *identityMonitor) checkIdentity() error {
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

// explainFailure names an invalid certificate as the cause of a call that could not reach storage.
// It keeps the code, which says whether the call had an effect.
func (m *identityMonitor) explainFailure(err error) error {
	if apierror.HasCode(err, apierror.Unavailable) || apierror.HasCode(err, apierror.OutcomeUnknown) {
		if cause := m.self.Check(); cause != nil {
			return fmt.Errorf("%s, so storage refuses this executor: %w", cause.Error(), err)
		}
	}
	return err
}

// wrapHandler adds IdentityPath.
func (m *identityMonitor) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != IdentityPath {
			next.ServeHTTP(writer, request)
		} else if err := m.checkIdentity(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})
}
