package storage

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	instanceTimeout         = 4 * storageclient.InstanceReportInterval
	maxIdentityCount        = 1 << 16
	maxInstancesPerIdentity = 16
	maxInstanceNameBytes    = 256
)

// instanceTable finds the executors that share an identity. They share its session, so each one's renewal would release the other's pins.
// It is only in the leader's memory, and a new leader fills it from the next reports.
type instanceTable struct {
	mutex      sync.Mutex
	byIdentity *simplelru.LRU[string, map[string]instanceReports]
}

type instanceReports struct {
	firstTime, lastTime time.Time
	isLogged            bool
}

func newInstanceTable() *instanceTable {
	byIdentity, _ := simplelru.NewLRU[string, map[string]instanceReports](maxIdentityCount, nil) // The size is positive.
	return &instanceTable{byIdentity: byIdentity}
}

// recordReport takes two instances for duplicates if their reports interleave. Otherwise one may have replaced the other.
func (t *instanceTable) recordReport(identityName, instance string, now time.Time) *pb.ReportInstanceResponse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	instances, exists := t.byIdentity.Get(identityName)
	if !exists {
		instances = map[string]instanceReports{}
		t.byIdentity.Add(identityName, instances)
	}
	maps.DeleteFunc(instances, func(_ string, reports instanceReports) bool { return now.Sub(reports.lastTime) > instanceTimeout })
	own, isKnown := instances[instance]
	if own.lastTime = now; !isKnown {
		own.firstTime = now
	}
	response := &pb.ReportInstanceResponse{}
	for other, reports := range instances {
		if other != instance && !response.GetIsDuplicate() {
			response.OtherInstance, response.IsDuplicate = other, reports.lastTime.After(own.firstTime)
		}
	}
	if response.GetIsDuplicate() && !own.isLogged {
		slog.Error("an executor's identity is duplicated", "name", identityName, "instance", instance, "other_instance", response.GetOtherInstance())
	}
	if own.isLogged = response.GetIsDuplicate(); isKnown || len(instances) < maxInstancesPerIdentity {
		instances[instance] = own
	}
	return response
}

func (s *service) ReportInstance(ctx context.Context, request *pb.ReportInstanceRequest) (*pb.ReportInstanceResponse, error) {
	if length := len(request.GetInstance()); length == 0 || length > maxInstanceNameBytes {
		return nil, apierror.New(apierror.InvalidArgument, "instance has %d bytes, and must have 1 to %d", length, maxInstanceNameBytes)
	}
	if err := s.checkLeader(); err != nil {
		return nil, err
	}
	return s.instances.recordReport(transport.GetPeer(ctx).Name, request.GetInstance(), time.Now()), nil
}

// isSoleInstance is ReportInstance for a heartbeat, whose instance may be "".
func (s *service) isSoleInstance(ctx context.Context, instance string) bool {
	if instance == "" {
		return false
	}
	response, err := s.ReportInstance(ctx, &pb.ReportInstanceRequest{Instance: instance})
	return err == nil && response.GetOtherInstance() == ""
}
