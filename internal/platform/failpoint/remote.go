package failpoint

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"path/filepath"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
)

// The environment of a binary that was built with -tags failpoints.
const (
	// DirectoryVariable names a directory with one Unix socket for each enabled failpoint. The test listens there.
	DirectoryVariable = "SNAPWS_FAILPOINT_DIRECTORY"
	// OverridesVariable holds the results of Override, as a JSON object of integers.
	OverridesVariable = "SNAPWS_FAILPOINT_OVERRIDES"
)

// A handler that was passed to Serve returns one of these to end the other process, or its goroutine.
var (
	ErrCrash = errors.New("SIGKILL at a failpoint")
	ErrPanic = errors.New("injected")
)

// action is the result of a handler, as the other process receives it.
type action struct {
	Crashes, Panics bool
	Code            apierror.Code
	Message         string
}

// getSocketPath hashes name, because a socket's path has at most 107 bytes.
func getSocketPath(directory, name string) string {
	return filepath.Join(directory, fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(name))))
}

// Serve enables the failpoint name in each process whose DirectoryVariable is directory. handler runs in the calling process.
// disable ends the contexts of the running handlers, and waits for them.
func Serve(directory, name string, handler Handler) (disable func(), err error) {
	listener, err := net.Listen("unix", getSocketPath(directory, name))
	if err != nil {
		return nil, fmt.Errorf("enable failpoint %q: %w", name, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			group.Go(func() { serveConnection(ctx, connection, handler) })
		}
	})
	return func() { listener.Close(); cancel(); group.Wait() }, nil
}

func serveConnection(ctx context.Context, connection net.Conn, handler Handler) {
	defer connection.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var detail string
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	if err := json.NewDecoder(connection).Decode(&detail); !stop() || err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(io.Discard, connection) // It returns when either side has closed the connection.
		cancel()
	}()
	var result action
	if err := handler(ctx, detail); err != nil {
		result = action{Crashes: errors.Is(err, ErrCrash), Panics: errors.Is(err, ErrPanic), Message: err.Error()}
		if failure, hasCode := errors.AsType[*apierror.Error](err); hasCode {
			result.Code = failure.Code
		}
	}
	_ = json.NewEncoder(connection).Encode(result) // The other process may have exited.
}
