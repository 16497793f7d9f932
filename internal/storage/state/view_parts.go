package state

import (
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// CheckManifestPart validates request, and returns its generation.
func (v *View) CheckManifestPart(request *pb.ReadManifestPartRequest) (_ *pb.GenerationInfo, err error) {
	defer catchFailure(&err)
	_, record, err := v.findManifestPart(request)
	return record.GetInfo(), err
}

func (v *View) findManifestPart(request *pb.ReadManifestPartRequest) (*pb.WorkspaceRecord, *pb.GenerationRecord, error) {
	if request.GetGeneration() == 0 || request.GetPartIndex() >= request.GetPartCount() || request.GetPartCount() > manifest.MaxPartCount {
		return nil, nil, apierror.New(apierror.InvalidArgument, "generation %d must be positive, and part_index %d below part_count %d, which is at most %d",
			request.GetGeneration(), request.GetPartIndex(), request.GetPartCount(), manifest.MaxPartCount)
	}
	workspace, err := v.findWorkspaceByID(request.GetWorkspaceId())
	if err != nil {
		return nil, nil, err
	}
	record, err := v.findGeneration(workspace, request.GetGeneration())
	return workspace, record, err
}

// ScanManifestPart visits the entries of one part in path order. It decodes no row of another part.
// It visits an absent entry after each maxSilentPaths that it has read.
func (v *View) ScanManifestPart(request *pb.ReadManifestPartRequest, visit func(manifest.Entry)) (err error) {
	defer catchFailure(&err)
	workspace, _, err := v.findManifestPart(request)
	if err != nil {
		return err
	}
	rows := v.openRows(workspace)
	defer rows.close()
	scannedCount := 0
	for path := range rows.scanPaths(nil) {
		if scannedCount++; scannedCount%maxSilentPaths == 0 {
			visit(manifest.Entry{})
		}
		if manifest.GetPartIndex(path, request.PartCount) != request.PartIndex {
			continue
		}
		if version, _ := rows.advance(path, request.Generation); version.getKind() != manifest.Absent {
			visit(version.parseEntry(path))
		}
	}
	return nil
}
