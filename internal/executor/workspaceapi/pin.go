package workspaceapi

import (
	"context"
	"fmt"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// A Pin keeps a generation from being collected until the session closes MountID.
type Pin struct {
	MountID id.Mount
	Result  *pb.Result
	Request fetch.Request
	Cell    *Service
}

// Close releases the pin in the background.
func (p *Pin) Close() { p.Cell.session.CloseMount(p.MountID) }

// OpenPin reads a generation and pins it in one round trip, which also brings a small difference from the cached generation.
func (s *Service) OpenPin(ctx context.Context, open *pb.OpenMount) (*Pin, error) {
	if err := manifest.ValidateName("workspace", open.GetWorkspace()); err != nil {
		return nil, err
	}
	progress.From(ctx).Enter(progress.PhasePin)
	proposal := &pb.ProposeRequest{}
	if workspaceID, ok := s.workspaceIDs.Get(open.GetWorkspace()); ok {
		proposal.CachedWorkspaceId, proposal.CachedGeneration = workspaceID.Bytes(), uint64(s.manifests.GetCachedGeneration(workspaceID))
	}
	for {
		mountID := id.NewMount(open.GetPublicMountId())
		open.MountId, open.KnowsTrackedReads, open.SupportedVersion = mountID.Bytes(), true, format.NewestStateVersion
		proposal.Command = s.storage.NewCommand()
		proposal.Command.Operation = &pb.Command_OpenMount{OpenMount: open}
		s.session.Hold(mountID)
		response, err := s.storage.Propose(ctx, proposal)
		p := &Pin{MountID: mountID, Result: response.GetResult(), Cell: s}
		if err == nil {
			p.Request, err = NewFetchRequest(p.Result.GetWorkspace(), p.Result.GetGeneration().GetGeneration(),
				p.Result.GetGeneration().GetDigest(), p.Result.GetIndex())
		}
		if err == nil {
			p.Request.CatchUp, p.Request.CatchUpFrom = response.GetCatchUp(), manifest.Generation(proposal.GetCachedGeneration())
			p.Request.DigestKey, p.Request.KeyedDigest = manifest.ParseDigestKey(p.Result.GetDigestKey()), p.Result.GetGeneration().GetKeyedDigest()
			p.Request.TotalBytes, p.Request.EntryCount = p.Result.GetGeneration().GetTotalBytes(), p.Result.GetGeneration().GetEntryCount()
			s.writer.RecordCachedName(p.Result.GetWorkspace())
			s.workspaceIDs.Add(open.GetWorkspace(), p.Request.WorkspaceID)
			s.session.ObserveLeaseTTL(time.Duration(p.Result.GetLeaseTtlNs()))
			return p, nil
		}
		if apierror.HasCode(err, apierror.OutcomeUnknown) {
			s.session.CloseMount(mountID)
		} else {
			s.session.Release(mountID)
		}
		if !apierror.HasCode(err, apierror.RequestExpired) {
			return nil, storageclient.MarkUnapplied(err)
		}
	}
}

func NewFetchRequest(workspace *pb.WorkspaceInfo, generation uint64, digest []byte, index uint64) (fetch.Request, error) {
	workspaceID, err := id.FromBytes[id.Workspace](workspace.GetId())
	if err != nil || len(digest) != len(manifest.Digest{}) {
		return fetch.Request{}, fmt.Errorf("generation %d of workspace %q has a malformed ID %x or digest %x",
			generation, workspace.GetName(), workspace.GetId(), digest)
	}
	return fetch.Request{
		WorkspaceID: workspaceID, Name: workspace.GetName(), RootID: GetRootID(workspace),
		Generation: manifest.Generation(generation), Digest: manifest.Digest(digest), MinIndex: index,
	}, nil
}

// GetRootID returns zero unless workspace is a fork.
func GetRootID(workspace *pb.WorkspaceInfo) id.Workspace {
	rootID, _ := id.FromBytes[id.Workspace](workspace.GetRootId())
	return rootID
}
