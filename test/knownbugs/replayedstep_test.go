package knownbugs

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// appendStep appends a line to the file "ledger", and commits that path with the request ID "step-1".
func (f *fixture) appendStep(directory string) {
	f.t.Helper()
	f.writeFile(directory, "ledger", f.readFile(directory, "ledger")+"charge\n")
	_, err := f.client.Commit(f.t.Context(), directory, client.CommitOptions{Paths: []string{"ledger"}, RequestID: "step-1"})
	require.NoError(f.t, err)
}

// checkStepIsSavedOnce accepts a refusal of the run.
func (f *fixture) checkStepIsSavedOnce(runErr error) error {
	f.t.Helper()
	if runErr != nil && !errors.Is(runErr, client.ErrAlreadyExists) {
		return runErr
	} else if ledger := f.readHeadFile("ws", "ledger"); ledger != "charge\n" {
		return fmt.Errorf("the ledger is %q", ledger)
	}
	return nil
}

func TestKeyedRunSavesAReplayedStepOnce(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"ledger": ""})
	f.appendStep(f.mountWorkspace("ws"))
	options := client.RunOptions{ScratchDirectory: f.NewDirectory(), Commit: client.CommitOptions{RequestID: "job"}}
	_, err := f.client.Run(t.Context(), "ws", options, func(_ context.Context, mount client.Mount) error {
		f.appendStep(mount.Path)
		return nil
	})
	require.NoError(t, f.checkStepIsSavedOnce(err))
}

func TestResumedRunSavesItsLastStepOnce(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"ledger": ""})
	directory := f.mountWorkspace("ws")
	f.appendStep(directory)
	checkpoint, err := f.client.Checkpoint(t.Context(), directory, client.CheckpointOptions{})
	require.NoError(t, err)
	options := client.RunOptions{ScratchDirectory: f.NewDirectory(), Mount: client.MountOptions{Checkpoint: checkpoint.ID}}
	_, err = f.client.Run(t.Context(), "ws", options, func(_ context.Context, mount client.Mount) error {
		f.appendStep(mount.Path)
		return nil
	})
	require.NoError(t, f.checkStepIsSavedOnce(err))
}

func TestNextKeyedStepSavesAReplayedStepAgain(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"ledger": ""})
	f.appendStep(f.mountWorkspace("ws"))
	directory := f.mountWorkspace("ws")
	f.appendStep(directory)
	expectedfailure.Run(t, "replayed-step-is-saved-twice", `^the ledger is "charge\\ncharge\\n"$`, func() error {
		_, err := f.client.Commit(t.Context(), directory, client.CommitOptions{RequestID: "step-2"})
		return f.checkStepIsSavedOnce(err)
	})
}
