package workload

import (
	"context"
	"errors"
	"time"

	"github.com/quillfern/snapws/client"
)

// CutPower is LoseMounts for a fault that loses only what was not on disk, and so nothing that a mount has committed.
func (e *Executor) CutPower(killDeviceServer func() bool, fault func()) {
	e.LoseMounts(killDeviceServer, func() {
		e.powerLossCount.Add(1)
		fault()
	})
}

// hasLostOnlyPower reports whether the session's mount was lost, and by power losses alone.
func (s *Session) hasLostOnlyPower() bool {
	defer s.Executor.useFiles()()
	return s.isLost() && s.Executor.lossCount.Load()-s.lossCount == s.Executor.powerLossCount.Load()-s.powerLossCount
}

// checkSavedAfterPowerLoss requires that a mount whose edits were all committed has no changes, which its next commit would save.
func (s *Session) checkSavedAfterPowerLoss(ctx context.Context) {
	if !s.isSaved || !s.hasLostOnlyPower() {
		return
	}
	status, err := s.Executor.Client.GetStatus(ctx, s.path)
	for ; errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil; status, err = s.Executor.Client.GetStatus(ctx, s.path) {
		time.Sleep(retryInterval)
	}
	// While a problem is reported, the commit may be pending again.
	isOnlyFenced := status.Problem == string(client.ErrBaseDamaged) && !s.mayHaveDamagedBase()
	if err == nil && (status.Problem == "" || isOnlyFenced) && len(status.Changes) > 0 && s.hasLostOnlyPower() {
		s.History.AddViolation("P1: after a power loss, the next commit of mount %q on %s would undo its last one: %v", s.path, s.Executor.Name, status.Changes)
	}
}
