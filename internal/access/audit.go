package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/platform/tracing"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// AuditMessage is the message of the log record of each call.
const AuditMessage = "audit"

// The results that are no error code.
const (
	okResult = "ok"
	// canceledResult is that of a call that had no effect, or of a stream, whose caller left.
	canceledResult = "canceled"
	// malformedResult is that of a request that Connect rejected, such as one with an unknown content type.
	malformedResult = "malformed"
)

// A call is the state of one request. Only its handler uses it, and that sends and receives one message at a time.
type call struct {
	// token, rule and admission are nil unless a Guard has admitted the call.
	token     *token
	rule      *rule
	admission *admission
	// receivedBytes is the size of the messages of an upload.
	receivedBytes int64
	// isSaved says that the response names a generation that the call has made.
	isSaved bool

	subject, workspace, result string
	// details has the other operands, such as the source of a fork.
	details    []slog.Attr
	generation uint64
}

type callKey struct{}

func getCall(ctx context.Context) *call {
	c, _ := ctx.Value(callKey{}).(*call)
	return c
}

func (c *call) hasExpired() bool { return c.token != nil && !time.Now().Before(c.token.expiry) }

// Audit logs one line for each request, except CheckFields and the polls of a progress bar, and describes its span.
// getLocalSubject names a caller that has no valid token.
func Audit(next http.Handler, getLocalSubject func(context.Context) string) http.Handler {
	return tracing.WrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c := &call{result: malformedResult}
		ctx := context.WithValue(request.Context(), callKey{}, c)
		if procedure := request.URL.Path; procedure != pbconnect.ExecutorServiceGetProgressProcedure && procedure != pbconnect.ExecutorServiceCheckFieldsProcedure {
			defer func() { c.logAudit(ctx, request, getLocalSubject) }()
		}
		next.ServeHTTP(writer, request.WithContext(ctx))
	}))
}

func (c *call) logAudit(ctx context.Context, request *http.Request, getLocalSubject func(context.Context) string) {
	if c.subject == "" {
		c.subject = getLocalSubject(ctx)
	}
	attributes := append([]slog.Attr{
		slog.String("subject", c.subject), slog.String("operation", truncateText(path.Base(request.URL.Path))),
		slog.String("workspace", truncateText(c.workspace)), slog.Uint64("generation", c.generation), slog.String("result", c.result),
		slog.String("request_id", truncateText(request.Header.Get(transport.RequestIDHeader))), slog.String("peer", request.RemoteAddr),
	}, c.details...)
	tracing.RecordResult(ctx, c.result, attributes...)
	if traceID := tracing.GetTraceID(ctx); traceID != "" {
		attributes = append(attributes, slog.String("trace_id", traceID))
	}
	slog.LogAttrs(ctx, slog.LevelInfo, AuditMessage, attributes...)
}

// truncateText bounds a value that the caller chose.
func truncateText(text string) string { return fmt.Sprintf("%.256s", text) }

func (c *call) recordResult(ctx context.Context, err error) {
	switch {
	case err == nil:
		c.result = okResult
	case errors.Is(ctx.Err(), context.Canceled) && apierror.HasCode(err, apierror.Unavailable):
		c.result = canceledResult
	default:
		c.result = string(apierror.From(err).Code)
	}
}

// RecordWorkspace names the workspace of a call whose request has only a mount's directory.
func RecordWorkspace(ctx context.Context, workspace string) {
	if c := getCall(ctx); c != nil {
		c.workspace = cmp.Or(c.workspace, workspace)
	}
}

// recordRequest notes the operands of a call's first message.
func (c *call) recordRequest(message any) {
	if upload, ok := message.(*pb.UploadRequest); ok {
		c.recordResponse(upload.GetPut())
		c.recordResponse(upload.GetCommitFiles())
		message = upload.GetCreate()
	}
	c.recordResponse(message)
	addDetail := func(key, value string) {
		if value != "" {
			c.details = append(c.details, slog.String(key, truncateText(value)))
		}
	}
	if request, ok := message.(interface{ GetCheckpoint() string }); ok {
		addDetail("checkpoint", request.GetCheckpoint())
	}
	switch request := message.(type) {
	case *pb.ForkRequest:
		addDetail("source", request.GetSource())
	case *pb.MergeRequest:
		addDetail("fork", request.GetFork())
	case *pb.UndeleteRequest:
		addDetail("new_name", request.GetNewName())
	case *pb.CommitRequest:
		addDetail("to_fork", request.GetToFork())
	case *pb.DiffRequest:
		c.generation = request.GetToGeneration()
	case *pb.PurgeRequest:
		c.details = append(c.details, slog.Bool("delete", request.GetDelete()), slog.Uint64("before_generation", request.GetBeforeGeneration()))
	}
}

// recordResponse notes the first workspace and the last generation that the messages of a call name.
func (c *call) recordResponse(message any) {
	if changes, ok := message.(*pb.GenerationChanges); ok {
		message = changes.GetInfo()
	}
	if named, ok := message.(interface{ GetWorkspace() string }); ok {
		c.workspace = cmp.Or(c.workspace, named.GetWorkspace())
	}
	if numbered, ok := message.(interface{ GetGeneration() uint64 }); ok {
		c.generation = cmp.Or(numbered.GetGeneration(), c.generation)
	}
}

// RecordGeneration names the generation of a call whose messages do not.
func RecordGeneration(ctx context.Context, generation uint64) {
	if c := getCall(ctx); c != nil {
		c.generation = generation
	}
}

// Reject responds with err to a request that Audit has seen and that reaches no Connect handler.
func Reject(writer http.ResponseWriter, request *http.Request, err error) {
	getCall(request.Context()).recordResult(request.Context(), err)
	transport.WriteError(writer, request, err)
}
