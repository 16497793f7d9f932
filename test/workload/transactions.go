package workload

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/history"
)

// GenerateTransactionTree fills root with the first generation of a workspace for PlayTransaction.
func GenerateTransactionTree(root string) (err error) {
	for _, name := range []string{history.RegisterDirectory, history.ItemDirectory, history.TokenDirectory} {
		err = errors.Join(err, os.Mkdir(filepath.Join(root, name), 0o755))
	}
	for index := range history.RegisterCount {
		err = errors.Join(err, os.WriteFile(getRegisterPath(root, index), nil, 0o644))
	}
	return err
}

func getRegisterPath(root string, index int) string {
	return filepath.Join(root, history.RegisterDirectory, strconv.Itoa(index))
}

func listNames(directory string) (names []string, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func listItems(root string) (hasItem [history.ItemCount]bool, _ error) {
	names, err := listNames(filepath.Join(root, history.ItemDirectory))
	for index := range hasItem {
		hasItem[index] = slices.Contains(names, strconv.Itoa(index))
	}
	return hasItem, err
}

// ReadTransactionTree returns the arguments of History.CheckTransactions from a mount at root.
func ReadTransactionTree(root string) (state history.TransactionState, tokens []string, err error) {
	tokens, tokensErr := listNames(filepath.Join(root, history.TokenDirectory))
	state.HasItem, err = listItems(root)
	for index := range state.Registers {
		data, readErr := os.ReadFile(getRegisterPath(root, index))
		state.Registers[index], err = string(data), errors.Join(err, readErr)
	}
	return state, tokens, errors.Join(err, tokensErr)
}

// A transaction has no reference directory, because copying the mount there would read every file.
type transaction struct {
	*Session
	record *history.Transaction
}

// PlayTransaction reads some files of a mount that tracks globs, may rebase it, and then commits or proposes writes to others.
func (d *Driver) PlayTransaction(ctx context.Context, workspace string, globs ...string) {
	s := &Session{Driver: d, workspace: workspace, path: d.NewPath(), mustBeComplete: true}
	t := transaction{s, &history.Transaction{Token: filepath.Base(s.path), Start: d.History.CountEvent(), Reads: map[int]string{}, Items: map[int]bool{}}}
	defer s.removeMount(ctx)
	defer s.checkSymptomIsReported(ctx)
	isMounted := t.runStep("mount", t.reportFailure, func() error {
		s.readFaultCounts()
		return s.runCall(ctx, &history.Operation{}, func(ctx context.Context) error {
			mount, err := s.Executor.Client.Mount(ctx, workspace, s.path, client.MountOptions{TrackReads: globs})
			s.adoptMount(mount)
			t.record.MountGeneration, t.record.BaseGeneration = mount.Generation, mount.Generation
			return err
		})
	})
	if !isMounted {
		time.Sleep(retryInterval)
		return
	}
	registers, listsItems := d.Random.Perm(history.RegisterCount)[:1+d.Random.IntN(3)], d.Random.IntN(3) == 0
	read := func() error { return t.readFiles(registers, listsItems) }
	if !t.runStep("read", t.reportFileFailure, read) {
		return
	}
	if d.sleepBriefly(); d.Random.IntN(4) == 0 {
		if !t.runStep("rebase", t.reportFailure, func() error { return t.rebase(ctx) }) || d.Random.IntN(2) == 0 && !t.runStep("read", t.reportFileFailure, read) {
			return
		}
	}
	if d.Random.IntN(6) == 0 || t.runStep("write", t.reportFileFailure, t.writeFiles) {
		t.finish(ctx)
	}
}

// runStep returns false if the transaction cannot go on. A read may be wrong after damage to the cache.
func (t transaction) runStep(name string, report func(action string, err error) bool, step func() error) bool {
	defer t.Executor.useFiles()()
	if len(t.record.Steps) > 0 && t.isLost() {
		return false
	}
	t.record.Steps = append(t.record.Steps, name)
	err := step()
	if err != nil && !isRetryable(err) {
		report(name+" of a transaction", err)
	}
	return err == nil && !t.mayHaveDamagedBase()
}

func (t transaction) rebase(ctx context.Context) error {
	return t.runCall(ctx, &history.Operation{}, func(ctx context.Context) error {
		result, err := t.Executor.Client.Rebase(ctx, t.path, client.RebaseOptions{})
		t.record.BaseGeneration = result.Generation
		return err
	})
}

func (t transaction) readFiles(registers []int, listsItems bool) error {
	t.record.ReadGeneration = t.record.BaseGeneration
	for _, index := range registers {
		data, err := os.ReadFile(getRegisterPath(t.path, index))
		if t.record.Reads[index] = string(data); err != nil {
			return err
		}
	}
	if !listsItems {
		return nil
	}
	hasItem, err := listItems(t.path)
	t.record.Listing = &hasItem
	return err
}

// writeFiles replaces registers by a rename, which opens none. So only the rules for changes protect those that it has not read.
func (t transaction) writeFiles() (err error) {
	token, temporaryPath := []byte(t.record.Token), filepath.Join(t.path, "temporary")
	if listing := t.record.Listing; listing != nil {
		index := t.Random.IntN(history.ItemCount)
		path := filepath.Join(t.path, history.ItemDirectory, strconv.Itoa(index))
		// After a rebase the listing can be outdated, and the commit must then be refused whatever this does.
		if t.record.Items[index] = !listing[index]; listing[index] {
			err = os.RemoveAll(path)
		} else {
			err = os.WriteFile(path, token, 0o644)
		}
	}
	for _, index := range t.Random.Perm(history.RegisterCount)[:1+t.Random.IntN(2)-len(t.record.Items)] {
		t.record.Writes = append(t.record.Writes, index)
		err = errors.Join(err, os.WriteFile(temporaryPath, token, 0o644), os.Rename(temporaryPath, getRegisterPath(t.path, index)))
	}
	return errors.Join(err, os.WriteFile(filepath.Join(t.path, history.TokenDirectory, t.record.Token), nil, 0o644))
}

// finish asks for the verdict on the transaction, in one of the three ways that give one.
func (t transaction) finish(ctx context.Context) {
	options := client.CommitOptions{Message: t.record.Token, RequestID: chooseOne(t.Random, "", t.record.Token)}
	name, request := "commit", func(ctx context.Context) error {
		result, err := t.Executor.Client.Commit(ctx, t.path, options)
		t.record.CommitGeneration = result.Generation
		return err
	}
	switch choice := t.Random.IntN(4); {
	case choice < 2 && !t.record.HasWrites():
		name, request = "check", func(ctx context.Context) error {
			_, err := t.Executor.Client.Check(ctx, t.path)
			return err
		}
	case choice == 0:
		var proposal client.CheckpointResult
		if !t.runStep("propose", t.reportFailure, func() error {
			return t.runCall(ctx, &history.Operation{}, func(ctx context.Context) (err error) {
				proposal, err = t.Executor.Client.Checkpoint(ctx, t.path, client.CheckpointOptions{Propose: true, TTL: time.Hour})
				return err
			})
		}) {
			return
		}
		options.RequestID = t.record.Token
		name, request = "merge", func(ctx context.Context) error {
			result, err := chooseOne(t.Random, t.Peers...).Client.Merge(ctx, t.workspace, client.MergeOptions{Checkpoint: proposal.ID, Commit: options})
			t.record.CommitGeneration = result.Generation
			return err
		}
	}
	if t.isLost() {
		return
	}
	operation := &history.Operation{}
	err := t.resolveCall(ctx, operation, t.isLost, request)
	t.record.Steps = append(t.record.Steps, strings.TrimSpace(name+" "+string(client.GetCode(err))))
	t.record.Outcome, t.record.End, t.record.Conflicts = operation.Outcome, t.History.CountEvent(), operation.Conflicts
	t.record.IsExact = operation.Outcome == history.Refused && t.isTrackingExact(ctx)
	if t.isLost() {
		t.record.Outcome, t.record.CommitGeneration = history.Unknown, 0
	}
	t.History.AddTransaction(t.record)
	if err != nil && !isRetryable(err) && operation.Outcome != history.Refused {
		t.reportFailure(t.record.String(), err)
	}
}

// isTrackingExact is false if the executor does not answer. A mount that counts every match as read never becomes exact again.
func (t transaction) isTrackingExact(ctx context.Context) (isExact bool) {
	_ = t.runCall(ctx, &history.Operation{}, func(ctx context.Context) error {
		mounts, err := t.Executor.Client.ListMounts(ctx)
		isExact = slices.ContainsFunc(mounts, func(mount client.Mount) bool { return mount.Path == t.path && mount.ReadTracking != "all" })
		return err
	})
	return isExact
}
