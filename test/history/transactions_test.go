package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

func TestTransactionCheckerFindsPlantedAnomalies(t *testing.T) {
	type reads = map[int]string
	noItems, conflicts := &[ItemCount]bool{}, []client.Conflict{{Path: "registers/0", Generation: 2}}
	// The first transaction has read register 1 and the items, and written register 0 and item 0. The second overlaps it, unless it is late.
	for name, test := range map[string]struct {
		second            Transaction
		isLate, isApplied bool
		expected          string
	}{
		"serial":                {second: Transaction{Outcome: Succeeded, Reads: reads{0: "first"}, Writes: []int{1}}, isApplied: true},
		"in the other order":    {second: Transaction{Outcome: Succeeded, Reads: reads{0: ""}, Writes: []int{2}}, isApplied: true},
		"refused write skew":    {second: Transaction{Outcome: Refused, Reads: reads{0: ""}, Writes: []int{1}, MountGeneration: 1, Conflicts: conflicts}},
		"write skew":            {Transaction{Outcome: Succeeded, Reads: reads{0: ""}, Writes: []int{1}}, false, true, "not serializable"},
		"unreported write skew": {Transaction{Outcome: Unknown, Reads: reads{0: ""}, Writes: []int{1}}, false, true, "not serializable"},
		"phantom":               {Transaction{Outcome: Succeeded, Listing: noItems, Items: map[int]bool{1: true}}, false, true, "not serializable"},
		"fractured read":        {Transaction{Outcome: Succeeded, Reads: reads{0: "first"}, Listing: noItems}, false, false, "not serializable"},
		"stale read":            {Transaction{Outcome: Succeeded, Reads: reads{0: ""}}, true, false, "not serializable"},
		"lost commit":           {Transaction{Outcome: Succeeded, Writes: []int{2}}, false, false, "contradicts"},
		"applied refusal":       {Transaction{Outcome: Refused, Writes: []int{2}}, false, true, "contradicts"},
	} {
		h := New()
		first := &Transaction{Token: "first", Outcome: Succeeded, Reads: reads{1: ""}, Listing: noItems, Writes: []int{0}, Items: map[int]bool{0: true}}
		second := &test.second
		first.Start, second.Start, first.End = h.CountEvent(), h.CountEvent(), h.CountEvent()
		if test.isLate {
			second.Start = h.CountEvent()
		}
		second.Token, second.End = "second", h.CountEvent()
		h.AddTransaction(first)
		h.AddTransaction(second)
		_, final := first.applyTo(TransactionState{})
		appliedTokens := []string{"first"}
		if test.isApplied {
			_, final = second.applyTo(final)
			appliedTokens = append(appliedTokens, "second")
		}
		if err := h.CheckTransactions(final, appliedTokens); test.expected == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expected, name)
		}
	}
}
