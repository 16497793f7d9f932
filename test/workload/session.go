package workload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/history"
)

const retryInterval = 50 * time.Millisecond

// Driver makes the calls of one client. It is not safe for concurrent use.
type Driver struct {
	History  *history.History
	Executor *Executor
	Random   *rand.Rand
	// NewPath returns an unused path.
	NewPath func() string
	// CallTimeouts holds the timeouts that each call chooses from.
	CallTimeouts []time.Duration
	// Peers are the executors to which sessions migrate, if any.
	Peers []*Executor
	// CreatesNamespaces puts each fork in a new namespace.
	CreatesNamespaces bool
}

// runCall records one request. ctx only detects a stall.
func (d *Driver) runCall(ctx context.Context, operation *history.Operation, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, chooseOne(d.Random, d.CallTimeouts...))
	defer cancel()
	return d.History.RunCall(operation, func() error { return request(ctx) })
}

// isRetryable also accepts an unknown outcome, after which these clients repeat the same request.
func isRetryable(err error) bool {
	return client.GetCode(err).IsRetryable() || errors.Is(err, client.ErrOutcomeUnknown)
}

func classifyError(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Succeeded
	case errors.Is(err, client.ErrConflict):
		return history.Refused
	case errors.Is(err, client.ErrOutcomeUnknown):
		return history.Unknown
	}
	return history.NotApplied
}

// resolveCall repeats a request whose outcome is unknown until it has a final one, or until isLost.
func (d *Driver) resolveCall(ctx context.Context, operation *history.Operation, isLost func() bool, request func(context.Context) error) error {
	err := d.runCall(ctx, operation, request)
	operation.Outcome = classifyError(err)
	for operation.Outcome == history.Unknown && !isLost() {
		if ctx.Err() != nil {
			d.History.AddViolation("stall: the outcome stays unknown in %v", operation)
			break
		}
		time.Sleep(retryInterval)
		// A retryable error now may mean only that the executor is unreachable.
		if err = d.runCall(ctx, operation, request); !isRetryable(err) && !isLost() {
			operation.Outcome = classifyError(err)
		}
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		operation.Conflicts = refusal.Conflicts
	}
	return err
}

// Session is a mount and its reference: a plain directory that receives the same edits.
// A method that returns false has ended the session's usefulness, and only Close may follow.
type Session struct {
	*Driver
	// Generation is the mount's base.
	Generation uint64

	workspace, path, reference string
	// firstPath names the session in the history, also after it has migrated. original is the mount that it left last, or nil.
	firstPath string
	original  *Session
	// usesDefaultMode is set for every second session of an executor that asks for a lazy mount.
	usesDefaultMode bool
	// isComplete says that the mount began complete, so that it does not depend on the device server. A rebase keeps that only with mustBeComplete.
	mustBeComplete, isComplete         bool
	damageCount, lossCount, spaceEpoch int64
	deviceServerEpoch, powerLossCount  int64
	edits                              []string
	journalTail                        string
	commitCount                        int
	isOverlay                          bool
	// unconfirmedSymptom is a failed or wrong read after damage to the cache. Close requires that the executor reports that damage.
	unconfirmedSymptom error
	// isSaved says that a commit has succeeded since the last edit.
	isSaved bool
}

func (s *Session) newOperation(kind history.Kind) *history.Operation {
	operation := &history.Operation{
		Kind: kind, Workspace: s.workspace, Executor: s.Executor.Name, MountPath: s.firstPath, Edits: s.edits, JournalTail: s.journalTail,
	}
	s.edits = nil
	if kind != history.Mount {
		listing := s.scanReference()
		operation.Content, operation.DirectoryIDs = history.NewSnapshot(listing), s.identifyDirectories(listing)
	}
	return operation
}

func (s *Session) scanReference() tree.Listing {
	listing, err := tree.Scan(s.reference)
	if err != nil {
		s.History.AddViolation("the test cannot read its reference directory: %w", err)
	}
	return listing
}

// OpenSession mounts workspace and reads all of it. It returns nil if the mount failed.
func (d *Driver) OpenSession(ctx context.Context, workspace string, options client.MountOptions) *Session {
	return d.openSession(ctx, workspace, workspace, 0, options)
}

// openSession mounts mounted, which is workspace itself or a fork of its generation forkedGeneration.
func (d *Driver) openSession(ctx context.Context, workspace, mounted string, forkedGeneration uint64, options client.MountOptions) *Session {
	s := &Session{Driver: d, workspace: workspace, path: d.NewPath(), reference: d.NewPath(), mustBeComplete: !options.Lazy}
	s.usesDefaultMode = options.Lazy && d.Executor.onDemandCount.Add(1)%2 == 0
	if s.firstPath = s.path; !s.mountWorkspace(ctx, mounted, forkedGeneration, s.applyMode(options)) {
		s.Close(ctx)
		return nil
	}
	return s
}

func (s *Session) applyMode(options client.MountOptions) client.MountOptions {
	options.Complete, options.Lazy = s.mustBeComplete, !s.mustBeComplete && !s.usesDefaultMode
	return options
}

func (s *Session) mountWorkspace(ctx context.Context, mounted string, forkedGeneration uint64, options client.MountOptions) bool {
	defer s.Executor.useFiles()()
	s.readFaultCounts()
	operation := s.newOperation(history.Mount)
	defer s.History.AddOperation(operation)
	err := s.runCall(ctx, operation, func(ctx context.Context) error {
		mount, err := s.Executor.Client.Mount(ctx, mounted, s.path, options)
		s.adoptMount(mount)
		if operation.Generation = mount.Generation; err == nil && !mount.Complete {
			s.Executor.IncompleteMountCount.Add(1)
		}
		return err
	})
	operation.Outcome = classifyError(err)
	if requested := max(forkedGeneration, options.Generation); requested != 0 {
		operation.Kind, operation.Generation = history.MountGeneration, requested
	}
	if err == nil {
		return s.observeSnapshot(operation)
	}
	isCollected := options.Generation != 0 && errors.Is(err, client.ErrNotFound)
	s.checkFailedMount(operation, isRetryable(err) || isCollected)
	return false
}

func (s *Session) adoptMount(mount client.Mount) {
	s.isComplete, s.isOverlay = s.mustBeComplete || mount.Complete, mount.Backend == "overlay"
}

func (s *Session) checkFailedMount(operation *history.Operation, isErrorAllowed bool) {
	entries, readErr := os.ReadDir(s.path)
	if operation.Outcome == history.NotApplied && (len(entries) > 0 || readErr != nil && !errors.Is(readErr, fs.ErrNotExist)) {
		s.History.AddViolation("P5: the failed mount left %d entries (%v) in %v", len(entries), readErr, operation)
	}
	if !isErrorAllowed {
		s.History.AddViolation("P5: the error is not retryable in %v", operation)
	}
}

// observeSnapshot makes the reference a copy of the mount, and records the content.
func (s *Session) observeSnapshot(operation *history.Operation) bool {
	s.Generation = operation.Generation
	var earlierLinks hardLinks
	if operation.Kind == history.Rebase {
		earlierLinks = s.listReferenceLinks()
	}
	if err := errors.Join(os.RemoveAll(s.reference), os.Mkdir(s.reference, 0o755), tree.Copy(s.path, s.reference)); err != nil {
		return s.reportFailure("first read", err)
	}
	mountLinks, err := listHardLinks(s.path)
	if err != nil {
		return s.reportFailure("first read", err)
	}
	s.adoptHardLinks(earlierLinks, mountLinks)
	listing := s.scanReference()
	operation.Observed, operation.ObservedDirectoryIDs, operation.IsObserved = history.NewSnapshot(listing), s.identifyDirectories(listing), true
	return true
}

func getErrno(err error) syscall.Errno {
	errno, _ := errors.AsType[syscall.Errno](err)
	if errno == syscall.ENOTEMPTY { // POSIX allows either for a rename onto a directory with children.
		return syscall.EEXIST
	}
	return errno
}

// ApplyEdit applies edit to the mount and to the reference, where it must have the same result.
// It also edits a damaged mount, whose commit must then fail or hold the reference's content.
func (s *Session) ApplyEdit(edit Edit) bool {
	defer s.Executor.useFiles()()
	if s.isLost() {
		return false
	}
	s.edits, s.isSaved = append(s.edits, edit.Description), false
	if !s.isOverlay { // An overlay's pool regains its space only some time after the disk does.
		s.spaceEpoch = s.Executor.spaceEpoch.Load()
	}
	expected, actual := edit.Apply(s.reference), edit.Apply(s.path)
	if getErrno(expected) != getErrno(actual) || (expected == nil) != (actual == nil) {
		return s.reportFileFailure("edit", fmt.Errorf("a plain directory gives %v, and the mount gives %w", fmt.Sprint(expected), actual))
	}
	return true
}

// ApplyRandomEdits applies count edits from ChooseEdit.
func (s *Session) ApplyRandomEdits(count int) bool {
	for range count {
		edit, err := ChooseEdit(s.Random, s.reference)
		if err != nil {
			return s.reportFailure("choice of an edit", err)
		}
		if !s.ApplyEdit(edit) {
			return false
		}
	}
	return true
}

// AppendToJournal appends a line that no other session writes.
func (s *Session) AppendToJournal() bool {
	line := fmt.Sprintf("%016x\n", s.Random.Uint64())
	s.journalTail += line
	return s.ApplyEdit(newEdit("append %q", func(root string) error {
		file, err := os.OpenFile(filepath.Join(root, history.JournalPath), os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteString(line)
		return errors.Join(err, file.Close())
	}, line))
}

// CheckContent checks that the mount still shows its base plus its own changes.
func (s *Session) CheckContent() bool {
	defer s.Executor.useFiles()()
	return s.compareWithReference()
}

func (s *Session) compareWithReference() bool {
	actual, err := tree.Scan(s.path)
	if err == nil {
		err = history.CompareSnapshots(history.NewSnapshot(s.scanReference()), history.NewSnapshot(actual))
	}
	return err == nil || s.reportFileFailure("P2: read", err)
}

// finishOperation records operation, and returns whether the session can go on.
func (s *Session) finishOperation(operation *history.Operation, err error) bool {
	s.History.AddOperation(operation)
	// The checker decides whether a precondition is invalid.
	isInvalidPrecondition := len(operation.RequireUnchanged) > 0 && errors.Is(err, client.ErrInvalidArgument)
	if err != nil && !isRetryable(err) && operation.Outcome != history.Refused && !isInvalidPrecondition {
		return s.reportFailure(operation.String(), err)
	}
	return operation.Outcome != history.Unknown && !s.isLost()
}

// CheckStatus records the mount's list of changes.
func (s *Session) CheckStatus(ctx context.Context) bool {
	operation := s.newOperation(history.Status)
	var status client.Status
	err := s.runCall(ctx, operation, func(ctx context.Context) (err error) {
		status, err = s.Executor.Client.GetStatus(ctx, s.path)
		operation.Generation, operation.Changes = status.Generation, status.Changes
		return err
	})
	if operation.Outcome = classifyError(err); s.isLost() || s.mayHaveDamagedBase() && reportsDamage(status, err) {
		operation.Outcome = history.NotApplied
	}
	return s.finishOperation(operation, err)
}

// Commit commits the mount and resolves the outcome. It sets the message and, for half of the commits, a request ID.
func (s *Session) Commit(ctx context.Context, options client.CommitOptions) (outcome history.Outcome, isUsable bool) {
	s.commitCount++
	operation := s.newOperation(history.Commit)
	operation.Token = fmt.Sprintf("%s-%d", filepath.Base(s.path), s.commitCount)
	operation.IsUnion, operation.RequireHead, operation.RequireUnchanged = options.Merge == client.MergeUnion, options.RequireHead, options.RequireUnchanged
	options.Message, options.RequestID = operation.Token, chooseOne(s.Random, "", operation.Token)
	var result client.CommitResult
	commit := func(ctx context.Context) (err error) {
		result, err = s.Executor.Client.Commit(ctx, s.path, options)
		return err
	}
	if s.isLost() {
		return history.NotApplied, false
	}
	err := s.resolveCall(ctx, operation, s.isLost, commit)
	if operation.Outcome == history.Succeeded {
		operation.Generation, s.journalTail, s.isSaved = result.Generation, "", true
		// A repeat must return the same generation, with or without a request ID. An unresolved one would give its preconditions to the next commit.
		isRepeated := s.Random.IntN(8) == 0 && !s.isLost() && s.resolveCall(ctx, &history.Operation{}, s.isLost, commit) == nil
		if isRepeated && result.Generation != operation.Generation && !s.isLost() {
			s.History.AddViolation("I5: a repeat returned %+v for %v", result, operation)
		}
	}
	if isUsable = s.finishOperation(operation, err); isUsable && operation.Outcome == history.Succeeded {
		s.checkOriginalCannotCommit(ctx)
	}
	return operation.Outcome, isUsable
}

// Rebase moves the mount to the head and reads all of it.
func (s *Session) Rebase(ctx context.Context, merge client.MergeMode) bool {
	release := s.Executor.useFiles()
	defer func() { release() }()
	if s.isLost() {
		return false
	}
	operation, damageCount := s.newOperation(history.Rebase), s.Executor.damageCount.Load()
	operation.IsUnion = merge == client.MergeUnion
	s.isComplete = s.mustBeComplete
	// A repeat would be a second rebase, so the mount's generation resolves an unknown outcome.
	err := s.resolveCall(ctx, operation, func() bool { return true }, func(ctx context.Context) error {
		result, err := s.Executor.Client.Rebase(ctx, s.path, client.RebaseOptions{Merge: merge})
		operation.Generation = result.Generation
		return err
	})
	if operation.Outcome == history.Unknown {
		release()
		status, statusErr := s.waitForStatus(ctx, operation)
		if release = s.Executor.useFiles(); statusErr != nil || s.isLost() {
			return s.finishOperation(operation, statusErr)
		} else if status.Generation == s.Generation {
			// The mount may have been rebased onto the same generation, which can separate hard links. So the session ends.
			s.compareWithReference()
			return s.finishOperation(operation, nil)
		}
		operation.Outcome, operation.Generation, err = history.Succeeded, status.Generation, nil
	}
	if err != nil {
		return s.finishOperation(operation, err)
	}
	s.damageCount = damageCount // The new base must be intact, also if the old one was not.
	isReadable := !s.mayHaveDamagedBase() && s.observeSnapshot(operation)
	return s.finishOperation(operation, nil) && isReadable
}

// ChoosePreconditions returns options that usually have no precondition.
func (s *Session) ChoosePreconditions() client.CommitOptions {
	switch s.Random.IntN(10) {
	case 0:
		return client.CommitOptions{RequireHead: true}
	case 1:
		return client.CommitOptions{RequireUnchanged: []string{chooseOne(s.Random, append(s.scanReference().ListPaths(), "a/b")...)}}
	}
	return client.CommitOptions{}
}

// CheckUnmount asks for an unmount that keeps unsaved changes, and records a definite answer. Only Close may follow.
func (s *Session) CheckUnmount(ctx context.Context) {
	operation := s.newOperation(history.Unmount)
	err := s.runCall(ctx, operation, func(ctx context.Context) error {
		return s.Executor.Client.Unmount(ctx, s.path, client.UnmountOptions{})
	})
	switch {
	case s.isLost() || isRetryable(err):
	case errors.Is(err, client.ErrUncommittedChanges) && s.mayHaveDamagedBase() && s.isDamageReported(ctx):
	case errors.Is(err, client.ErrUncommittedChanges):
		operation.Outcome = history.Refused
		s.History.AddOperation(operation)
		s.CheckContent()
	case err == nil:
		operation.Outcome = history.Succeeded
		s.History.AddOperation(operation)
	default:
		s.reportFailure("unmount", err)
	}
}

// Close discards the mount, if there is one, and waits for an unreachable executor.
func (s *Session) Close(ctx context.Context) {
	s.checkSavedAfterPowerLoss(ctx)
	s.checkSymptomIsReported(ctx)
	_ = os.RemoveAll(s.reference) // The cluster's clean-up reports what stays.
	s.removeOriginal(ctx)
	s.removeMount(ctx)
}

func (s *Session) removeMount(ctx context.Context) {
	if err := RemoveMount(ctx, s.Executor.Client, s.path); errors.Is(err, client.ErrInternal) {
		s.History.AddViolation("an internal error in the unmount of %q on %s: %w", s.path, s.Executor.Name, err)
	} else if err != nil {
		s.reportFailure("unmount", err)
	}
}

// RemoveMount discards the mount at path, if there is one. It retries until ctx ends.
func RemoveMount(ctx context.Context, executor *client.Client, path string) error {
	for {
		err := executor.Unmount(ctx, path, client.UnmountOptions{Discard: true})
		if err == nil || errors.Is(err, client.ErrNotFound) {
			_ = os.Remove(path) // The executor may have removed it.
			return nil
		}
		if !isRetryable(err) || ctx.Err() != nil {
			return err
		}
		time.Sleep(retryInterval)
	}
}
