package pathrules

import (
	"path"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// MergeMode says how a path that both sides changed is merged.
type MergeMode string

// The modes of a merge rule.
const (
	MergeNone          MergeMode = "none"
	MergeText          MergeMode = "text"
	MergeUnion         MergeMode = "union"
	MergeJSON          MergeMode = "json"
	MergeUnorderedJSON MergeMode = "json-unordered"
)

// unionExtensions are the extensions of the files of independent lines, to which the flag --merge union applies.
var unionExtensions = []string{"", ".md", ".txt", ".log", ".jsonl", ".ndjson", ".csv", ".tsv"}

type mergeRule struct {
	globs []glob
	mode  MergeMode
}

func compileMergeRules(messages []*pb.MergeRule) (rules []mergeRule, err error) {
	if len(messages) > maxGlobCount {
		return nil, apierror.New(apierror.LimitExceeded, "there are %d merge rules, and the limit is %d", len(messages), maxGlobCount)
	}
	for _, message := range messages {
		mode := MergeMode(message.GetMode())
		if !slices.Contains([]MergeMode{MergeText, MergeUnion, MergeJSON, MergeUnorderedJSON, MergeNone}, mode) {
			return nil, apierror.New(apierror.InvalidArgument, "the merge mode of glob %.100q is %.100q, expected text, union, json, json-unordered or none",
				message.GetGlob(), mode)
		}
		compiled, err := compileGlob(message.GetGlob())
		if err != nil {
			return nil, err
		}
		rules = append(rules, mergeRule{[]glob{compiled}, mode})
	}
	return rules, nil
}

// GetMergeMode returns the mode of the last rule that matches target, or else what the request's flag means for it.
func (r *Rules) GetMergeMode(target string, flag pb.MergeMode) MergeMode {
	for _, rule := range slices.Backward(r.merge) {
		if _, matched := findMatch(rule.globs, target); matched != nil {
			return rule.mode
		}
	}
	// The leading dot of a name such as .gitignore starts no extension.
	extension := strings.ToLower(path.Ext(strings.TrimLeft(path.Base(target), ".")))
	switch {
	case flag == pb.MergeMode_MERGE_MODE_NONE:
		return MergeNone
	case flag == pb.MergeMode_MERGE_MODE_UNION && slices.Contains(unionExtensions, extension):
		return MergeUnion
	}
	return MergeText
}
