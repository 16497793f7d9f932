package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

func TestRefusalOfATransactionNeedsACause(t *testing.T) {
	// Generation 2 has written register 0. Generation 3, whose client has no result, has created item 0.
	applied := []*Transaction{{Token: "known", Writes: []int{0}, CommitGeneration: 2}, {Token: "unknown", Items: map[int]bool{0: true}}}
	readsFirst, readsSecond := map[int]string{0: ""}, map[int]string{1: ""}
	for name, test := range map[string]struct {
		refused    Transaction
		path       string
		generation uint64
		expected   string
	}{
		"stale read":           {Transaction{IsExact: true, Reads: readsFirst, ReadGeneration: 1, BaseGeneration: 2}, "registers/0", 2, ""},
		"stale listing":        {Transaction{IsExact: true, Listing: &[ItemCount]bool{}, ReadGeneration: 1}, "items/0", 3, ""},
		"rebased listing":      {Transaction{IsExact: true, Listing: &[ItemCount]bool{}, ReadGeneration: 1}, "items", 3, ""},
		"concurrent write":     {Transaction{IsExact: true, Writes: []int{0}, BaseGeneration: 1}, "registers/0", 2, ""},
		"every path is read":   {Transaction{MountGeneration: 1, BaseGeneration: 3}, "tokens/known", 2, ""},
		"the root is read":     {Transaction{MountGeneration: 1}, "", 2, ""},
		"unread root":          {Transaction{IsExact: true, Writes: []int{1}, BaseGeneration: 1}, "", 2, "neither read nor written"},
		"unread register":      {Transaction{IsExact: true, Reads: readsSecond, ReadGeneration: 1}, "registers/0", 2, "neither read nor written"},
		"unlisted directory":   {Transaction{IsExact: true, Writes: []int{1}, BaseGeneration: 1}, "tokens", 2, "neither read nor written"},
		"read after a rebase":  {Transaction{IsExact: true, Reads: readsFirst, MountGeneration: 1, ReadGeneration: 2}, "registers/0", 2, "was seen"},
		"write after a rebase": {Transaction{IsExact: true, Writes: []int{0}, MountGeneration: 1, BaseGeneration: 2}, "registers/0", 2, "was seen"},
		"unchanged register":   {Transaction{IsExact: true, Reads: readsSecond, ReadGeneration: 1}, "registers/1", 2, "did not change"},
		"wrong generation":     {Transaction{IsExact: true, Reads: readsFirst, ReadGeneration: 1}, "registers/0", 3, "did not change"},
	} {
		test.refused.Conflicts = []client.Conflict{{Path: test.path, Generation: test.generation}}
		if err := test.refused.checkRefusal(applied); test.expected == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expected, name)
		}
	}
	h := New()
	h.AddTransaction(&Transaction{Token: "refused", Outcome: Refused})
	require.ErrorContains(t, h.CheckTransactions(TransactionState{}, nil), "names no path")
}
