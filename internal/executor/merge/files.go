package merge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/merge/textmerge"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

func (m *Merger) mergeFile(ctx context.Context, c changeset.Change, upstream manifest.Entry) error {
	path, result := c.After.Path, c.After
	ancestor, isCommonMove := m.findCommonMove(c, upstream)
	if !isCommonMove {
		ancestor = c.Before
	}
	wasFile := ancestor.Kind == manifest.File
	if wasFile && c.After.Mode == ancestor.Mode {
		result.Mode = upstream.Mode
	} else if upstream.Mode != c.After.Mode && (!wasFile || upstream.Mode != ancestor.Mode) {
		m.Unresolved[path] = fmt.Sprintf("the mode is %04o here and %04o upstream", c.After.Mode, upstream.Mode)
		return nil
	}
	if isCommonMove {
		m.Entries[path] = result
		return nil
	}
	if max(c.Before.Size, c.After.Size, upstream.Size) > MaxFileBytes {
		m.Unresolved[path] = fmt.Sprintf("only files of up to %d bytes are merged", MaxFileBytes)
		return nil
	}
	sides, err := m.ReadSides(ctx, c)
	if apierror.HasCode(err, apierror.NotFound) {
		m.Unresolved[path] = "the common ancestor was collected after the lease expired"
		return nil
	} else if err != nil {
		return err
	}
	if err := m.reserveMemory(upstream.Size + c.After.Size); err != nil {
		return err
	}
	m.mergedBytes += upstream.Size + c.After.Size
	content, err := m.readTheirs(ctx, upstream)
	switch {
	case err != nil:
		return err
	case wasFile && slices.Equal(ancestor.Chunks, c.After.Chunks): // Only the mode changed here.
	case wasFile && slices.Equal(ancestor.Chunks, upstream.Chunks):
		content = sides.Ours
	default:
		release, err := m.acquireWorkMemory(ctx, path, sides, content)
		if err == nil {
			content, err = m.mergeWithoutDuplicates(path, sides, content)
			release()
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil {
			m.Unresolved[path] = err.Error()
			return nil //nolint:nilerr // The error is the reason for a conflict.
		}
		m.mergedPath = path
	}
	result.Size, result.Chunks = int64(len(content)), chunk.Split(content)
	if !slices.Equal(result.Chunks, c.After.Chunks) {
		result.ModifiedNanos = time.Now().UnixNano() // Build tools must see content that neither side had as new.
	}
	m.Entries[path], m.Merged[path] = result, content
	return nil
}

// explainMergeNone returns the reason for the conflict of a path whose merge mode is none.
func (m *Merger) explainMergeNone(path string) string {
	if m.Rules.GetMergeMode(path, pb.MergeMode_MERGE_MODE_TEXT) == pathrules.MergeNone {
		return "the workspace's merge rule for it is none"
	}
	return ""
}

// mergeWithoutDuplicates is mergeContent, but refuses a change that another mount may have committed already.
func (m *Merger) mergeWithoutDuplicates(path string, sides Sides, theirContent []byte) ([]byte, error) {
	if m.NoMergeReason != "" {
		return nil, errors.New(m.NoMergeReason)
	}
	content, err := m.mergeContent(path, sides, theirContent)
	if err == nil && m.isReplayed[path] && !bytes.Equal(content, theirContent) {
		return nil, errors.New("it has a change of a replayed commit, which a merge would repeat")
	}
	return content, err
}

// mergeContent merges a file that both sides edited. Its error is the reason for a conflict.
func (m *Merger) mergeContent(path string, sides Sides, theirContent []byte) ([]byte, error) {
	mode := m.Rules.GetMergeMode(path, m.mode)
	if mode == pathrules.MergeText && min(len(sides.Ours), len(theirContent)) == 0 && !m.Saved.Get(path).Exists() {
		return nil, errors.New("both sides created it") // An empty file has no line that could conflict.
	}
	if mode == pathrules.MergeJSON {
		return textmerge.MergeJSON(sides.Ancestor, sides.Ours, theirContent)
	}
	if mode == pathrules.MergeUnorderedJSON {
		return textmerge.MergeUnorderedJSON(sides.Ancestor, sides.Ours, theirContent)
	}
	return textmerge.Merge(path, sides.Ancestor, sides.Ours, theirContent, mode == pathrules.MergeUnion)
}
