package history

import (
	"fmt"
	"path"
	"slices"
	"strconv"

	"github.com/quillfern/snapws/client"
)

// This file judges the refusals of transactions.

// checkRefusal requires that each conflict of t is on a path that t depends on, and names a generation that changed the path unseen by t.
func (t *Transaction) checkRefusal(applied []*Transaction) error {
	if len(t.Conflicts) == 0 {
		return fmt.Errorf("P3: false conflict: the refusal names no path in %v", t)
	}
	for _, conflict := range t.Conflicts {
		switch seenGeneration := t.getSeenGeneration(conflict.Path); {
		case seenGeneration == 0:
			return fmt.Errorf("P3: false conflict: %q was neither read nor written by %v", conflict.Path, t)
		case conflict.Generation <= seenGeneration:
			return fmt.Errorf("P3: false conflict: generation %d of %q was seen by %v", conflict.Generation, conflict.Path, t)
		case !hasCause(conflict, seenGeneration, applied):
			return fmt.Errorf("P3: false conflict: generation %d did not change %q, which refused %v", conflict.Generation, conflict.Path, t)
		}
	}
	return nil
}

// getSeenGeneration returns the generation after which a change of name may refuse t, or 0 if none may.
func (t *Transaction) getSeenGeneration(name string) uint64 {
	isRead := t.Listing != nil && (name == ItemDirectory || path.Dir(name) == ItemDirectory)
	for index := range t.Reads {
		isRead = isRead || name == joinIndex(RegisterDirectory, index)
	}
	switch {
	case !t.IsExact:
		return t.MountGeneration
	case isRead:
		return t.ReadGeneration
	case t.hasChanged(name) && !isDirectory(name):
		return t.BaseGeneration
	}
	return 0
}

// hasCause accepts any transaction with an unknown outcome as the creator of a generation that no client was told of.
// For a listing that a rebase made stale, the conflict names the head.
func hasCause(conflict client.Conflict, seenGeneration uint64, applied []*Transaction) bool {
	if isDirectory(conflict.Path) {
		return slices.ContainsFunc(applied, func(t *Transaction) bool {
			return t.hasChanged(conflict.Path) && (t.CommitGeneration == 0 || seenGeneration < t.CommitGeneration && t.CommitGeneration <= conflict.Generation)
		})
	}
	if index := slices.IndexFunc(applied, func(t *Transaction) bool { return t.CommitGeneration == conflict.Generation }); index >= 0 {
		return applied[index].hasChanged(conflict.Path)
	}
	return slices.ContainsFunc(applied, func(t *Transaction) bool { return t.CommitGeneration == 0 && t.hasChanged(conflict.Path) })
}

// hasChanged reports whether t writes the file name, or anything in the directory name.
func (t *Transaction) hasChanged(name string) bool {
	if t.HasWrites() && (name == "" || name == TokenDirectory || name == path.Join(TokenDirectory, t.Token)) {
		return true
	}
	for index := range t.Items {
		if name == ItemDirectory || name == joinIndex(ItemDirectory, index) {
			return true
		}
	}
	return slices.ContainsFunc(t.Writes, func(index int) bool { return name == RegisterDirectory || name == joinIndex(RegisterDirectory, index) })
}

func isDirectory(name string) bool {
	return slices.Contains([]string{"", RegisterDirectory, ItemDirectory, TokenDirectory}, name)
}

func joinIndex(directory string, index int) string { return path.Join(directory, strconv.Itoa(index)) }
