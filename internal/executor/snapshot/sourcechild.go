package snapshot

import (
	"context"
	"io"
	"net/rpc"
	"os"
	"slices"
	"sync/atomic"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
)

// sourceChildName is the first argument of a process that reads one source directory for its parent.
const sourceChildName = "snapws-source-reader"

// RunSourceChild does not return if this process is the child of a SourceReader.
// Descriptor 3 carries the parent's calls, and descriptor 4 the child's. The child ends when its standard input does.
func RunSourceChild() {
	if os.Args[0] != sourceChildName {
		return
	}
	child := &sourceChild{parent: rpc.NewClient(os.NewFile(4, "calls to the parent"))}
	child.ctx, child.tracker = progress.With(context.Background())
	go serveCalls(child, os.NewFile(3, "calls of the parent"))
	_, _ = io.Copy(io.Discard, os.Stdin) // An error is an end too.
	os.Exit(0)
}

func serveCalls(receiver any, connection io.ReadWriteCloser) {
	server := rpc.NewServer()
	if err := server.RegisterName("source", receiver); err != nil {
		panic(err) // It depends only on the type of receiver.
	}
	server.ServeConn(connection)
}

// A SourceScanRequest has the arguments of CaptureDirectory. It and the other messages are exported for net/rpc.
type SourceScanRequest struct {
	Directory string
	Caller    Credentials
}

// A SourceReadRequest names one chunk of a scanned file.
type SourceReadRequest struct {
	Path  string
	Index int
}

// A SourceResponse has an error, or else the result of a scan or the Data of a read.
type SourceResponse struct {
	ErrorCode    apierror.Code
	ErrorMessage string
	Entries      []manifest.Entry
	Skipped      []Skipped
	// GitStats is empty unless Entries has a Git index.
	GitStats map[string]gitindex.Stat
	Data     []byte
}

func (r *SourceResponse) setError(err error) {
	if err != nil {
		r.ErrorCode, r.ErrorMessage = apierror.From(err).Code, err.Error()
	}
}

type sourceChild struct {
	ctx     context.Context
	tracker *progress.Tracker
	parent  *rpc.Client
	capture atomic.Pointer[Capture]
}

func (c *sourceChild) ScanDirectory(request SourceScanRequest, response *SourceResponse) error {
	capture, err := CaptureDirectory(c.ctx, request.Directory, request.Caller, c.findMount)
	if response.setError(err); err == nil {
		c.capture.Store(capture)
		response.Entries, response.Skipped = slices.Collect(capture.Tree.All()), capture.Skipped
	}
	if slices.ContainsFunc(response.Entries, func(entry manifest.Entry) bool { return gitindex.IsIndex(capture.Tree, entry) }) {
		response.GitStats = map[string]gitindex.Stat{}
		for _, entry := range response.Entries {
			if stat, ok := capture.getGitStat(entry.Path); ok {
				response.GitStats[entry.Path] = stat
			}
		}
	}
	return nil
}

func (c *sourceChild) findMount(directories []PathDirectory) (directory string) {
	if c.parent.Call("source.FindMount", directories, &directory) != nil {
		os.Exit(1) // Without an answer, the symbolic link must not be followed.
	}
	return directory
}

func (c *sourceChild) GetScannedBytes(_ bool, byteCount *int64) error {
	*byteCount = c.tracker.Get().GetDoneBytes()
	return nil
}

func (c *sourceChild) ReadChunk(request SourceReadRequest, response *SourceResponse) error {
	capture := c.capture.Load()
	data, err := capture.ReadChunk(c.ctx, capture.Tree.Get(request.Path), request.Index, nil)
	response.Data = data
	response.setError(err)
	return nil
}
