package runner

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/runroot"
)

// Every run sees these same paths, because virtual environments, Git worktrees and build caches store absolute ones.
const (
	// DefaultAt is where a command sees its snapshot.
	DefaultAt         = runroot.DefaultAt
	homeAt            = "/run/snapws-run/home"
	socketDirectoryAt = "/run/snapws-run/socket"
)

// start starts the command. temporaryHome is its HOME, unless it is empty.
func start(spec Spec, temporaryHome string, thread *namespaceThread, namespace *namespaceReference) (*os.Process, error) {
	// Starting the command would blame its program for a missing directory.
	if _, err := os.Stat(spec.Directory); err != nil {
		return nil, apierror.New(apierror.InvalidArgument,
			"the mount is not visible here; set TMPDIR to a directory that this process shares with the executor: %w", err)
	}
	if spec.UsesNamespace || spec.At != "" {
		process, err := startInNamespace(spec, temporaryHome, thread, namespace)
		switch {
		case !errors.Is(err, errNoNamespace):
			return process, err
		case spec.At != "":
			return nil, apierror.New(apierror.PermissionDenied, "show the snapshot at %q: %w", spec.At, err)
		case spec.Hidden != nil:
			return nil, apierror.New(apierror.PermissionDenied, "%w; with --no-isolation the command runs anyway, and can reach every workspace", err)
		}
	}
	command := newCommand(spec, spec.Directory, spec.Socket, temporaryHome)
	var err error
	if command.Path = spec.Argv[0]; !strings.Contains(command.Path, "/") {
		command.Path, err = exec.LookPath(command.Path)
	}
	if spec.Owner != nil {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: spec.Owner.UID, Gid: spec.Owner.GID}
	}
	if err == nil {
		err = spec.Cgroup.Start(command)
	}
	if err != nil {
		return nil, apierror.New(apierror.CommandFailed, "start the command: %w", err)
	}
	return command.Process, nil
}

func startInNamespace(spec Spec, temporaryHome string, thread *namespaceThread, namespace *namespaceReference) (*os.Process, error) {
	p, socket := plan{Hidden: spec.Hidden, Owner: spec.Owner}, ""
	if spec.Socket != "" {
		p.Binds, socket = append(p.Binds, bind{filepath.Dir(spec.Socket), socketDirectoryAt}), filepath.Join(socketDirectoryAt, filepath.Base(spec.Socket))
	}
	if temporaryHome != "" {
		p.Binds, temporaryHome = append(p.Binds, bind{temporaryHome, homeAt}), homeAt
	}
	p.Binds = append(p.Binds, bind{spec.Directory, cmp.Or(spec.At, DefaultAt)})
	if canStartInThread(p) {
		return thread.start(newCommand(spec, "/", socket, temporaryHome), p, spec.Cgroup)
	}
	return startHelper(newCommand(spec, "/", socket, temporaryHome), p, spec, namespace)
}

// newCommand returns the command without its Path. socket and home are paths as the command sees them, or empty.
func newCommand(spec Spec, directory, socket, home string) *exec.Cmd {
	command := &exec.Cmd{
		Args: spec.Argv, Dir: directory, Stdin: os.Stdin, Stdout: spec.Stdout, Stderr: os.Stderr,
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	}
	environment := append(command.Environ(), listGitVariables(os.Getenv)...)
	if spec.Owner != nil {
		// These name the caller's directories.
		environment = slices.DeleteFunc(environment, func(variable string) bool {
			name, _, _ := strings.Cut(variable, "=")
			return name == "XDG_RUNTIME_DIR" || strings.HasPrefix(name, "XDG_") && strings.HasSuffix(name, "_HOME")
		})
		account := findAccount(spec.Owner.UID)
		environment = append(environment, "USER="+account.Username, "LOGNAME="+account.Username, "HOME="+account.HomeDir)
	}
	// The caller's token would give the run its whole prefix, and an endpoint would take the place of the mount socket.
	environment = slices.DeleteFunc(environment, func(variable string) bool {
		return strings.HasPrefix(variable, "SNAPWS_TOKEN=") || strings.HasPrefix(variable, "SNAPWS_ENDPOINT=")
	})
	if home != "" {
		environment = append(environment, "HOME="+home)
	}
	if socket != "" {
		environment = append(environment, "SNAPWS_SOCKET="+socket)
	}
	command.Env = append(environment, spec.Environment...)
	return command
}

// findAccount returns a user named after userID, without a home directory, if the machine has no such account.
func findAccount(userID uint32) *user.User {
	name := strconv.FormatUint(uint64(userID), 10)
	if account, err := user.LookupId(name); err == nil {
		return account
	}
	return &user.User{Username: name}
}

// createTemporaryHome returns a new directory in parent that belongs to owner, or "" if owner can write to home.
func createTemporaryHome(owner client.Owner, home, parent string) (string, error) {
	if info, err := os.Stat(home); err == nil && info.IsDir() && info.Sys().(*syscall.Stat_t).Uid == owner.UID && unix.Access(home, unix.W_OK) == nil {
		return "", nil
	}
	directory, err := os.MkdirTemp(parent, "snapws-home-")
	if err != nil {
		return "", fmt.Errorf("create a home directory: %w", err)
	}
	if err := os.Chown(directory, int(owner.UID), int(owner.GID)); err != nil {
		return "", errors.Join(err, os.Remove(directory))
	}
	return directory, nil
}
