// Package apierror defines the error codes of the API, and is the one place
// that maps them to and from RPC errors.
package apierror

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/proto/pb"
)

// Code classifies an error.
type Code string

// The codes that users see.
const (
	NotFound           Code = "not_found"
	AlreadyExists      Code = "already_exists"
	InvalidArgument    Code = "invalid_argument"
	LimitExceeded      Code = "limit_exceeded"
	PermissionDenied   Code = "permission_denied"
	UncommittedChanges Code = "uncommitted_changes"
	BaseExpired        Code = "base_expired"
	BaseDamaged        Code = "base_damaged"
	BaseReadFailed     Code = "base_read_failed"
	Superseded         Code = "superseded"
	HistoryLost        Code = "history_lost"
	CommandFailed      Code = "command_failed"
	Internal           Code = "internal"
	Usage              Code = "usage"
	Conflict           Code = "conflict"
	Unavailable        Code = "unavailable"
	Busy               Code = "busy"
	NoSpace            Code = "no_space"
	OutcomeUnknown     Code = "outcome_unknown"
)

// The codes that only pass between nodes.
const (
	// NotLeader means that the node did not propose the command.
	NotLeader Code = "not_leader"
	// RequestExpired means that the request ID is too old to be applied, and never will be.
	RequestExpired Code = "request_expired"
	// UploadExpired means that a stage is gone or that upload receipts no longer satisfy I1. The sender uploads again.
	UploadExpired Code = "upload_expired"
)

var connectCodes = map[Code]connect.Code{
	NotFound:           connect.CodeNotFound,
	AlreadyExists:      connect.CodeAlreadyExists,
	InvalidArgument:    connect.CodeInvalidArgument,
	LimitExceeded:      connect.CodeOutOfRange,
	PermissionDenied:   connect.CodePermissionDenied,
	UncommittedChanges: connect.CodeFailedPrecondition,
	BaseExpired:        connect.CodeFailedPrecondition,
	BaseDamaged:        connect.CodeDataLoss,
	BaseReadFailed:     connect.CodeFailedPrecondition,
	Superseded:         connect.CodeFailedPrecondition,
	HistoryLost:        connect.CodeDataLoss,
	Internal:           connect.CodeInternal,
	Conflict:           connect.CodeAborted,
	Unavailable:        connect.CodeUnavailable,
	NotLeader:          connect.CodeUnavailable,
	Busy:               connect.CodeResourceExhausted,
	NoSpace:            connect.CodeResourceExhausted,
}

// IsRetryable reports whether repeating a command with its request ID can succeed. Clients may not repeat after OutcomeUnknown in general.
func (c Code) IsRetryable() bool {
	return c == Unavailable || c == Busy || c == NoSpace || c == OutcomeUnknown
}

// Error is an error with a Code.
type Error struct {
	Code      Code
	Message   string
	Conflicts []*pb.Conflict
	// LeaderID accompanies NotLeader when the leader is known.
	LeaderID uint64
	// The next three are as in pb.Error.
	CommittedGeneration    uint64
	NeedsAcknowledgement   bool
	ConcernsEarlierRequest bool
	// IsWrongCell and UnkeyedGeneration are as in pb.Error.
	IsWrongCell       bool
	UnkeyedGeneration uint64
	cause             error
}

func (e *Error) Error() string { return e.Message }
func (e *Error) Unwrap() error { return e.cause }

// New formats an Error like fmt.Errorf.
func New(code Code, format string, arguments ...any) *Error {
	err := fmt.Errorf(format, arguments...)
	return &Error{Code: code, Message: err.Error(), cause: err}
}

// NewWrongCell returns the Unavailable error of a cell that does not store a namespace.
func NewWrongCell(format string, arguments ...any) *Error {
	err := New(Unavailable, format, arguments...)
	err.IsWrongCell = true
	return err
}

// IsWrongCell reports whether err is from NewWrongCell.
func IsWrongCell(err error) bool { return err != nil && From(err).IsWrongCell }

// From classifies any non-nil error, and keeps its complete message.
func From(err error) *Error {
	result := &Error{Code: Internal, Message: err.Error(), cause: err}
	if coded, ok := errors.AsType[*Error](err); ok {
		result.Code, result.Conflicts, result.LeaderID = coded.Code, coded.Conflicts, coded.LeaderID
		result.CommittedGeneration, result.NeedsAcknowledgement = coded.CommittedGeneration, coded.NeedsAcknowledgement
		result.ConcernsEarlierRequest, result.IsWrongCell, result.UnkeyedGeneration = coded.ConcernsEarlierRequest, coded.IsWrongCell, coded.UnkeyedGeneration
		return result
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		result.Code = Unavailable
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		result.Code = NoSpace
	}
	return result
}

// HasCode reports whether err is non-nil and classified as code.
func HasCode(err error, code Code) bool { return err != nil && From(err).Code == code }

// ToProto returns the wire form of a non-nil error.
func ToProto(err error) *pb.Error {
	coded := From(err)
	return &pb.Error{
		Code: string(coded.Code), Message: strings.ToValidUTF8(coded.Message, "\uFFFD"), Conflicts: coded.Conflicts, LeaderId: coded.LeaderID,
		CommittedGeneration: coded.CommittedGeneration, NeedsAcknowledgement: coded.NeedsAcknowledgement, ConcernsEarlierRequest: coded.ConcernsEarlierRequest,
		IsWrongCell: coded.IsWrongCell, UnkeyedGeneration: coded.UnkeyedGeneration,
	}
}

// FromProto is the inverse of ToProto. It returns nil for a nil message.
func FromProto(message *pb.Error) error {
	if message == nil {
		return nil
	}
	return &Error{
		Code: Code(message.GetCode()), Message: message.GetMessage(), Conflicts: message.GetConflicts(), LeaderID: message.GetLeaderId(),
		CommittedGeneration: message.GetCommittedGeneration(), NeedsAcknowledgement: message.GetNeedsAcknowledgement(),
		ConcernsEarlierRequest: message.GetConcernsEarlierRequest(), IsWrongCell: message.GetIsWrongCell(), UnkeyedGeneration: message.GetUnkeyedGeneration(),
	}
}

// ToConnect converts a handler's error, which may be nil, for the wire.
func ToConnect(err error) error {
	if err == nil {
		return nil
	}
	message := ToProto(err)
	code, ok := connectCodes[Code(message.GetCode())]
	if !ok {
		code = connect.CodeUnknown
	}
	result := connect.NewError(code, errors.New(message.GetMessage()))
	if detail, detailErr := connect.NewErrorDetail(message); detailErr == nil {
		result.AddDetail(detail)
	}
	return result
}

// FromConnect returns the Error that a server sent. It returns false for a
// failure of the transport, after which the request may or may not have run.
func FromConnect(err error) (*Error, bool) {
	if connectErr, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range connectErr.Details() {
			value, _ := detail.Value() // An undecodable detail is not a pb.Error.
			if message, ok := value.(*pb.Error); ok {
				return From(FromProto(message)), true
			}
		}
		// Connect itself refuses a request above the handler's size limit, before the handler runs.
		if connect.IsWireError(err) && connectErr.Code() == connect.CodeResourceExhausted {
			return New(LimitExceeded, "the request is too large: %s", connectErr.Message()), true
		}
	}
	return nil, false
}

// WithInterceptor is the handler option that applies ToConnect to every result.
func WithInterceptor() connect.HandlerOption { return connect.WithInterceptors(interceptor{}) }

type interceptor struct{}

func (interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, ToConnect(err)
	}
}

func (interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		return ToConnect(next(ctx, connection))
	}
}

func (interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
