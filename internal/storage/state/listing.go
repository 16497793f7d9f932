package state

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// Workspaces' labels, and the listing that filters by them. Labels have their own table, so that no commit reads or records them.

const (
	maxLabelCount = 64
	// maxReadAheadCount bounds the descriptions that are read beyond the end of a page. Each has at most maxLabelBytes.
	maxReadAheadCount = 256
	// MaxScannedNames bounds the work of one page whose labels match few workspaces.
	MaxScannedNames = 5000
)

func (s *store) getLabels(workspaceID []byte) map[string]string {
	return getRecord[pb.LabelsRecord](s, makeKey(tableLabels, workspaceID)).GetLabels()
}

func (s *store) describeWithLabels(workspace *pb.WorkspaceRecord) *pb.WorkspaceInfo {
	info := describeWorkspace(workspace)
	info.Labels = s.getLabels(workspace.Id)
	return info
}

func (t *transaction) updateLabels(update *pb.UpdateLabelsRequest) (*pb.Result, error) {
	workspace, err := t.findWorkspace(update.Workspace)
	if err := cmp.Or(t.checkVersion4("a workspace label"), err); err != nil {
		return nil, err
	}
	labels, labelBytes, hasInvalidKey := map[string]string{}, 0, false
	for _, source := range []map[string]string{t.getLabels(workspace.Id), update.Labels} {
		for key, value := range source {
			labels[key], hasInvalidKey = value, hasInvalidKey || key == "" || strings.Contains(key, "=")
		}
	}
	if hasInvalidKey {
		return nil, apierror.New(apierror.InvalidArgument, "the key of a label is empty or contains =")
	}
	for key, value := range labels {
		if value == "" {
			delete(labels, key)
		} else {
			labelBytes += len(key) + len(value)
		}
	}
	if key := makeKey(tableLabels, workspace.Id); len(labels) > 0 {
		t.setRecord(key, &pb.LabelsRecord{Labels: labels})
	} else {
		t.delete(key)
	}
	err = cmp.Or(checkLimit("the number of labels", len(labels), maxLabelCount), checkLimit("the size of the labels", labelBytes, maxLabelBytes))
	if err == nil && t.isActive(format.StateVersion5) && workspace.LabelBytes != int64(labelBytes) {
		workspace.LabelBytes = int64(labelBytes)
		err = t.saveConfiguration(workspace)
	}
	return &pb.Result{Workspace: t.describeWithLabels(workspace)}, err
}

// scanNames iterates over the records of a table whose keys are names, for those that start with prefix and follow after.
func (s *store) scanNames(names table, prefix, after string) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		for name, value := range s.scan(makeKey(names), []byte(max(prefix, string(getSuccessor([]byte(after)))))) {
			if !bytes.HasPrefix(name, []byte(prefix)) || !yield(name, value) {
				return
			}
		}
	}
}

// getCreationTime returns 0 if generation 1 was collected before version 4 recorded its time.
func (s *store) getCreationTime(workspace *pb.WorkspaceRecord) int64 {
	if workspace.CreatedNs != 0 {
		return workspace.CreatedNs
	}
	return s.getGeneration(workspace, 1).GetInfo().GetTimeNs()
}

// hasLabels reports whether labels has each of required. An empty required value matches a missing key.
func hasLabels(labels, required map[string]string) bool {
	for key, value := range required {
		if labels[key] != value {
			return false
		}
	}
	return true
}

// ListWorkspaces returns one page of the live workspaces, by name.
func (v *View) ListWorkspaces(request *pb.ListWorkspacesRequest) (_ *pb.ListWorkspacesResponse, err error) {
	defer catchFailure(&err)
	response := &pb.ListWorkspacesResponse{}
	var page pageBudget
	limit := int(min(cmp.Or(request.GetLimit(), maxPageLength), maxPageLength))
	var names []string
	var workspaceIDs [][]byte
	maxScannedCount := MaxScannedNames
	if len(request.GetLabels()) == 0 {
		maxScannedCount = limit
	}
	for name, workspaceID := range v.scanNames(tableName, request.GetPrefix(), request.GetAfter()) {
		if response.More = len(names) == maxScannedCount; response.More {
			break
		}
		names, workspaceIDs = append(names, string(name)), append(workspaceIDs, bytes.Clone(workspaceID))
	}
	scannedCount := 0
	for info := range v.describeWorkspaces(workspaceIDs, request.GetLabels(), min(limit, maxReadAheadCount)) {
		if len(response.Workspaces) == limit || info != nil && !page.add(info, limit) {
			response.More = true
			break
		}
		if scannedCount++; info != nil {
			response.Workspaces = append(response.Workspaces, info)
		}
	}
	if response.More && scannedCount > 0 {
		response.NextAfter = names[scannedCount-1]
	}
	return response, nil
}

// describeWorkspaces yields a description for each ID, or nil if the workspace lacks requiredLabels. It reads windowLength of them ahead.
// IDs are random, so in a large cluster nearly every record is in a block that is not cached. The reads therefore run in parallel.
func (v *View) describeWorkspaces(workspaceIDs [][]byte, requiredLabels map[string]string, windowLength int) iter.Seq[*pb.WorkspaceInfo] {
	const readerCount, minReaderLength = 8, 32
	return func(yield func(*pb.WorkspaceInfo) bool) {
		for window := range slices.Chunk(workspaceIDs, windowLength) {
			infos, length := make([]*pb.WorkspaceInfo, len(window)), max(len(window)/readerCount+1, minReaderLength)
			var readers errgroup.Group
			for start := 0; start < len(window); start += length {
				readers.Go(func() (err error) {
					defer catchFailure(&err)
					view := NewView(v.reader)
					for index := start; index < min(start+length, len(window)); index++ {
						infos[index] = view.describeListed(window[index], requiredLabels)
					}
					return nil
				})
			}
			abortOnError(errors.Unwrap(readers.Wait()))
			for _, info := range infos {
				if !yield(info) {
					return
				}
			}
		}
	}
}

func (v *View) describeListed(workspaceID []byte, requiredLabels map[string]string) *pb.WorkspaceInfo {
	labels := v.getLabels(workspaceID)
	if !hasLabels(labels, requiredLabels) {
		return nil
	}
	workspace := v.getWorkspace(workspaceID)
	info := describeWorkspace(workspace)
	info.Rules = nil // They can take a megabyte.
	info.Labels, info.CreatedNs, info.CommittedNs = labels, v.getCreationTime(workspace), v.getGeneration(workspace, workspace.Head).GetInfo().GetTimeNs()
	return info
}
