package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
)

const scanProgressInterval = 200 * time.Millisecond

// A sourceProcess is the parent's side of RunSourceChild.
// No signal ends a thread whose request a FUSE server holds, so such a thread would keep this process from exiting.
type sourceProcess struct {
	client   *rpc.Client
	kill     context.CancelFunc
	gitStats map[string]gitindex.Stat
}

type sourceParent struct{ findMount MountFinder }

func (p sourceParent) FindMount(directories []PathDirectory, directory *string) error {
	*directory = p.findMount(directories)
	return nil
}

// captureInChild is CaptureDirectory with every access to the directory in a child process, which ends with the capture.
func captureInChild(ctx context.Context, directory string, caller Credentials, findMount MountFinder) (*Capture, error) {
	process, err := startSourceProcess(findMount)
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "start the process that reads %q: %w", directory, err)
	}
	defer context.AfterFunc(ctx, process.kill)()
	scanContext, endScan := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	defer reporter.Wait()
	defer endScan()
	reporter.Go(func() { process.reportScanProgress(scanContext) })
	response, err := process.callChild("source.ScanDirectory", SourceScanRequest{directory, caller})
	if err != nil {
		process.kill()
		return nil, err
	}
	capture := NewCapture(manifest.Tree{}.Apply(response.Entries), response.Skipped, nil)
	capture.process, process.gitStats = process, response.GitStats
	return capture, nil
}

func startSourceProcess(findMount MountFinder) (_ *sourceProcess, err error) {
	lifetime, kill := context.WithCancel(context.Background())
	var sockets [2]*os.File
	release := func() { kill(); sockets[0].Close(); sockets[1].Close() }
	defer func() {
		if err != nil {
			release()
		}
	}()
	var output bytes.Buffer
	command := exec.CommandContext(lifetime, "/proc/self/exe")
	command.Args[0], command.Dir, command.Stderr, command.SysProcAttr = sourceChildName, "/", &output, &syscall.SysProcAttr{Setsid: true}
	for index := range sockets {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
		if err != nil {
			return nil, fmt.Errorf("create a socket pair: %w", err)
		}
		childSocket := os.NewFile(uintptr(pair[1]), sourceChildName)
		defer childSocket.Close()
		sockets[index], command.ExtraFiles = os.NewFile(uintptr(pair[0]), sourceChildName), append(command.ExtraFiles, childSocket)
	}
	if _, err := command.StdinPipe(); err != nil { // Wait closes it.
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	go serveCalls(sourceParent{findMount}, sockets[1])
	go func() {
		defer release()
		if err := command.Wait(); !errors.Is(lifetime.Err(), context.Canceled) {
			slog.Warn("the process that reads a source directory has ended", "error", err, "output", output.String())
		}
	}()
	return &sourceProcess{client: rpc.NewClient(sockets[0]), kill: kill}, nil
}

// callChild returns only once the child has answered or ended, so the limits of a SourceReader also bound the children that wait.
func (p *sourceProcess) callChild(method string, request any) (response SourceResponse, _ error) {
	if err := p.client.Call(method, request, &response); err != nil {
		return SourceResponse{}, apierror.New(apierror.Unavailable, "no reply from the process that reads the source directory: %w", err)
	} else if response.ErrorCode != "" {
		return SourceResponse{}, apierror.New(response.ErrorCode, "%s", response.ErrorMessage)
	}
	return response, nil
}

func (p *sourceProcess) readChunk(entry manifest.Entry, index int) ([]byte, error) {
	response, err := p.callChild("source.ReadChunk", SourceReadRequest{entry.Path, index})
	if err == nil && chunk.ComputeHash(response.Data) != entry.GetChunk(index).Hash {
		return nil, fmt.Errorf("chunk %d of %q from the process that reads the source directory has another hash than its entry", index, entry.Path)
	}
	return response.Data, err
}

// reportScanProgress returns when ctx ends.
func (p *sourceProcess) reportScanProgress(ctx context.Context) {
	progress.From(ctx).Begin("scan", 0)
	for reportedBytes := int64(0); ; {
		var scannedBytes int64
		select {
		case <-ctx.Done():
			return
		case <-time.After(scanProgressInterval):
		}
		if p.client.Call("source.GetScannedBytes", true, &scannedBytes) != nil {
			return
		}
		progress.From(ctx).Add(scannedBytes - reportedBytes)
		reportedBytes = scannedBytes
	}
}
