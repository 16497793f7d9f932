package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// The first rebase follows a write at writeNanos, and brings in only the journal. The second brings in "a", and follows no write.
func TestRebaseMayBeNewerThanTheUnrecordedTimeOfTheJournal(t *testing.T) {
	const writeNanos = int64(time.Hour)
	newTree := func(size, modifiedNanos, journalSize int64) tree.Listing {
		return tree.Listing{"a": {Path: "a", Size: size, ModifiedNanos: modifiedNanos}, JournalPath: {Path: JournalPath, Size: journalSize}}
	}
	for observedNanos, isValid := range map[int64]bool{writeNanos + 1000: true, 2 * writeNanos: false} {
		written, appended, changed := newTree(2, writeNanos, 0), newTree(2, writeNanos, 1), newTree(3, 1, 1)
		c := &checker{model: model{generations: []generation{{}, {content: NewSnapshot(newTree(1, 1, 0))}, {content: NewSnapshot(appended)}}}}
		mount := &mountState{generation: 1, saved: NewSnapshot(written)}
		first := &Operation{Kind: Rebase, Content: NewSnapshot(written), Observed: NewSnapshot(appended), IsObserved: true}
		_, maxHiddenNanos := c.adoptRebaseTimes(mount.buildProposal(first), appended, mount)
		mount = &mountState{generation: 2, saved: NewSnapshot(appended), maxHiddenNanos: maxHiddenNanos}
		second := &Operation{Kind: Rebase, Content: NewSnapshot(appended), Observed: NewSnapshot(newTree(3, observedNanos, 1)), IsObserved: true}
		c.adoptRebaseTimes(mount.buildProposal(second), changed, mount)
		require.Equal(t, observedNanos, changed["a"].ModifiedNanos)
		require.Equal(t, isValid, len(c.violations) == 0, c.violations)
	}
}
