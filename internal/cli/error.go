package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
)

// errReported ends a command with exit code 1 after it has printed its own result.
var errReported = errors.New("the result reports a failure")

// partialFailure is an error whose JSON also carries the fields of a result.
type partialFailure struct {
	error
	result any
}

func (p *partialFailure) Unwrap() error { return p.error }

// getExitCode is the one place that maps error codes to exit codes.
func getExitCode(code apierror.Code) int {
	switch {
	case code == apierror.Usage:
		return 2
	case code == apierror.Conflict:
		return 3
	case code == apierror.OutcomeUnknown:
		return 76
	case code.IsRetryable():
		return 75
	default:
		return 1
	}
}

type errorReport struct {
	Code      apierror.Code     `json:"code"`
	Message   string            `json:"message"`
	Retryable bool              `json:"retryable"`
	Conflicts []client.Conflict `json:"conflicts,omitzero"`
}

func newErrorReport(err error) errorReport {
	report := errorReport{Code: apierror.From(err).Code, Message: err.Error()}
	if clientErr, ok := errors.AsType[*client.Error](err); ok {
		report.Code = apierror.Code(clientErr.Code)
		if report.Code == apierror.Conflict {
			report.Conflicts = clientErr.Conflicts
		}
	} else if report.Code == apierror.Internal && errors.Is(err, os.ErrPermission) {
		report.Code = apierror.PermissionDenied
	}
	report.Retryable = report.Code.IsRetryable()
	return report
}

// reportError prints err, and returns the exit code for it.
func (a *app) reportError(command *cobra.Command, err error) int {
	a.progress.clear()
	if errors.Is(err, errReported) {
		return 1
	}
	report := newErrorReport(err)
	if a.json {
		fields := map[string]any{}
		if partial, ok := errors.AsType[*partialFailure](err); ok {
			// Both steps work on plain structs. At worst the error is printed alone.
			data, _ := json.Marshal(partial.result)
			decoder := json.NewDecoder(strings.NewReader(string(data)))
			decoder.UseNumber()
			_ = decoder.Decode(&fields)
		}
		fields["error"] = report
		if writeJSON(os.Stdout, fields) == nil {
			return getExitCode(report.Code)
		}
	}
	lines := strings.Split(report.Message, "\n")
	lines[0] = fmt.Sprintf("snapws: %s: %s", report.Code, lines[0])
	for _, line := range lines {
		fmt.Fprintln(os.Stderr, escapeText(line))
	}
	fmt.Fprint(os.Stderr, getAdvice(command, report.Code))
	return getExitCode(report.Code)
}

// getAdvice says what to do next.
func getAdvice(command *cobra.Command, code apierror.Code) string {
	switch {
	case code == apierror.Usage:
		return fmt.Sprintf("Run '%s --help' for usage.\n", command.CommandPath())
	case code == apierror.UncommittedChanges:
		return "'snapws status DIR' lists them. Commit them, or drop them with 'snapws unmount DIR --discard'.\n"
	case code == apierror.OutcomeUnknown && command.Flags().Changed("to-fork"):
		return "Repeat the same command, with --to-fork, to get its one true result.\n"
	case code == apierror.OutcomeUnknown && (command.Name() == "commit" || command.Name() == "run"):
		return "Run 'snapws commit DIR' again to get the commit's one true result.\n"
	}
	return ""
}
