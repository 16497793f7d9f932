package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/quillfern/snapws/client"
)

// A workspace of transactions has RegisterCount files that always exist, and one directory with up to ItemCount names.
const RegisterCount, ItemCount = 6, 3

// The directories of such a workspace.
const RegisterDirectory, ItemDirectory, TokenDirectory = "registers", "items", "tokens"

// TransactionState is the content of such a workspace. A register has the token of its last writer, and is empty at first.
type TransactionState struct {
	Registers [RegisterCount]string
	HasItem   [ItemCount]bool
}

// A Transaction is a run with tracked reads. If it writes, it also creates a file named Token, which shows at the end whether it was applied.
type Transaction struct {
	Token string
	// Start precedes its mount, and End follows its commit. Both are results of CountEvent.
	Start, End int64
	Outcome    Outcome
	Steps      []string
	// Reads has the last value that it read from each register, and Listing the last listing of the items.
	Reads   map[int]string
	Listing *[ItemCount]bool
	// Writes has the registers that it set to Token, and Items the names that it created or deleted.
	Writes []int
	Items  map[int]bool

	// These generations are the mount's first base, its base at the last read, its last base, and the result of an accepted commit.
	MountGeneration, ReadGeneration, BaseGeneration, CommitGeneration uint64
	// Conflicts are those of a refusal. IsExact says that the mount did not count every tracked path as read afterwards.
	Conflicts []client.Conflict
	IsExact   bool
}

func (t *Transaction) String() string {
	data, _ := json.Marshal(t) // Every field can be encoded.
	return string(data)
}

// HasWrites reports whether t creates the file of its token.
func (t *Transaction) HasWrites() bool { return len(t.Writes)+len(t.Items) > 0 }

// applyTo returns false if t has read something that state lacks.
func (t *Transaction) applyTo(state TransactionState) (bool, TransactionState) {
	isCurrent := t.Listing == nil || *t.Listing == state.HasItem
	for index, value := range t.Reads {
		isCurrent = isCurrent && state.Registers[index] == value
	}
	for _, index := range t.Writes {
		state.Registers[index] = t.Token
	}
	for index, exists := range t.Items {
		state.HasItem[index] = exists
	}
	return isCurrent, state
}

// AddTransaction records a transaction that has asked for a commit.
func (h *History) AddTransaction(transaction *Transaction) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.transactions = append(h.transactions, transaction)
}

// CountTransactions counts the transactions by their outcome.
func (h *History) CountTransactions() map[Outcome]int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	counts := map[Outcome]int{}
	for _, transaction := range h.transactions {
		counts[transaction.Outcome]++
	}
	return counts
}

// HasAcceptedWriter reports whether a transaction that began after startEvent has committed writes.
func (h *History) HasAcceptedWriter(startEvent int64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.transactions, func(t *Transaction) bool { return t.Start > startEvent && t.Outcome == Succeeded && t.HasWrites() })
}

// CheckTransactions requires a serial order of the accepted transactions that agrees with real time, their reads, and the final state.
// That order uses no generation that the system has reported. It also requires a cause for each refusal.
// appliedTokens are the files of tokens that the final generation has.
func (h *History) CheckTransactions(final TransactionState, appliedTokens []string) error {
	finalRead := &Transaction{Token: "the final read", Start: h.CountEvent(), Outcome: Succeeded, Reads: map[int]string{}, Listing: &final.HasItem}
	for index, value := range final.Registers {
		finalRead.Reads[index] = value
	}
	finalRead.End = h.CountEvent()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var violations []error
	var calls []porcupine.Operation
	var applied []*Transaction
	for _, t := range append(slices.Clip(h.transactions), finalRead) {
		isApplied := slices.Contains(appliedTokens, t.Token)
		if isApplied {
			applied = append(applied, t)
		}
		switch {
		case t.Outcome == Unknown && isApplied:
			calls = append(calls, porcupine.Operation{Input: t, Call: t.Start, Return: finalRead.Start - 1})
		case t.Outcome != Unknown && isApplied != (t.Outcome == Succeeded && t.HasWrites()):
			violations = append(violations, fmt.Errorf("P1: the final generation contradicts the outcome of %v", t))
		case t.Outcome == Succeeded:
			calls = append(calls, porcupine.Operation{Input: t, Call: t.Start, Return: t.End})
		}
	}
	if len(applied) != len(appliedTokens) {
		violations = append(violations, fmt.Errorf("%d transactions were applied, and only %d of those asked for a commit", len(appliedTokens), len(applied)))
	}
	for _, t := range h.transactions {
		if t.Outcome == Refused {
			violations = append(violations, t.checkRefusal(applied))
		}
	}
	return errors.Join(append(violations, checkSerialOrder(calls))...)
}

func checkSerialOrder(calls []porcupine.Operation) error {
	serial := porcupine.Model{
		Init: func() any { return TransactionState{} },
		Step: func(state, input, _ any) (bool, any) { return input.(*Transaction).applyTo(state.(TransactionState)) },
	}
	result, info := porcupine.CheckOperationsVerbose(serial, calls, linearizationTimeout)
	if result == porcupine.Ok {
		return nil
	}
	longest := slices.MaxFunc(append(info.PartialLinearizations()[0], nil), func(a, b []int) int { return len(a) - len(b) })
	first := porcupine.Operation{Return: math.MaxInt64}
	for index, call := range calls {
		if call.Return < first.Return && !slices.Contains(longest, index) {
			first = call
		}
	}
	return fmt.Errorf("the transactions are not serializable (%s): the longest order has %d of %d, and lacks %v", result, len(longest), len(calls), first.Input)
}
