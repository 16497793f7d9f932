package state

import (
	"cmp"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// The result of a request key stays for the retention. One that made a generation is bounded with that generation's record.
// The others, of refusals and of commits without changes, are summed in tableResultBytes for each prefix of their workspace's name.
// They may take what a quota has left, and MaxQuotaOvershoot more. They are no part of its usage, which nothing could then reduce. Since version 5.

// getChargedName returns the workspace name to which the keyed result of command is charged, or "".
func (t *transaction) getChargedName(command *pb.Command, result *pb.Result) string {
	if command.GetRequestKey() == "" || !t.isActive(format.StateVersion5) || result.Error == nil && !result.Omissions.GetIsComplete() {
		return ""
	} else if commit := command.GetCommit(); commit != nil {
		return t.getWorkspace(commit.WorkspaceId).GetName()
	}
	return cmp.Or(command.GetCreateWorkspace().GetName(), command.GetForkWorkspace().GetName())
}

func (s *store) getResultBytes(prefix []byte) int64 {
	return int64(decodeNumber(s.get(makeKey(tableResultBytes, prefix))))
}

func (t *transaction) addResultBytes(name string, byteCount int64) {
	for prefix := range listPrefixes(name) {
		if key, sum := makeKey(tableResultBytes, prefix), t.getResultBytes(prefix)+byteCount; sum == 0 {
			t.delete(key)
		} else {
			t.set(key, encodeNumber(uint64(sum)))
		}
	}
}

// chargeResult returns the value for the timer of a keyed result that takes byteCount bytes.
func (t *transaction) chargeResult(name string, byteCount int) (timerValue []byte) {
	if name == "" {
		return nil
	}
	t.addResultBytes(name, int64(byteCount))
	return append(encodeNumber(uint64(byteCount)), name...)
}

// pruneKeyedResult takes the timerValue of chargeResult.
func (t *transaction) pruneKeyedResult(key, timerValue []byte) {
	if len(timerValue) > 0 {
		t.addResultBytes(string(timerValue[8:]), -int64(decodeNumber(timerValue)))
	}
	t.delete(key)
}

// checkResultQuotas returns the refusal that replaces result, if that would be charged and a quota has no room. The refusal takes no key.
func (t *transaction) checkResultQuotas(command *pb.Command, result *pb.Result) error {
	name := t.getChargedName(command, result)
	if name == "" || !t.isFinalForKey(command, result) {
		return nil
	}
	for prefix := range listPrefixes(name) {
		quota := getRecord[pb.Quota](&t.store, makeKey(tableQuota, prefix))
		if quota.GetMaxStoredBytes() == 0 {
			continue
		}
		if t.describeQuota(prefix, quota); t.getResultBytes(prefix)-MaxQuotaOvershoot >= max(quota.MaxStoredBytes-quota.StoredBytes, 0) {
			return apierror.New(apierror.LimitExceeded, "the call changes nothing, and the result of its request ID would exceed the quota of %d stored bytes on %q; "+
				"omit the request ID, or raise the quota", quota.MaxStoredBytes, prefix)
		}
	}
	return nil
}
