package device

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/socketpath"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// connectTimeout bounds the wait for a server that is starting, ending or paused.
	connectTimeout       = 20 * time.Second
	connectRetryInterval = 2 * time.Millisecond
)

// Config configures a Client.
type Config struct {
	// Directory is the one that the server is given.
	Directory string
	// ServerArguments make this executable call Serve. Without them, the client waits for a server that a supervisor runs.
	ServerArguments []string
	// ReadTimeout is how long a read waits for missing content.
	ReadTimeout time.Duration
}

// A MissHandler makes a range of a segment present. Its error fails the reads that wait for the range.
type MissHandler func(ctx context.Context, segmentID ID, offset, length int64) error

// Inherited is an incomplete segment that the server kept for this executor. Its receiver closes File.
type Inherited struct {
	ID       ID
	File     *os.File
	Plan     []byte
	Presence Presence
}

// Client is an executor's side of its device server, which it starts when the first virtual file is needed.
type Client struct {
	config    Config
	directory directory
	// handleMiss is set before started is closed.
	handleMiss MissHandler
	started    chan struct{}
	tasks      sync.WaitGroup
	// regenerate is set before hasRegenerator is closed.
	regenerate     func(ctx context.Context, plan []byte) ([]byte, error)
	hasRegenerator chan struct{}

	// connectMutex guards isClosed, and serializes the changes of session.
	connectMutex sync.Mutex
	isClosed     bool
	mutex        sync.Mutex
	session      *Session
}

// Open connects to the server of an earlier executor, if one runs, and returns the segments that it kept.
func Open(config Config) (*Client, []Inherited, error) {
	c := &Client{config: config, directory: directory(config.Directory), started: make(chan struct{}), hasRegenerator: make(chan struct{})}
	if err := durable.MakePrivateDirectory(config.Directory); err != nil {
		return nil, nil, err
	}
	inherited, err := c.connect(false)
	return c, inherited, err
}

// Start begins to handle misses.
func (c *Client) Start(handleMiss MissHandler) {
	c.handleMiss = handleMiss
	close(c.started)
}

// Close leaves the server to the mounts that use it.
func (c *Client) Close() {
	c.connectMutex.Lock()
	c.isClosed = true
	c.connectMutex.Unlock()
	if session := c.getSession(); session != nil {
		session.connection.Close()
	}
	c.tasks.Wait()
}

// getSession returns nil while no server is connected.
func (c *Client) getSession() *Session {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.session == nil || c.session.ctx.Err() != nil {
		return nil
	}
	return c.session
}

// ExpectsStandby reports whether the connected server has a standby, or else whether this client would start one that has, if the kernel allows.
func (c *Client) ExpectsStandby() bool {
	if session := c.getSession(); session != nil {
		return session.hasStandby
	}
	return c.config.ServerArguments != nil
}

// Connect returns the session with the running server, and starts one if there is none.
func (c *Client) Connect() (*Session, error) { return c.reconnect(true) }

// reconnect returns nil if there is no server and none must run.
func (c *Client) reconnect(mustRun bool) (*Session, error) {
	c.connectMutex.Lock()
	defer c.connectMutex.Unlock()
	if session := c.getSession(); session != nil {
		return session, nil
	} else if c.isClosed {
		return nil, errDisconnected
	}
	inherited, err := c.connect(mustRun)
	for _, segment := range inherited {
		segment.File.Close() // This process has them already.
	}
	session := c.getSession()
	if err == nil && session == nil && mustRun {
		err = errDisconnected
	}
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "%w", err)
	}
	return session, nil
}

// connect waits until the server answers or is gone. It records a server that was lost, and starts another if it must.
func (c *Client) connect(mustRun bool) ([]Inherited, error) {
	var exited <-chan error
	for deadline := time.Now().Add(connectTimeout); ; time.Sleep(connectRetryInterval) {
		inherited, err := c.dialServer(deadline)
		if err == nil {
			return inherited, nil
		} else if time.Now().After(deadline) {
			return nil, fmt.Errorf("the device server of %q does not answer: %w", c.directory, err)
		}
		select {
		case err := <-exited:
			return nil, fmt.Errorf("the device server ended at its start, as %q explains: %w", c.directory.getLogPath(), err)
		default:
		}
		if exited != nil {
			continue
		}
		if isGone, err := c.checkServerIsGone(); err != nil || isGone && !mustRun {
			return nil, err
		} else if isGone && c.config.ServerArguments != nil {
			if exited, err = c.startServer(); err != nil {
				return nil, fmt.Errorf("start the device server: %w", err)
			}
		}
	}
}

func (c *Client) checkServerIsGone() (bool, error) {
	lock := flock.New(c.directory.getLockPath())
	defer lock.Close()
	if isLocked, err := lock.TryLock(); !isLocked {
		return false, err
	}
	return true, c.directory.recordLostServer()
}

// startServer gives the server its own session and log, so that nothing which ends this process or waits for its output reaches it.
func (c *Client) startServer() (<-chan error, error) {
	log, err := os.OpenFile(c.directory.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command("/proc/self/exe", c.config.ServerArguments...)
	command.Args[0], command.Dir, command.Stderr, command.SysProcAttr = os.Args[0], "/", log, &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return nil, err
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	return exited, nil
}

func (c *Client) dialServer(deadline time.Time) ([]Inherited, error) {
	path, release, err := socketpath.Shorten(c.directory.getSocketPath())
	if err != nil {
		return nil, err
	}
	defer release()
	socket, err := net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	if size := failpoint.Override("device.socket-buffer-bytes", 0); size > 0 {
		_ = socket.SetWriteBuffer(size) // The kernel raises size to its minimum.
	}
	session := newSession(c, newConnection(socket))
	defer close(session.handshakeDone)
	var inherited []Inherited
	err = session.runWithServerResumed(c.config.ServerArguments != nil, func() (err error) {
		inherited, err = session.readHandshake(deadline)
		return err
	})
	if err != nil {
		session.close()
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.session = session
	c.tasks.Go(session.receiveEvents)
	return inherited, nil
}

// ReportFill tells the server that a range of a segment was written, if it shows that segment.
func (c *Client) ReportFill(segmentID ID, offset, length int64) {
	if session := c.getSession(); session != nil && session.isRetained(segmentID) {
		session.sendRequest(&pb.DeviceRequest{Operation: &pb.DeviceRequest_Fill{Fill: &pb.DeviceRange{SegmentId: segmentID.Bytes(), Offset: offset, Length: length}}})
	}
}

// ReleaseSegment tells the server that a segment is complete or deleted. The mounts that have its virtual file keep it.
func (c *Client) ReleaseSegment(segmentID ID) {
	if session := c.getSession(); session != nil {
		session.releaseSegment(segmentID)
	}
}

// Synchronize returns once every failure before the call is recorded, including the loss of the server.
func (c *Client) Synchronize(ctx context.Context) error {
	if session := c.getSession(); session != nil {
		if err := session.call(ctx, &pb.DeviceRequest{}); err == nil || ctx.Err() != nil {
			return err
		}
	}
	_, err := c.reconnect(false)
	return err
}

// ListFailures returns the segments in which a read has failed, and the servers that were lost.
func (c *Client) ListFailures() (map[ID]bool, error) {
	entries, err := os.ReadDir(c.directory.getFailurePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	failures := make(map[ID]bool, len(entries))
	for _, entry := range entries {
		if failedID, err := id.Parse[ID](entry.Name()); err == nil {
			failures[failedID] = true
		}
	}
	return failures, err
}

// ForgetFailures deletes every record. No mount may exist. It does nothing while a server runs, which records each segment only once.
func (c *Client) ForgetFailures() {
	if c.getSession() != nil {
		return
	}
	if err := os.RemoveAll(c.directory.getFailurePath()); err != nil {
		slog.Warn("cannot delete the records of failed reads", "error", err)
	}
}

// CheckSupport fails if this process could not start a server. supportsStandby says that the kernel lets a standby take over.
func CheckSupport() (supportsStandby bool, _ error) {
	pipe, err := newMessagePipe()
	if err != nil {
		return false, err
	}
	defer pipe.close() //nolint:errcheck // It was never written.
	connection, root, initRequest, err := mountFileSystem()
	if err != nil {
		return false, err
	}
	return supportsResend(initRequest), errors.Join(connection.Close(), root.Close())
}
