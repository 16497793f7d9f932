package client

import (
	"errors"
	"fmt"

	"github.com/quillfern/snapws/internal/apierror"
)

// Code classifies an Error. It is an error itself, for use as in errors.Is(err, client.ErrConflict).
type Code string

// Codes after which nothing was committed or discarded, and repeating the call does not help.
const (
	ErrNotFound           = Code(apierror.NotFound)
	ErrAlreadyExists      = Code(apierror.AlreadyExists)
	ErrInvalidArgument    = Code(apierror.InvalidArgument)
	ErrLimitExceeded      = Code(apierror.LimitExceeded)
	ErrPermissionDenied   = Code(apierror.PermissionDenied)
	ErrUncommittedChanges = Code(apierror.UncommittedChanges)
	ErrBaseExpired        = Code(apierror.BaseExpired)
	ErrBaseDamaged        = Code(apierror.BaseDamaged)
	ErrBaseReadFailed     = Code(apierror.BaseReadFailed)
	ErrSuperseded         = Code(apierror.Superseded)
	ErrHistoryLost        = Code(apierror.HistoryLost)
	ErrCommandFailed      = Code(apierror.CommandFailed)
	ErrInternal           = Code(apierror.Internal)
	// ErrConflict comes with Error.Conflicts. The mount keeps its changes.
	ErrConflict = Code(apierror.Conflict)
)

// Retryable codes: nothing was mounted, and the request will never be applied.
const (
	ErrUnavailable = Code(apierror.Unavailable)
	ErrBusy        = Code(apierror.Busy)
	ErrNoSpace     = Code(apierror.NoSpace)
)

// ErrOutcomeUnknown means that the request may be applied. Repeat a Commit with the same options,
// or another call with the same RequestID, to get its one true result.
const ErrOutcomeUnknown = Code(apierror.OutcomeUnknown)

func (c Code) Error() string { return string(c) }

// IsRetryable reports whether the request will never be applied, and a new one can succeed.
func (c Code) IsRetryable() bool { return c != ErrOutcomeUnknown && apierror.Code(c).IsRetryable() }

// Error is the error of every call.
type Error struct {
	Code      Code
	Message   string
	Conflicts []Conflict
	// CommittedGeneration is 0, unless Commit found an earlier commit that was applied, and whose result no caller had received.
	CommittedGeneration uint64
	cause               error
	// These three are as in pb.Error.
	needsAcknowledgement, concernsEarlierRequest bool
	unkeyedGeneration                            uint64
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the local cause, such as context.DeadlineExceeded, if there is one.
func (e *Error) Unwrap() error { return e.cause }

// Is matches the error's Code.
func (e *Error) Is(target error) bool { return target == error(e.Code) }

// GetCode returns the code of the Error in err's chain: "" for nil, and ErrInternal if there is none.
func GetCode(err error) Code {
	if err == nil {
		return ""
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	return ErrInternal
}

func newError(code Code, format string, arguments ...any) *Error {
	cause := fmt.Errorf(format, arguments...)
	return &Error{Code: code, Message: cause.Error(), cause: cause}
}
