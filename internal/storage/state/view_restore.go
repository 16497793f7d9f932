package state

import (
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// CheckRestoredRetention fails if the state is that of a backup, with no entry since, and a retention shorter than the backup's would free history at once.
func (v *View) CheckRestoredRetention(retention time.Duration, lastLogIndex uint64) (err error) {
	defer catchFailure(&err)
	global := v.getGlobal()
	if global.FenceIndex == 0 || max(global.Index, lastLogIndex) != global.FenceIndex || int64(retention) >= global.RetentionNs {
		return nil
	}
	isFreedEarly := func(clock int64) bool {
		return clock <= global.Clock-int64(retention) && clock > global.Clock-global.RetentionNs
	}
	for _, value := range v.scan(makeKey(tableWorkspace), nil) {
		workspace := decodeRecord[pb.WorkspaceRecord](value)
		isAffected := workspace.Status == statusDeleted && isFreedEarly(workspace.DeletedClock)
		for _, value := range v.scan(makeKey(tableGeneration, workspace.Id), nil) {
			record := decodeRecord[pb.GenerationRecord](value) // Its pins do not count, because a restore ends every mount.
			if isAffected = isAffected || isFreedEarly(v.getLatestSupersededClock(workspace, record)) && len(record.Info.Tags) == 0; isAffected {
				break
			}
		}
		if isAffected {
			return apierror.New(apierror.InvalidArgument, "--retention %s would free history of workspace %q, which the restored backup kept for %s; "+
				"start every storage node with that retention, and lower it afterwards if you want to", retention, workspace.Name, time.Duration(global.RetentionNs))
		}
	}
	return nil
}
