package storage

import (
	"cmp"
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// The apply cost of a command estimates the records that its log entry reads or writes. One takes about 3 µs.
const (
	// maxNamespaceApplyCost bounds the entries that one namespace has in the log and not yet applied, behind which those of others wait.
	maxNamespaceApplyCost = 32 << 10
	// The slots of package admission bound the commands up to maxUncountedApplyCost.
	maxUncountedApplyCost = 256
	// The log carries inline content to each follower, which counts one for each inlineBytesPerCost. A budget is then one window of Raft.
	inlineBytesPerCost = 64
	// While the log is congested, a budget is 256 KiB. Inline content then comes only from the commits that began before.
	congestedInlineBytesPerCost = 8
	// maxProbedSteps bounds the trial of a commit's globs and listings. If it does not end, the commit counts as the whole of its namespace's budget.
	maxProbedSteps = 2048
)

func hasScanningPrecondition(commit *pb.Commit) bool {
	return slices.ContainsFunc(commit.GetPreconditions(), func(p *pb.Precondition) bool { return p.GetGlob() != "" || p.GetIsListing() })
}

func countInlineBytes(command *pb.Command) (byteCount int) {
	for _, inline := range state.GetDelta(command).GetInlineChunks() {
		byteCount += len(inline.GetData())
	}
	return byteCount
}

// estimateApplyCost leaves out the scans of preconditions.
func estimateApplyCost(command *pb.Command) int {
	changes, commit := state.GetDelta(command).GetChanges(), command.GetCommit()
	var ancestors manifest.AncestorCounter
	for _, change := range changes {
		ancestors.AddPath(string(change.GetEntry().GetPath()))
	}
	cost := len(changes) + ancestors.GetCount() + len(commit.GetPreconditions())
	cost += countInlineBytes(command) / inlineBytesPerCost
	if len(commit.GetPayload().GetStageId()) > 0 {
		cost += manifest.MaxBatchChanges
	}
	return cost
}

// applyBudget bounds the apply cost that each namespace has in the log. It is safe for concurrent use.
type applyBudget struct {
	readState          func(read func(*state.View) error) error
	checkLogCongestion func() bool
	costs              *keyedsemaphore.Semaphore[string]
}

func newApplyBudget(readState func(read func(*state.View) error) error, checkLogCongestion func() bool) applyBudget {
	return applyBudget{readState, checkLogCongestion, keyedsemaphore.New[string](maxNamespaceApplyCost)}
}

// findNamespace returns the namespace whose turn command takes. Any will do for an import, which has no name yet, and for a command that apply rejects.
func (b applyBudget) findNamespace(command *pb.Command) string {
	name := cmp.Or(command.GetOpenMount().GetWorkspace(), command.GetCreateWorkspace().GetName())
	if workspaceID := slices.Concat(command.GetCommit().GetWorkspaceId(), command.GetStageDelta().GetWorkspaceId()); len(workspaceID) > 0 {
		_ = b.readState(func(view *state.View) (err error) {
			name, err = view.GetWorkspaceName(workspaceID)
			return err
		})
	}
	return manifest.GetNamespace(name)
}

// admitCommand waits until the budget of its namespace has room for command. It may set command.Rejection.
func (b applyBudget) admitCommand(ctx context.Context, command *pb.Command) (release func(), _ error) {
	cost, commit, probedSteps := estimateApplyCost(command), command.GetCommit(), 0
	if inlineBytes := countInlineBytes(command); inlineBytes > manifest.MaxCongestedInlineBytes && b.checkLogCongestion() {
		cost += inlineBytes / congestedInlineBytesPerCost
	}
	if hasScanningPrecondition(commit) {
		_ = b.readState(func(view *state.View) (err error) { // Apply reports the preconditions that are invalid.
			probedSteps, err = view.MeasurePreconditions(commit, maxProbedSteps)
			return err
		})
	}
	isProbeIncomplete := probedSteps >= maxProbedSteps
	if cost += probedSteps; isProbeIncomplete {
		cost = maxNamespaceApplyCost
	} else if cost <= maxUncountedApplyCost {
		return func() {}, nil
	}
	release, err := b.costs.Acquire(ctx, b.findNamespace(command), int64(cost))
	if err != nil {
		return nil, apierror.New(apierror.Busy, "other large commits of the namespace are in progress: %w", err)
	}
	if isProbeIncomplete && command.GetRejection() == nil {
		// An earlier attempt may have been applied, so only the log can refuse for good (I5).
		if err := b.readState(func(view *state.View) error { return view.CheckMatchCost(commit) }); apierror.HasCode(err, apierror.LimitExceeded) {
			command.Rejection = apierror.ToProto(err)
		}
	}
	return release, nil
}
