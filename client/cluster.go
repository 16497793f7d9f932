package client

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"strings"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// Prefetch caches the workspace's newest generation on this executor, and returns its number.
func (c *Client) Prefetch(ctx context.Context, workspace string) (uint64, error) {
	response, err := query(ctx, c, c.service.Prefetch, &pb.WorkspaceRequest{Workspace: workspace})
	return response.GetGeneration(), err
}

// Location is an executor that has cached a generation of a workspace.
type Location struct {
	Name       string `json:"name"`
	Zone       string `json:"zone"`
	Generation uint64 `json:"generation"`
	Complete   bool   `json:"complete"`
}

// Locate lists the executors that hold the workspace, best first.
func (c *Client) Locate(ctx context.Context, workspace string) ([]Location, error) {
	response, err := query(ctx, c, c.service.Locate, &pb.WorkspaceRequest{Workspace: workspace})
	return convertAll(response.GetExecutors(), func(location *pb.ExecutorLocation) Location {
		return Location{location.GetName(), location.GetZone(), location.GetGeneration(), location.GetComplete()}
	}), err
}

// Collect runs collection, compaction and re-encoding for a workspace ("" for all), waits for them, and returns the bytes freed.
func (c *Client) Collect(ctx context.Context, workspace string) (int64, error) {
	response, err := query(ctx, c, c.service.Collect, &pb.CollectRequest{Workspace: workspace})
	return response.GetFreedBytes(), err
}

// Verify rereads every retained generation of a workspace ("" for all) from storage, and returns the problems found.
func (c *Client) Verify(ctx context.Context, workspace string) ([]string, error) {
	response, err := query(ctx, c, c.service.Verify, &pb.VerifyRequest{Workspace: workspace})
	return append([]string{}, response.GetProblems()...), err
}

// The states of a storage node.
const (
	StateReady       = "ready"
	StateRecovering  = "recovering"
	StateUnreachable = "unreachable"
	// StateWaiting is that of a node that is caught up, during the outage that ClusterStatus.Problem describes.
	StateWaiting = "waiting"
	// StateDiverged is that of a node whose state differs from that of a majority. It answers nothing.
	StateDiverged = "diverged"
	// StateInvalidCertificate is that of a node whose certificate is not valid by its own clock. It accepts no new connection.
	StateInvalidCertificate = "invalid_certificate"
)

// Node is the status of a storage node.
type Node struct {
	Name         string `json:"name"`
	Zone         string `json:"zone"`
	State        string `json:"state"`
	Address      string `json:"address"`
	AppliedIndex uint64 `json:"applied_index"`
	// Membership is "voter", "joining", "leaving", or "demoted" for a voter that does not count until it answers again.
	Membership string `json:"membership"`
	// SupportedFormatVersion is the newest format version of the node's build, or 0 if it is unreachable.
	SupportedFormatVersion uint32 `json:"supported_format_version"`
	Cell                   int    `json:"cell"`
}

// ClusterStatus is the status of the storage nodes of all cells. Leader is that of cell 0, or "" if there is none.
type ClusterStatus struct {
	Leader string `json:"leader"`
	Nodes  []Node `json:"nodes"`
	// FormatVersion is the active version of the replicated state. It rises once every node supports a newer one.
	FormatVersion uint32 `json:"format_version"`
	// Problem names the nodes without which restarted nodes cannot start, and what an operator can do. It is "" if there are none.
	Problem string `json:"problem,omitempty"`
	// Cells is by index. With several, FormatVersion is the lowest of theirs, and Problem also names each one that has no leader.
	Cells []CellStatus `json:"cells"`
}

// CellStatus has the fields of ClusterStatus for one cell.
type CellStatus struct {
	Cell          int    `json:"cell"`
	Leader        string `json:"leader"`
	FormatVersion uint32 `json:"format_version"`
	Problem       string `json:"problem,omitempty"`
}

// GetClusterStatus asks each storage node for its status. It needs no quorum.
func (c *Client) GetClusterStatus(ctx context.Context) (ClusterStatus, error) {
	status, err := query(ctx, c, c.service.GetClusterStatus, &pb.GetClusterStatusRequest{})
	cells := []CellStatus{}
	for index, cell := range status.GetCells() {
		cells = append(cells, CellStatus{index, cell.GetLeader(), cell.GetFormatVersion(), cell.GetProblem()})
	}
	return ClusterStatus{status.GetLeader(), convertAll(status.GetNodes(), func(node *pb.NodeStatus) Node {
		membership := strings.ToLower(strings.TrimPrefix(node.GetMemberStatus().String(), "MEMBER_STATUS_"))
		if node.GetIsDemoted() && node.GetMemberStatus() == pb.MemberStatus_MEMBER_STATUS_VOTER {
			membership = "demoted"
		}
		return Node{
			node.GetName(), node.GetZone(), node.GetState(), node.GetAddress(), node.GetAppliedIndex(), membership, node.GetSupportedFormatVersion(),
			int(node.GetCell()),
		}
	}), status.GetFormatVersion(), status.GetProblem(), cells}, err
}

// CheckStop fails with ErrUnavailable unless service continues while the named storage nodes are stopped. It returns the voters that keep serving.
func (c *Client) CheckStop(ctx context.Context, names ...string) ([]string, error) {
	response, err := query(ctx, c, c.service.CheckStop, &pb.CheckStopRequest{Names: names})
	return response.GetRemainingNames(), err
}

// OpenMount is a mount on any executor, as storage records it.
type OpenMount struct {
	ID         string            `json:"mount_id"`
	Executor   string            `json:"executor"`
	Workspace  string            `json:"workspace"`
	Generation uint64            `json:"generation"`
	OpenedTime time.Time         `json:"opened_time"`
	Labels     map[string]string `json:"labels"`
}

// ListOpenMounts returns the mounts of all executors.
func (c *Client) ListOpenMounts(ctx context.Context) ([]OpenMount, error) {
	mounts := []OpenMount{}
	request := &pb.ListOpenMountsRequest{}
	for {
		response, err := query(ctx, c, c.service.ListOpenMounts, request)
		if err != nil {
			return nil, err
		}
		for _, info := range response.GetMounts() {
			request.After = info.GetMountId()
			mounts = append(mounts, OpenMount{
				hex.EncodeToString(info.GetMountId()), info.GetExecutor(), info.GetWorkspace(), info.GetGeneration(),
				time.Unix(0, info.GetOpenedNs()).UTC(), convertLabels(info.GetLabels()),
			})
		}
		if !response.GetMore() || len(response.GetMounts()) == 0 {
			return mounts, nil
		}
	}
}

// ContendedPath is a path on which commits were refused.
type ContendedPath struct {
	Workspace        string    `json:"workspace"`
	Path             string    `json:"path"`
	ConflictCount    int64     `json:"conflicts"`
	LastConflictTime time.Time `json:"last_conflict_time"`
}

// MarshalJSON adds path_base64 if Path is not UTF-8.
func (p ContendedPath) MarshalJSON() ([]byte, error) {
	type fields ContendedPath
	return json.Marshal(struct {
		fields
		rawPath
	}{fields(p), newRawPath(p.Path)})
}

// ListContendedPaths returns the cluster's most contended paths, worst first. The leader counts
// in memory, and forgets a path after an hour without a conflict.
func (c *Client) ListContendedPaths(ctx context.Context) ([]ContendedPath, error) {
	response, err := query(ctx, c, c.service.ListContendedPaths, &pb.ListContendedPathsRequest{})
	return convertAll(response.GetPaths(), func(path *pb.ContendedPath) ContendedPath {
		return ContendedPath{path.GetWorkspace(), string(path.GetPath()), path.GetConflictCount(), time.Unix(0, path.GetLastConflictNs()).UTC()}
	}), err
}
