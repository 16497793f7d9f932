package state

import (
	"cmp"
	"iter"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// ReadPath sends at least one page. Its cost depends on the requested scope, and not on the size of the workspace.
func (v *View) ReadPath(request *pb.ReadPathRequest, send func(*pb.ReadPathResponse) error) (err error) {
	defer catchFailure(&err)
	workspace, err := v.findWorkspace(request.GetWorkspace())
	if err := cmp.Or(err, validatePathOrRoot(request.GetPath())); err != nil {
		return err
	}
	record, err := v.findGeneration(workspace, request.Generation)
	if err != nil {
		return err
	}
	rows, path, generation := v.openRows(workspace), string(request.Path), record.Info.Generation
	defer rows.close()
	page := &pb.ReadPathResponse{
		Index: v.getGlobal().Index, Workspace: describeWorkspace(workspace), Generation: record.Info, Entry: &pb.Entry{Kind: pb.EntryKind_ENTRY_KIND_DIRECTORY},
	}
	if path != "" {
		page.Entry = rows.findVersion(path, generation).getEntry(path)
	}
	if page.Entry.Kind == pb.EntryKind_ENTRY_KIND_ABSENT {
		for ancestor := range manifest.Ancestors(path) {
			if rows.findVersion(ancestor, generation).getKind() == manifest.Symlink {
				return apierror.New(apierror.NotFound, "%q is below the symbolic link %q, which is not followed", path, ancestor)
			}
		}
		return apierror.New(apierror.NotFound, "generation %d of workspace %q has no path %q", generation, workspace.Name, path)
	}
	if page.Entry.Kind != pb.EntryKind_ENTRY_KIND_DIRECTORY || request.Scope == pb.PathScope_PATH_SCOPE_ENTRY {
		return send(page)
	}
	budget, silentCount := pageBudget{}, 0
	sendPage := func() error {
		full := page
		page, budget, silentCount = &pb.ReadPathResponse{}, pageBudget{}, 0
		return send(full)
	}
	for path := range rows.scanDirectory(path, request.Scope == pb.PathScope_PATH_SCOPE_DESCENDANTS) {
		if silentCount++; silentCount > maxSilentPaths {
			if err := sendPage(); err != nil {
				return err
			}
		}
		version, _ := rows.advance(path, generation)
		if version.getKind() == manifest.Absent {
			continue
		}
		entry := version.getEntry(path)
		for entry.Chunks = nil; !budget.add(entry, maxManifestPageLength); {
			if err := sendPage(); err != nil {
				return err
			}
		}
		page.Descendants = append(page.Descendants, entry)
	}
	return send(page)
}

// scanDirectory is scanPaths for the descendants of directory. Unless isRecursive, it seeks past those of each subdirectory.
func (r *rowReader) scanDirectory(directory string, isRecursive bool) iter.Seq[string] {
	return func(yield func(string) bool) {
		prefix := manifest.GetPrefix(directory)
		for start, hasSkipped := prefix, true; hasSkipped; {
			hasSkipped = false
			for path := range r.scanPaths([]byte(start)) {
				relative, isBelow := strings.CutPrefix(path, prefix)
				if child, _, isNested := strings.Cut(relative, "/"); isBelow && isNested && !isRecursive {
					start, hasSkipped = prefix+child+"0", true // "0" follows "/".
					break
				} else if !isBelow || !yield(path) {
					return
				}
			}
		}
	}
}
