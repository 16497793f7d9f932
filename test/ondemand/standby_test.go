//go:build integration

package ondemand

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/device"
	"github.com/quillfern/snapws/test/testcluster"
)

func requireStandbySupport(t *testing.T) {
	testcluster.RequirePrivilege(t)
	supportsStandby, err := device.CheckSupport()
	require.NoError(t, err)
	if !supportsStandby {
		t.Skip("this kernel lacks FUSE_NOTIFY_RESEND")
	}
}

// waitForStandby returns once a standby has the server's state, or with zeros once the server has ended for lack of work.
func (f *fixture) waitForStandby() (serverID, standbyID int) {
	testcluster.WaitUntil(f, "the device server has a standby", func() bool {
		serverID, standbyID = f.executor.FindDeviceProcesses()
		if _, err := os.Lstat(f.executor.GetDeviceMarkerPath()); err != nil {
			return serverID == 0 && standbyID == 0
		}
		log, err := os.ReadFile(filepath.Join(f.executor.DataDirectory, "devices", "log"))
		require.NoError(f, err)
		return regexp.MustCompile(fmt.Sprintf(`started a standby.*\bpid\W+%d\b`, standbyID)).Match(log)
	})
	return serverID, standbyID
}

// A kill meets the server while it opens, serves and releases files, receives fills, closes mounts or greets an executor.
func TestReadsSurviveKillsOfAnyOneProcess(t *testing.T) {
	requireStandbySupport(t)
	t.Parallel()
	for name, injections := range map[string][]injection{"background": nil, "misses": onlyOnDemand} {
		t.Run(name, func(t *testing.T) {
			forEachAttachmentWithConfig(t, injections, newSmallConfig(), smallSpec, func(f *fixture) {
				random := rand.New(rand.NewPCG(*seed, 0))
				for count := 0; count < *killCount; {
					mount := f.mountNewWorkspace()
					readers := f.startReaders(mount)
					for isReading := true; isReading && count < *killCount; count++ {
						serverID, standbyID := f.waitForStandby()
						time.Sleep(time.Duration(random.Int64N(int64(20 * time.Millisecond))))
						switch random.IntN(5) {
						case 0:
							f.executor.KillProcess(standbyID)
						case 1:
							f.executor.Kill()
							f.executor.Start()
							fallthrough
						default:
							f.executor.KillProcess(serverID)
						}
						f.executor.WaitReady()
						isReading = slices.ContainsFunc(readers, (*process).isRunning)
					}
					f.requireIntact(mount, readers)
					f.discardMount(mount)
				}
				f.executor.Stop()
				testcluster.WaitUntil(f, "the device server has ended", func() bool { return f.executor.FindDeviceServer() == 0 })
			})
		})
	}
}

func TestStandbyAnswersTheReadsThatWereWaiting(t *testing.T) {
	requireStandbySupport(t)
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		for _, outage := range []struct{ begin, end func() }{
			{f.executor.Pause, f.executor.Resume}, {f.executor.Kill, f.executor.Restart}, {f.Storage[0].Pause, f.Storage[0].Resume},
		} {
			mount := f.mountNewWorkspace()
			outage.begin()
			readers := f.startReaders(mount)
			f.waitUntilBlocked(readers...)
			for range 2 {
				serverID, _ := f.waitForStandby()
				f.executor.KillProcess(serverID)
			}
			outage.end()
			f.requireIntact(mount, readers)
		}
	})
}

func TestPausedStandbyDelaysNoRead(t *testing.T) {
	requireStandbySupport(t)
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		mount := f.mountIncomplete()
		_, standbyID := f.waitForStandby()
		require.NotZero(f, standbyID)
		require.NoError(f, unix.Kill(standbyID, unix.SIGSTOP))
		f.requireIntact(mount, f.startReaders(mount))
	})
}
