package verify

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// chunkUse is the first file that needs a chunk.
type chunkUse struct {
	generation uint64
	path       string
}

func (u chunkUse) String() string { return fmt.Sprintf("generation %d, file %q", u.generation, u.path) }

type chunkUses map[chunk.Ref]chunkUse

// workspaceSnapshot is what one consistent state says about a workspace.
type workspaceSnapshot struct {
	manifestProblems, chunkProblems []string
	// packedChunks are the needed chunks that are not inline, so packs must have them.
	packedChunks chunkUses
	packs        []*pb.Pack
}

// readSnapshot checks every retained generation and its inline chunks. If subset is not nil, it ignores other chunks.
func readSnapshot(ctx context.Context, view *state.View, workspaceID id.Workspace, subset chunkUses) (*workspaceSnapshot, error) {
	snapshot := &workspaceSnapshot{packedChunks: chunkUses{}}
	global, err := view.GetGlobal()
	if err != nil {
		return nil, err
	}
	key := manifest.ParseDigestKey(global.GetDigestKey())
	tree := manifest.Tree{}.WithKey(key)
	var previous uint64
	err = view.VisitGenerations(workspaceID, func(info *pb.GenerationInfo) error {
		before := tree
		request := &pb.ReadManifestRequest{WorkspaceId: workspaceID.Bytes(), FromGeneration: previous, ToGeneration: info.GetGeneration()}
		err := view.ReadManifest(request, func(page *pb.ManifestPage) error {
			changes := make([]manifest.Entry, 0, len(page.GetEntries()))
			for _, message := range page.GetEntries() {
				if entry, err := manifest.FromProto(message); err != nil {
					snapshot.reportGeneration(info, err)
				} else {
					changes = append(changes, entry)
					snapshot.addChunks(info.GetGeneration(), entry, subset)
				}
			}
			tree = tree.Apply(changes)
			return ctx.Err()
		})
		if previous = info.GetGeneration(); err == nil {
			snapshot.reportGeneration(info, cmp.Or(tree.ValidateSince(before), compareTotals(tree, info), compareKeyedDigest(tree, key, info)))
		}
		return err
	})
	if err == nil {
		err = snapshot.checkInlineChunks(view, workspaceID)
	}
	if err == nil {
		snapshot.packs, err = view.ListWorkspacePacks(workspaceID)
	}
	return snapshot, err
}

func (s *workspaceSnapshot) addChunks(generation uint64, entry manifest.Entry, subset chunkUses) {
	for _, ref := range entry.AllChunks() {
		_, isListed := s.packedChunks[ref]
		if _, isInSubset := subset[ref]; !isListed && (subset == nil || isInSubset) {
			s.packedChunks[ref] = chunkUse{generation: generation, path: entry.Path}
		}
	}
}

func (s *workspaceSnapshot) reportGeneration(info *pb.GenerationInfo, err error) {
	if err != nil {
		s.manifestProblems = append(s.manifestProblems, fmt.Sprintf("generation %d: %v", info.GetGeneration(), err))
	}
}

func compareTotals(tree manifest.Tree, info *pb.GenerationInfo) error {
	digest := tree.PlainDigest()
	if bytes.Equal(digest[:], info.GetDigest()) && int64(tree.Len()) == info.GetEntryCount() && tree.TotalBytes() == info.GetTotalBytes() {
		return nil
	}
	return fmt.Errorf("the manifest has digest %s, %d entries and %d bytes, expected %x, %d and %d",
		digest, tree.Len(), tree.TotalBytes(), info.GetDigest(), info.GetEntryCount(), info.GetTotalBytes())
}

func compareKeyedDigest(tree manifest.Tree, key *manifest.DigestKey, info *pb.GenerationInfo) error {
	if len(info.GetKeyedDigest()) == 0 {
		return nil
	}
	if digest := tree.ComputeKeyedDigest(key); !bytes.Equal(digest[:], info.GetKeyedDigest()) {
		return fmt.Errorf("the manifest has keyed digest %s, expected %x", digest, info.GetKeyedDigest())
	}
	return nil
}

// checkInlineChunks verifies the inline chunks among packedChunks, and removes them from it.
func (s *workspaceSnapshot) checkInlineChunks(view *state.View, workspaceID id.Workspace) error {
	isInline, err := view.ListInlineHashes(workspaceID)
	if err != nil {
		return err
	}
	for ref, use := range s.packedChunks {
		if !isInline[ref.Hash] {
			continue
		}
		encoded, err := view.GetInlineChunk(workspaceID, ref.Hash)
		if err != nil {
			return err
		}
		delete(s.packedChunks, ref)
		_, data, err := chunk.DecodeVerified(ref.Hash[:], encoded)
		if err == nil && len(data) != ref.Size {
			err = fmt.Errorf("chunk %s has %d bytes, expected %d", ref.Hash, len(data), ref.Size)
		}
		if err != nil {
			s.chunkProblems = append(s.chunkProblems, fmt.Sprintf("%s: inline %v", use, err))
		}
	}
	return nil
}
