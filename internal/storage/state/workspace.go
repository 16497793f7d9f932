package state

import (
	"cmp"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	statusLive     = pb.WorkspaceStatus_WORKSPACE_STATUS_LIVE
	statusBuilding = pb.WorkspaceStatus_WORKSPACE_STATUS_BUILDING
	statusDeleted  = pb.WorkspaceStatus_WORKSPACE_STATUS_DELETED
	statusPurging  = pb.WorkspaceStatus_WORKSPACE_STATUS_PURGING
	statusHidden   = pb.WorkspaceStatus_WORKSPACE_STATUS_HIDDEN
)

func (s *store) getWorkspace(workspaceID []byte) *pb.WorkspaceRecord {
	return getRecord[pb.WorkspaceRecord](s, makeKey(tableWorkspace, workspaceID))
}

func (t *transaction) saveWorkspace(workspace *pb.WorkspaceRecord) {
	t.requireOldestVersion()
	t.countWorkspace(workspace)
	t.saveCountedWorkspace(workspace)
}

// saveCountedWorkspace is saveWorkspace for a record whose usage is up to date.
func (t *transaction) saveCountedWorkspace(workspace *pb.WorkspaceRecord) {
	t.updateCollectionQueue(workspace)
	t.setRecord(makeKey(tableWorkspace, workspace.Id), workspace)
}

// findWorkspace returns the live workspace with this name.
func (s *store) findWorkspace(name string) (*pb.WorkspaceRecord, error) {
	if workspaceID := s.get(makeKey(tableName, []byte(name))); workspaceID != nil {
		s.counts.recordWorkspace(name)
		return s.getWorkspace(workspaceID), nil
	}
	if err := cmp.Or(manifest.ValidateName("workspace", name), s.checkCell(name)); err != nil {
		return nil, err
	}
	if s.get(makeKey(tableDeletedName, []byte(name))) != nil {
		return nil, apierror.New(apierror.NotFound, "workspace %q was deleted", name)
	}
	return nil, apierror.New(apierror.NotFound, "workspace %q does not exist", name)
}

// findWorkspaceByID returns a workspace that is live, can be undeleted or holds a checkpoint.
func (s *store) findWorkspaceByID(workspaceID []byte) (*pb.WorkspaceRecord, error) {
	workspace := s.getWorkspace(workspaceID)
	if workspace == nil || workspace.Status != statusLive && workspace.Status != statusDeleted && workspace.Status != statusCheckpoint {
		return nil, apierror.New(apierror.NotFound, "the workspace with ID %.16x does not exist", workspaceID)
	}
	s.counts.recordWorkspace(workspace.GetName())
	return workspace, nil
}

// findStoredWorkspace is findWorkspaceByID that also returns a hidden base.
func (s *store) findStoredWorkspace(workspaceID []byte) (*pb.WorkspaceRecord, error) {
	if workspace := s.getWorkspace(workspaceID); workspace.GetStatus() == statusHidden {
		return workspace, nil
	}
	return s.findWorkspaceByID(workspaceID)
}

func describeWorkspace(workspace *pb.WorkspaceRecord) *pb.WorkspaceInfo {
	return &pb.WorkspaceInfo{
		Id: workspace.Id, Name: workspace.Name, Generation: workspace.Head, Rules: workspace.Rules,
		Deleted: workspace.Status != statusLive, DeletedNs: workspace.DeletedNs, RootId: workspace.RootId, ExpiresNs: workspace.ExpiresNs,
		MaxBytes: workspace.MaxBytes, ForkSource: workspace.ForkSource,
	}
}

func (t *transaction) checkNameIsFree(name string) error {
	if t.get(makeKey(tableName, []byte(name))) != nil {
		return apierror.New(apierror.AlreadyExists, "workspace %q already exists", name)
	}
	return cmp.Or(manifest.ValidateName("workspace", name), t.checkCellForCreation(name))
}

// newWorkspace returns the unsaved record of a workspace that has no name and no generation yet.
func (t *transaction) newWorkspace(workspaceID []byte) (*pb.WorkspaceRecord, error) {
	if err := cmp.Or(validateID("workspace_id", workspaceID), t.checkWorkspaceCell(workspaceID)); err != nil {
		return nil, err
	}
	if t.getWorkspace(workspaceID) != nil {
		return nil, apierror.New(apierror.InvalidArgument, "workspace ID %x is already in use", workspaceID)
	}
	return &pb.WorkspaceRecord{
		Id: workspaceID, Status: statusBuilding, HasKeyedSum: t.getDigestKey() != nil, HashesSummaryKeys: true,
	}, nil
}

func (t *transaction) createWorkspace(r request, create *pb.CreateWorkspace) (*pb.Result, error) {
	if err := cmp.Or(
		t.checkNameIsFree(create.Name), validateDescription(create.Author, create.Message),
		validateRules(create.Rules), validatePayload(create.Payload), t.validateCreationSource(create.Source),
	); err != nil {
		return nil, err
	}
	workspace, totals, err := t.finishImport(r, create)
	if err != nil {
		return nil, err
	}
	workspace.Rules = create.Rules
	t.recordCreation(workspace, create.Source, create.IsFork, totals)
	info := &pb.GenerationInfo{Author: create.Author, Message: create.Message, Subject: t.selectSubject(create.Subject)}
	if source := create.Source; create.IsFork && t.isActive(format.StateVersion4) {
		t.startForkTTL(r, workspace, create.ForkTtlNs)
		t.recordForkSource(workspace, &pb.WorkspaceRecord{Id: source.GetWorkspaceId(), Name: source.GetName()}, source.GetGeneration(), info)
	}
	return t.publishWorkspace(r, workspace, create.Name, totals, info)
}

// finishImport completes the rows of generation 1 and returns their totals.
func (t *transaction) finishImport(r request, create *pb.CreateWorkspace) (*pb.WorkspaceRecord, *pb.Totals, error) {
	if len(create.Payload.GetStageId()) > 0 {
		stage, err := t.findCompleteStage(r, nil, create.WorkspaceId)
		if err != nil {
			return nil, nil, err
		}
		workspace := t.getWorkspace(stage.WorkspaceId)
		if err := t.checkImportIsComplete(workspace, stage); err != nil {
			return nil, nil, err
		}
		t.closeStage(stage, workspace)
		return workspace, stage.Progress.Totals, nil
	}
	workspace, err := t.newWorkspace(create.WorkspaceId)
	if err != nil {
		return nil, nil, err
	}
	e := t.openEditor(workspace, nil, newProgress())
	defer e.close()
	err = e.applyDirect(create.Payload.GetDelta())
	e.saveBatch()
	return workspace, e.progress.Totals, err
}

func (t *transaction) publishWorkspace(r request, workspace *pb.WorkspaceRecord, name string, totals *pb.Totals, info *pb.GenerationInfo) (*pb.Result, error) {
	workspace.Name, workspace.Status = name, statusLive
	if workspace.Debt != nil {
		workspace.Debt.PackCount = 0 // These packs are already in path order.
	}
	if workspace.CopiesPurgedContent {
		workspace.CopiesPurgedContent = false
		t.startErasure(workspace, nil)
	}
	t.set(makeKey(tableName, []byte(name)), workspace.Id)
	t.recordNamespace(name)
	if t.isActive(format.StateVersion4) {
		workspace.CreatedNs = r.WallTimeNs
	}
	result, err := t.publishGeneration(r, workspace, totals, &pb.GenerationRecord{Info: info})
	return result, cmp.Or(err, t.checkQuotas(name, growth{byteCount: getChargedBytes(workspace), isNewWorkspace: true}))
}

func (t *transaction) setRules(update *pb.SetRules) (*pb.Result, error) {
	workspace, err := t.findWorkspace(update.Workspace)
	if err != nil {
		return nil, err
	}
	rules := update.Rules
	if update.KeptKinds != nil {
		selectRules := func(isKept bool) *pb.PathRules {
			if isKept {
				return workspace.Rules
			}
			return update.Rules
		}
		rules = &pb.PathRules{
			Atomic: selectRules(update.KeptKinds.Atomic).GetAtomic(), Regenerable: selectRules(update.KeptKinds.Regenerable).GetRegenerable(),
			Exclude: selectRules(update.KeptKinds.Exclude).GetExclude(), Merge: selectRules(update.KeptKinds.Merge).GetMerge(),
		}
	}
	if t.isActive(format.StateVersion4) {
		rules = keepVersion4Rules(rules, workspace.Rules)
	}
	if err := validateRules(rules); err != nil {
		return nil, err
	}
	workspace.Rules = rules
	return &pb.Result{Workspace: t.describeWithLabels(workspace)}, t.saveConfiguration(workspace)
}

// countedTagBytes is the length of the value of a tag that counts in the metadata_bytes of its generation, as each does that was set since version 5.
// That of an earlier one has only the generation.
const countedTagBytes = 9

// findTaggedWorkspace falls back, for a deletion, to the deleted workspace whose purge the tag would refuse. That is since version 5.
func (t *transaction) findTaggedWorkspace(tag *pb.SetTag) (*pb.WorkspaceRecord, error) {
	workspace, err := t.findWorkspace(tag.Workspace)
	if tag.Delete && apierror.HasCode(err, apierror.NotFound) && t.isActive(format.StateVersion5) {
		deleted := t.getWorkspace(t.get(makeKey(tableDeletedName, []byte(tag.Workspace))))
		if deleted.GetStatus() == statusDeleted && t.get(makeKey(tableTag, deleted.Id, []byte(tag.Name))) != nil {
			return deleted, nil
		}
	}
	return workspace, err
}

// setTag adds or deletes a tag. A tag does not move, because that could expose a generation to collection unasked.
func (t *transaction) setTag(tag *pb.SetTag) (*pb.Result, error) {
	workspace, err := t.findTaggedWorkspace(tag)
	if err := cmp.Or(err, manifest.ValidateName("tag", tag.Name)); err != nil {
		return nil, err
	}
	key := makeKey(tableTag, workspace.Id, []byte(tag.Name))
	value := t.get(key)
	tagged, tagBytes := decodeNumber(value), int64(len(key)+len(tag.Name)+countedTagBytes)
	var record *pb.GenerationRecord
	var quotaErr error
	if tag.Delete {
		if tagged == 0 {
			return nil, apierror.New(apierror.NotFound, "workspace %q has no tag %q", workspace.Name, tag.Name)
		}
		record = t.getGeneration(workspace, tagged)
		record.Info.Tags = slices.DeleteFunc(record.Info.Tags, func(name string) bool { return name == tag.Name })
		if len(value) == countedTagBytes {
			record.MetadataBytes, workspace.MetadataBytes = record.MetadataBytes-tagBytes, workspace.MetadataBytes-tagBytes
		}
		t.delete(key)
		t.noteGarbage(workspace, t.getRetentionStart())
		t.saveWorkspace(workspace)
	} else {
		if record, err = t.findGeneration(workspace, tag.Generation); err != nil {
			return nil, err
		}
		if tagged == 0 {
			record.Info.Tags = append(record.Info.Tags, tag.Name)
			if value = encodeNumber(record.Info.Generation); t.isActive(format.StateVersion5) {
				value, record.MetadataBytes, workspace.MetadataBytes = append(value, 0), record.MetadataBytes+tagBytes, workspace.MetadataBytes+tagBytes
				t.saveWorkspace(workspace)
				quotaErr = t.checkQuotas(workspace.Name, growth{byteCount: tagBytes})
			}
			t.set(key, value)
		} else if tagged != record.Info.Generation {
			return nil, apierror.New(apierror.AlreadyExists, "tag %q of workspace %q names generation %d: delete it first", tag.Name, workspace.Name, tagged)
		}
	}
	t.saveGeneration(workspace, record)
	return &pb.Result{Workspace: describeWorkspace(workspace), Generation: record.Info},
		cmp.Or(checkLimit("the number of tags on a generation", len(record.Info.Tags), maxTagsPerGeneration), quotaErr)
}
