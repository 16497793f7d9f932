// Package doctor checks whether a machine can run a node, and reach its cluster.
package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/executor/device"
	"github.com/quillfern/snapws/internal/executor/environment"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/overlay"
	"github.com/quillfern/snapws/internal/executor/snapshot/plaincopy"
	"github.com/quillfern/snapws/internal/runner"
)

const (
	connectTimeout       = 5 * time.Second
	minFreeBytes         = 1 << 30
	freeBytesWarningPart = 10
)

// Status is the verdict of one check.
type Status string

// A warning costs speed or a feature, or will become a failure.
const (
	Passed  Status = "ok"
	Warning Status = "warning"
	Failed  Status = "failed"
)

// Check is one finding.
type Check struct {
	Name   string `json:"name"`
	Status Status `json:"status"`
	Detail string `json:"detail"`
}

// Report holds all findings. OK means that none failed.
type Report struct {
	OK bool `json:"ok"`
	// Backend is the one that an executor would choose, for this user and data directory.
	Backend string  `json:"backend"`
	Checks  []Check `json:"checks"`
}

// Config names what to check. Only Socket is required.
type Config struct {
	DataDirectory    string
	Identity         identity.Source
	StorageAddresses []string
	Socket           string
}

// newCheck passes with detail if err is nil, and otherwise has severity.
func newCheck(name, detail string, severity Status, err error) Check {
	if err != nil {
		return Check{name, severity, err.Error()}
	}
	return Check{name, Passed, detail}
}

// Run runs all checks. It changes nothing but a temporary directory.
func Run(ctx context.Context, config Config) Report {
	directory := cmp.Or(config.DataDirectory, os.TempDir())
	report := Report{Backend: plaincopy.Name, Checks: []Check{checkKernel(), checkPrivilege(), checkPIDNamespace(config.Socket), checkOtherUsers()}}
	if probeDirectory, err := os.MkdirTemp(directory, "snapws-doctor-"); err != nil {
		report.Checks = append(report.Checks, Check{"disk", Failed, err.Error()})
	} else {
		backendCheck, traits := checkOverlay(probeDirectory)
		if backendCheck.Status == Passed {
			report.Backend = overlay.Name
		}
		report.Checks = append(report.Checks, backendCheck, checkFUSE(traits), checkNamespaces(), checkOpenFiles(probeDirectory), checkDisk(directory))
		_ = os.RemoveAll(probeDirectory) // What remains is empty and harmless.
	}
	if config.Identity != (identity.Source{}) {
		report.Checks = append(report.Checks, checkIdentity(ctx, config)...)
	}
	report.Checks = append(report.Checks, checkExecutorIdentity(ctx, config.Socket)...)
	report.Checks = append(report.Checks, checkExecutor(ctx, config.Socket))
	report.OK = !slices.ContainsFunc(report.Checks, func(check Check) bool { return check.Status == Failed })
	return report
}

func checkKernel() Check {
	var name unix.Utsname
	err := unix.Uname(&name)
	return newCheck("kernel", "Linux "+unix.ByteSliceToString(name.Release[:]), Failed, err)
}

func checkPrivilege() Check {
	if !runner.CanMount() {
		return Check{"privilege", Warning, fmt.Sprintf("user %d lacks CAP_SYS_ADMIN, which an executor needs for the overlay backend", os.Geteuid())}
	}
	if missing := environment.FindMissing(environment.AllCapabilities...); len(missing) > 0 {
		return Check{"privilege", Warning, fmt.Sprintf("user %d lacks %s, which an executor needs for some mounts", os.Geteuid(), strings.Join(missing, " and "))}
	}
	return Check{"privilege", Passed, fmt.Sprintf("user %d has CAP_SYS_ADMIN, and every other capability that an executor uses", os.Geteuid())}
}

// checkOverlay opens the backend as an executor does, which mounts a trial snapshot and a trial pool.
func checkOverlay(directory string) (Check, snapshot.Traits) {
	backend, err := overlay.Open(directory, overlay.Options{})
	if err != nil {
		return Check{"overlay", Warning, "each mount will be a full copy, without a size limit: " + err.Error()}, snapshot.Traits{CopiesFiles: true}
	}
	detail := "overlayfs over EROFS works, with a Btrfs pool"
	if backend.GetTraits().UsesLoopDevices {
		detail += ", through loop devices: this kernel or file system cannot safely read an image from a file"
	}
	return newCheck("overlay", detail, Warning, backend.Close()), backend.GetTraits()
}

// checkFUSE says which kind of mount a caller without options gets from a backend with traits.
func checkFUSE(traits snapshot.Traits) Check {
	if err := checkFUSETimeouts("/proc/sys/fs/fuse"); err != nil {
		return Check{"fuse", Warning, err.Error()}
	}
	switch supportsStandby, err := device.CheckSupport(); {
	case err != nil:
		return Check{"fuse", Warning, "without FUSE, every mount waits for all of its content: " + err.Error()}
	case !supportsStandby:
		return Check{"fuse", Passed, "mounts without --lazy are complete, because this kernel lacks FUSE_NOTIFY_RESEND (Linux 6.9)"}
	case !traits.SwitchesVirtualFiles:
		return Check{"fuse", Passed, "mounts without --lazy are complete, because the overlay backend or loop devices are not available"}
	}
	return Check{"fuse", Passed, "mounts are on demand, unless the executor has --complete-mounts or --external-device-server"}
}

func checkNamespaces() Check {
	probe := exec.Command("/proc/self/exe", "version")
	probe.SysProcAttr = &syscall.SysProcAttr{}
	runner.RequestNamespace(probe.SysProcAttr)
	if err := probe.Run(); err != nil {
		return Check{"namespaces", Warning, "run needs CAP_SYS_ADMIN, unprivileged user namespaces or --no-isolation: " + err.Error()}
	}
	return Check{"namespaces", Passed, "mount namespaces are available, for run"}
}

func checkDisk(directory string) Check {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(directory, &filesystem); err != nil {
		return Check{"disk", Failed, err.Error()}
	}
	freeBytes, totalBytes := filesystem.Bavail*uint64(filesystem.Bsize), filesystem.Blocks*uint64(filesystem.Bsize)
	check := Check{"disk", Passed, fmt.Sprintf("%q has %s free of %s", directory, humanize.Bytes(freeBytes), humanize.Bytes(totalBytes))}
	switch {
	case freeBytes < minFreeBytes:
		check.Status = Failed
	case filesystem.Type == unix.TMPFS_MAGIC:
		check.Status, check.Detail = Warning, check.Detail+", in memory: a reboot loses it"
	case freeBytes < totalBytes/freeBytesWarningPart:
		check.Status = Warning
	}
	return check
}

func checkExecutor(ctx context.Context, socket string) Check {
	if _, err := os.Stat(socket); errors.Is(err, os.ErrNotExist) {
		return Check{"executor", Warning, fmt.Sprintf("no executor runs at %q", socket)}
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	executor := client.New(socket)
	defer executor.Close()
	status, err := executor.GetClusterStatus(ctx)
	readyCount := len(slices.DeleteFunc(slices.Clone(status.Nodes), func(node client.Node) bool { return node.State != client.StateReady }))
	check := newCheck("executor",
		fmt.Sprintf("%q sees %d of %d storage nodes ready, with leader %s", socket, readyCount, len(status.Nodes), cmp.Or(status.Leader, "none")), Failed, err)
	if status.Problem != "" {
		check = newCheck("executor", "", Failed, errors.New(status.Problem))
	} else if err == nil && status.Leader == "" {
		check.Status = Failed
	} else if err == nil && readyCount < len(status.Nodes) {
		check.Status = Warning
	}
	return check
}
