package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// updateConfiguration relies on the caller to discard the earlier steps if one is refused.
func (t *transaction) updateConfiguration(update *pb.UpdateConfigurationRequest) (*pb.Result, error) {
	if !t.isActive(format.StateVersion4) {
		return nil, newUnknownOperationError()
	}
	workspace, err := t.findWorkspace(update.Workspace)
	if err != nil {
		return nil, err
	}
	rules := cmp.Or(workspace.Rules, &pb.PathRules{})
	addRules(rules, update.AddedRules)
	replaceRules(rules, update.Rules, update.ReplacedKinds)
	if err := cmp.Or(validateRules(rules), checkLimit("the number of globs of one kind",
		max(len(rules.GitShared), len(rules.Regenerable), len(rules.RegenerableIfIgnored), len(rules.Exclude), len(rules.Merge)), format.MaxRuleGlobs)); err != nil {
		return nil, err
	}
	workspace.Rules = rules
	if err := t.saveConfiguration(workspace); err != nil {
		return nil, err
	}
	if update.MaxBytes != nil {
		if _, err := t.setMaxBytes(&pb.SetMaxBytes{Workspace: update.Workspace, MaxBytes: update.GetMaxBytes()}); err != nil {
			return nil, err
		}
	}
	return t.updateLabels(&pb.UpdateLabelsRequest{Workspace: update.Workspace, Labels: update.Labels})
}

// addRules adds the rules of a profile that the workspace lacks. The last matching exclude or merge rule decides, so its own stay last, in their order.
func addRules(rules, added *pb.PathRules) {
	listMissing := func(globs, addedGlobs []string) []string {
		return slices.DeleteFunc(slices.Clone(addedGlobs), func(glob string) bool { return slices.Contains(globs, glob) })
	}
	rules.GitCheckout = cmp.Or(added.GetGitCheckout(), rules.GitCheckout)
	rules.GitShared = append(rules.GitShared, listMissing(rules.GitShared, added.GetGitShared())...)
	rules.Regenerable = append(rules.Regenerable, listMissing(rules.Regenerable, added.GetRegenerable())...)
	rules.RegenerableIfIgnored = append(rules.RegenerableIfIgnored, listMissing(rules.RegenerableIfIgnored, added.GetRegenerableIfIgnored())...)
	rules.Exclude = append(listMissing(rules.Exclude, added.GetExclude()), rules.Exclude...)
	rules.Merge = append(slices.DeleteFunc(slices.Clone(added.GetMerge()), func(addedRule *pb.MergeRule) bool {
		return slices.ContainsFunc(rules.Merge, func(rule *pb.MergeRule) bool { return proto.Equal(rule, addedRule) })
	}), rules.Merge...)
}

// replaceRules gives rules the kinds of source that kinds selects.
func replaceRules(rules, source *pb.PathRules, kinds *pb.RuleKinds) {
	replaceIf(kinds.GetAtomic(), &rules.Atomic, source.GetAtomic())
	replaceIf(kinds.GetRegenerable(), &rules.Regenerable, source.GetRegenerable())
	replaceIf(kinds.GetExclude(), &rules.Exclude, source.GetExclude())
	replaceIf(kinds.GetMerge(), &rules.Merge, source.GetMerge())
	replaceIf(kinds.GetTrackReads(), &rules.TrackReads, source.GetTrackReads())
	replaceIf(kinds.GetGitCheckout(), &rules.GitCheckout, source.GetGitCheckout())
	replaceIf(kinds.GetGitShared(), &rules.GitShared, source.GetGitShared())
	replaceIf(kinds.GetRegenerableIfIgnored(), &rules.RegenerableIfIgnored, source.GetRegenerableIfIgnored())
}

func replaceIf[Value any](isReplaced bool, target *Value, value Value) {
	if isReplaced {
		*target = value
	}
}

// keepVersion4Rules returns the rules of a SetRules with the stored ones of the kinds that its sender may not know.
func keepVersion4Rules(rules, stored *pb.PathRules) *pb.PathRules {
	if stored == nil {
		return rules
	}
	rules = cmp.Or(rules, &pb.PathRules{})
	replaceRules(rules, stored, &pb.RuleKinds{TrackReads: true, GitCheckout: true, GitShared: true, RegenerableIfIgnored: true})
	return rules
}
