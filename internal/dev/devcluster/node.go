package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/platform/pidfile"
)

const (
	readyTimeout      = 5 * time.Minute
	readyPollInterval = 10 * time.Millisecond
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout  = 10 * time.Second
	logTailBytes = 1000
)

var probeClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 5 * time.Second}

// Node is one process of the cluster. It may have been started by any process.
type Node struct {
	Name string        `json:"name"`
	Role identity.Role `json:"role"`
	Zone string        `json:"zone"`
	// Cell is set for a storage node.
	Cell              *int   `json:"cell,omitempty"`
	DataDirectory     string `json:"data_dir"`
	IdentityDirectory string `json:"identity_dir"`
	PIDFile           string `json:"pid_file"`
	LogFile           string `json:"log_file"`
	// Argv runs the node in the foreground. Each flag and its value are separate elements.
	Argv []string `json:"argv"`
	// Address is where other nodes connect. To put a proxy there, change --listen with SetFlag.
	Address    string `json:"address"`
	MetricsURL string `json:"metrics_url"`
	Socket     string `json:"socket,omitempty"`
	// Only a gateway has these three.
	URL            string `json:"url,omitempty"`
	CAFile         string `json:"ca_file,omitempty"`
	SigningKeyFile string `json:"signing_key_file,omitempty"`

	// Environment is added to the environment of the processes that Start creates.
	Environment []string `json:"-"`
	// poolHeadroomBytes is the default of --pool-headroom. It is passed in the environment, which earlier releases ignore.
	poolHeadroomBytes int64
	// KillOnExit makes those processes die with this one.
	KillOnExit bool `json:"-"`
	// child is the process that Start created, until it exits.
	child atomic.Pointer[os.Process]
}

func newNode(clusterDirectory string, role identity.Role, number, port, metricsPort int) *Node {
	name := fmt.Sprintf("%s-%d", role, number)
	directory := filepath.Join(clusterDirectory, name)
	metricsAddress := formatAddress(metricsPort)
	node := &Node{
		Name: name, Role: role, Zone: zones[number%len(zones)], Address: formatAddress(port), MetricsURL: "http://" + metricsAddress + "/metrics",
		DataDirectory: filepath.Join(directory, "data"), IdentityDirectory: filepath.Join(directory, "identity"),
		PIDFile: filepath.Join(directory, "pid"), LogFile: filepath.Join(directory, "log"),
	}
	node.Argv = []string{
		"snapws", string(role), "--data-dir", node.DataDirectory, "--identity-dir", node.IdentityDirectory, "--pid-file", node.PIDFile,
		"--listen", node.Address, "--metrics-listen", metricsAddress,
	}
	switch role {
	case identity.Storage:
		node.Cell = new(0)
	case identity.Executor:
		node.Socket = filepath.Join(directory, "socket")
		node.Argv = append(node.Argv, "--advertise", node.Address, "--socket", node.Socket)
	case Gateway:
		node.configureGateway(clusterDirectory)
	}
	return node
}

// SetFlag sets a flag, such as "--listen", in Argv.
func (n *Node) SetFlag(name, value string) {
	if index := slices.Index(n.Argv, name); index >= 0 && index+1 < len(n.Argv) {
		n.Argv[index+1] = value
	} else {
		n.Argv = append(n.Argv, name, value)
	}
}

// IsRunning reports whether the node's process exists. It may be paused, or not ready.
func (n *Node) IsRunning() bool {
	pid, _ := pidfile.GetHolder(n.PIDFile) // Start and Stop report an unreadable file.
	return pid != 0 || n.child.Load() != nil
}

// Start runs Argv in the background with its output appended to LogFile, unless the node is running.
func (n *Node) Start() error {
	pidfile.WaitForKilledHolder(context.Background(), n.PIDFile)
	if n.IsRunning() {
		return nil
	}
	logFile, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.Argv[0], n.Argv[1:]...)
	command.Dir, command.Stdout, command.Stderr = "/", logFile, logFile
	command.Env = slices.Concat([]string{fmt.Sprint("SNAPWS_POOL_HEADROOM=", n.poolHeadroomBytes)}, os.Environ(), n.Environment)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if n.KillOnExit {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	if err := command.Start(); err != nil {
		return err
	}
	n.child.Store(command.Process)
	go func() {
		_ = command.Wait() // The log has the reason.
		n.child.CompareAndSwap(command.Process, nil)
	}()
	return nil
}

// WaitReady waits for the node's readiness endpoint. It fails with the end of the log if the process is gone.
func (n *Node) WaitReady(ctx context.Context) error { return n.WaitReadyWhile(ctx, n.IsRunning) }

// WaitReadyWhile is WaitReady for a node whose exit isRunning reports.
func (n *Node) WaitReadyWhile(ctx context.Context, isRunning func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		err := n.CheckReady(ctx)
		if !isRunning() {
			return fmt.Errorf("the process exited; %s ends with:\n%s", n.LogFile, n.readLogTail())
		}
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return apierror.New(apierror.Unavailable, "%s is not ready (see %s): %w", n.Name, n.LogFile, err)
		case <-time.After(readyPollInterval):
		}
	}
}

// CheckReady asks the node's readiness endpoint once.
func (n *Node) CheckReady(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(n.MetricsURL, "metrics")+"readyz", nil)
	if err != nil {
		return err
	}
	response, err := probeClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, logTailBytes)) // A partial reason will do.
	return errors.New(strings.TrimSpace(string(reason)))
}

func (n *Node) readLogTail() string {
	data, err := os.ReadFile(n.LogFile)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(data[max(0, len(data)-logTailBytes):]))
}

// Signal sends signal to the node if it is running.
func (n *Node) Signal(signal syscall.Signal) error {
	// A new child may not hold its pid file yet.
	if child := n.child.Load(); child != nil && child.Signal(signal) == nil {
		return nil
	}
	return pidfile.Signal(n.PIDFile, signal)
}

// Kill sends SIGKILL and waits for the process to exit.
func (n *Node) Kill(ctx context.Context) error {
	if err := n.Signal(syscall.SIGKILL); err != nil {
		return err
	}
	return n.waitStopped(ctx)
}

// Stop sends SIGTERM and waits for the process to exit. It kills a process that does not.
func (n *Node) Stop(ctx context.Context) error {
	if err := errors.Join(n.Signal(syscall.SIGTERM), n.Signal(syscall.SIGCONT)); err != nil {
		return err
	}
	stopContext, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	if n.waitStopped(stopContext) == nil {
		return nil
	}
	return n.Kill(ctx)
}

func (n *Node) waitStopped(ctx context.Context) error {
	for n.IsRunning() {
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for %s to exit: %w", n.Name, ctx.Err())
		case <-time.After(readyPollInterval):
		}
	}
	return nil
}

// GetOperatorSocket returns the socket of an executor that needs no token.
func (n *Node) GetOperatorSocket() string {
	path := filepath.Join(n.DataDirectory, access.OperatorSocketName)
	if _, err := os.Lstat(path); err == nil {
		return path
	}
	return n.Socket
}
