package runner

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/runguard"
	"github.com/quillfern/snapws/internal/executor/snapshot"
)

// helperName is argv[0] of this executable when it prepares a namespace. Its arguments are its helperDescriptors, and then the command's.
const helperName = "snapws-namespace-helper"

// helperDescriptors keep the numbers that they have in the parent, because any fixed number can be one that the caller passes to the command.
type helperDescriptors struct {
	// The helper reads its plan from one pipe, and writes a helperFailure to another, which it closes once the command has started.
	plan, failure int
	// guard is Spec.Guard, if the plan has hidden paths.
	guard int
}

const helperDescriptorsFormat = "%d,%d,%d"

// makeInheritable returns the descriptor of file, which the next child inherits, or -1 for nil.
func makeInheritable(file *os.File) int {
	if file == nil {
		return -1
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFD, 0) // It fails only for a closed descriptor.
	return int(file.Fd())
}

// A plan describes the namespace that the helper builds.
type plan struct {
	// Binds are attached in order. The target of the last is the working directory.
	Binds []bind
	// Hidden is nil if the command keeps its user's access.
	Hidden *HiddenPaths
	Owner  *client.Owner
}

type bind struct{ Source, Target string }

type helperFailure struct {
	Message string
	// HasNamespace means that the namespace was complete, and that the command is at fault.
	HasNamespace bool
}

// errNoNamespace marks a failure after which the command has not started, and no child is left.
var errNoNamespace = errors.New("cannot build the run's namespace, which takes CAP_SYS_ADMIN or unprivileged user namespaces")

// A namespaceReference keeps a mount namespace, and with it the snapshot's bind mount, after its last process has exited.
type namespaceReference struct{ file *os.File }

func (r *namespaceReference) close() { _ = r.file.Close() } // The file may be nil.

// startHelper starts command, whose Args are those of the run, through the helper. It sets namespace for Spec.BeforeDetach.
func startHelper(command *exec.Cmd, p plan, spec Spec, namespace *namespaceReference) (*os.Process, error) {
	RequestNamespace(command.SysProcAttr)
	if p.Hidden != nil && command.SysProcAttr.Cloneflags&unix.CLONE_NEWUSER == 0 {
		// A user namespace already denies the links in /proc of every process outside it.
		command.SysProcAttr.Cloneflags |= unix.CLONE_NEWPID
	}
	planReader, planWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer planWriter.Close()
	failureReader, failureWriter, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, planReader.Close())
	}
	defer failureReader.Close()
	descriptors := fmt.Sprintf(helperDescriptorsFormat, makeInheritable(planReader), makeInheritable(failureWriter), makeInheritable(spec.Guard))
	command.Path, command.Args = "/proc/self/exe", append([]string{helperName, descriptors}, command.Args...)
	if err := errors.Join(spec.Cgroup.Start(command), planReader.Close(), failureWriter.Close()); err != nil {
		return nil, fmt.Errorf("%w: %w", errNoNamespace, err)
	}
	if spec.BeforeDetach != nil { // The helper still waits for its plan. After a failure, the namespace ends with its processes.
		namespace.file, _ = os.Open(fmt.Sprintf("/proc/%d/ns/mnt", command.Process.Pid))
	}
	_ = gob.NewEncoder(planWriter).Encode(p) // It fails only if the helper was killed, which its exit code reports.
	var failure helperFailure
	if err := gob.NewDecoder(failureReader).Decode(&failure); errors.Is(err, io.EOF) {
		return command.Process, nil
	}
	_ = command.Wait() // The failure says more than the exit code.
	if failure.HasNamespace {
		return nil, apierror.New(apierror.CommandFailed, "start the command: %s", failure.Message)
	}
	return nil, fmt.Errorf("%w: %s", errNoNamespace, failure.Message)
}

// RunHelper returns at once, unless Run started this process as its namespace helper. Call it first in main.
func RunHelper() {
	if len(os.Args) < 3 || os.Args[0] != helperName {
		return
	}
	var descriptors helperDescriptors
	if _, err := fmt.Sscanf(os.Args[1], helperDescriptorsFormat, &descriptors.plan, &descriptors.failure, &descriptors.guard); err != nil {
		os.Exit(exitCodeNotStarted)
	}
	unix.CloseOnExec(descriptors.failure)
	unix.CloseOnExec(descriptors.guard)
	planFile, failureFile := os.NewFile(uintptr(descriptors.plan), "plan"), os.NewFile(uintptr(descriptors.failure), "failure")
	// Capabilities and the parent-death signal belong to the thread that calls exec.
	runtime.LockOSThread()
	var p plan
	err := errors.Join(gob.NewDecoder(planFile).Decode(&p), planFile.Close())
	if err == nil {
		err = buildNamespace(p)
	}
	hasNamespace := err == nil
	if hasNamespace {
		err = executeCommand(p, os.Args[2:], failureFile, descriptors.guard)
	}
	_ = gob.NewEncoder(failureFile).Encode(helperFailure{err.Error(), hasNamespace}) // The exit code also tells.
	os.Exit(exitCodeNotStarted)
}

// executeCommand returns only after a failure.
func executeCommand(p plan, argv []string, failureFile *os.File, guardDescriptor int) error {
	directory := p.Binds[len(p.Binds)-1].Target
	if err := errors.Join(os.Chdir(directory), os.Setenv("PWD", directory), unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0)); err != nil {
		return err
	}
	if p.Hidden != nil {
		return runAsGuard(p.Owner, argv, failureFile, guardDescriptor)
	}
	if owner := p.Owner; owner != nil {
		if err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(int(owner.GID)), syscall.Setuid(int(owner.UID))); err != nil {
			return fmt.Errorf("become user %d:%d: %w", owner.UID, owner.GID, err)
		}
	}
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	path, err := exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	return fmt.Errorf("execute %q: %w", path, syscall.Exec(path, argv, os.Environ()))
}

// runAsGuard starts the command, hides new paths from it, and exits with its code once it has no descendant. This process keeps its privilege for that.
// In a PID namespace it is also process 1, which the command cannot be: it would ignore most signals, and its exit would kill its descendants.
func runAsGuard(owner *client.Owner, argv []string, failureFile *os.File, guardDescriptor int) error {
	attributes, user := &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, snapshot.Credentials{}
	if owner != nil {
		attributes.Credential, user = &syscall.Credential{Uid: owner.UID, Gid: owner.GID}, snapshot.Credentials{UID: owner.UID, GID: owner.GID}
	}
	var path string
	err := snapshot.RunAs(user, func() (err error) { path, err = exec.LookPath(argv[0]); return err })
	// A change of credentials clears the parent-death signal.
	if err = cmp.Or(err, unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0), unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)); err != nil {
		return err
	}
	go func() {
		fmt.Fprintln(os.Stderr, "snapws: ending the run, because a new path cannot be hidden from it:", runguard.Serve(os.NewFile(uintptr(guardDescriptor), "guard")))
		signalDescendants(syscall.SIGKILL)
		os.Exit(exitCodeSignalBase + int(syscall.SIGKILL))
	}()
	// Run signals each descendant itself. Ignoring a signal, unlike catching it, would pass to the command.
	for _, caught := range []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT} {
		if !signal.Ignored(caught) {
			signal.Notify(make(chan os.Signal, 1), caught)
		}
	}
	commandID, err := syscall.ForkExec(path, argv, &syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}, Sys: attributes})
	if err != nil {
		return fmt.Errorf("execute %q: %w", path, err)
	}
	_ = failureFile.Close()
	for exitCode := 0; ; {
		var status unix.WaitStatus
		if pid, err := unix.Wait4(-1, &status, 0, nil); errors.Is(err, unix.ECHILD) {
			os.Exit(exitCode)
		} else if pid == commandID {
			exitCode, commandID = getExitCode(status), 0
		}
	}
}
