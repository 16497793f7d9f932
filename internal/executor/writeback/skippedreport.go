package writeback

import (
	"fmt"
	"iter"
	"slices"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// The repeat of a request without a mount may lack the first one's changes. So storage records what those leave out with the request key.

const reasonUnrecorded = "%d further paths, which only the first result of this request ID listed"

// reasonNoReport is for a first request before format version 5, or from an earlier release.
const reasonNoReport = "unknown, because storage has not recorded which paths the first result of this request ID listed"

// skippedEntryBytes bounds what one entry adds to the encoding of its strings, and the report's own fields.
const skippedEntryBytes = 16

// noSavedPaths is the argument of newSkippedReport for a new workspace.
func noSavedPaths(func(*pb.SavedPath) bool) {}

// newSkippedReport returns nil only without requestKey, so that an empty report differs from none. It has only the outermost regenerable paths.
func newSkippedReport(requestKey string, skipped []*pb.SkippedPath, savedPaths iter.Seq[*pb.SavedPath]) *pb.SkippedReport {
	if requestKey == "" {
		return nil
	}
	report, remainingBytes := &pb.SkippedReport{}, format.MaxSkippedReportBytes-4*skippedEntryBytes
	addPath := func(list **pb.SkippedList, path []byte, reason string) {
		if *list == nil {
			*list = &pb.SkippedList{}
		}
		if remainingBytes -= len(path) + len(reason) + skippedEntryBytes; remainingBytes >= 0 {
			(*list).Entries = append((*list).Entries, &pb.SkippedEntry{Path: path, Reason: reason})
		} else {
			(*list).UnlistedCount++
		}
	}
	for _, entry := range removeNestedExclusions(slices.Clone(skipped)) {
		addPath(&report.Skipped, entry.GetPath(), entry.GetReason())
	}
	isRegenerable := map[string]bool{}
	for saved := range savedPaths {
		path := saved.GetEntry().GetPath()
		switch parent, _ := manifest.SplitPath(string(path)); saved.GetRole() {
		case changeset.RoleOutput:
			addPath(&report.Outputs, path, reasonStaleOutput)
		case changeset.RoleRegenerable:
			if isRegenerable[string(path)] = true; !isRegenerable[parent] {
				addPath(&report.Regenerable, path, reasonStaleRegenerable)
			}
		}
	}
	return report
}

// newSkippedReport returns the report of an attempt with p. A mount's replay saves nothing, and lists nothing.
func (c *commit) newSkippedReport(p *proposal) *pb.SkippedReport {
	if !c.isTransient {
		return nil
	}
	return newSkippedReport(c.request.GetRequestKey(), slices.Concat(c.skipped, p.skipped), p.savedPaths)
}

// listRecordedSkipped returns what the first request with the key of result has left out. An entry for "." stands for what storage has not recorded.
func listRecordedSkipped(result *pb.Result) (skipped []*pb.SkippedPath) {
	report, unlistedCount := result.GetSkippedReport(), uint64(0)
	if report == nil {
		return []*pb.SkippedPath{{Path: []byte("."), Reason: reasonNoReport}}
	}
	addList := func(list *pb.SkippedList, applies bool) {
		if !applies {
			return
		}
		for _, entry := range list.GetEntries() {
			skipped = append(skipped, &pb.SkippedPath{Path: entry.GetPath(), Reason: entry.GetReason()})
		}
		unlistedCount += list.GetUnlistedCount()
	}
	addList(report.GetSkipped(), true)
	addList(report.GetRegenerable(), result.GetOmissions().GetOmitsRegenerable())
	addList(report.GetOutputs(), result.GetOmissions().GetBackdatesOutputs())
	if unlistedCount > 0 {
		skipped = append(skipped, &pb.SkippedPath{Path: []byte("."), Reason: fmt.Sprintf(reasonUnrecorded, unlistedCount)})
	}
	return skipped
}
