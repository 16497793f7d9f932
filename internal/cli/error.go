package cli

import (
	"cmp"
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
	Code                apierror.Code     `json:"code"`
	Message             string            `json:"message"`
	Retryable           bool              `json:"retryable"`
	Conflicts           []client.Conflict `json:"conflicts,omitzero"`
	CommittedGeneration uint64            `json:"committed_generation,omitzero"`
}

func newErrorReport(err error) errorReport {
	report := errorReport{Code: apierror.From(err).Code, Message: err.Error()}
	if clientErr, ok := errors.AsType[*client.Error](err); ok {
		report.Code, report.CommittedGeneration = apierror.Code(clientErr.Code), clientErr.CommittedGeneration
		if report.Code == apierror.Conflict {
			report.Conflicts = clientErr.Conflicts
		}
	} else if report.Code == apierror.Internal && errors.Is(err, os.ErrPermission) {
		report.Code = apierror.PermissionDenied
	}
	report.Retryable = client.Code(report.Code).IsRetryable()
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
		if writeJSON(&a.stdout, fields) == nil {
			return getExitCode(report.Code)
		}
	}
	lines := strings.Split(report.Message, "\n")
	lines[0] = fmt.Sprintf("snapws: %s: %s", report.Code, lines[0])
	for _, line := range lines {
		fmt.Fprintln(&a.stderr, escapeText(line))
	}
	fmt.Fprint(&a.stderr, getAdvice(command, report.Code))
	return getExitCode(report.Code)
}

// getAdvice says what to do next.
func getAdvice(command *cobra.Command, code apierror.Code) string {
	switch {
	case code == apierror.Usage:
		return fmt.Sprintf("Run '%s --help' for usage.\n", command.CommandPath())
	case code == apierror.UncommittedChanges:
		return "'snapws status DIR' lists them. Commit them, or drop them with 'snapws unmount DIR --discard'.\n"
	case code != apierror.OutcomeUnknown || command.Name() == "run": // The error of run has the command that gets its result.
		return ""
	case command.Name() == "commit" || command.Flags().Changed("request-id"):
		return "Repeat the same command, with the same flags, to get its one true result.\n"
	case command.Flags().Lookup("request-id") != nil:
		return "Without --request-id a repeat is a new request, so first check whether this one was applied.\n"
	}
	return ""
}

// formatCommitCommand returns the shell command that repeats a run's commit on its kept mount.
func formatCommitCommand(socket, directory string, options client.CommitOptions) string {
	words := []string{"snapws", "commit", quoteWord(directory)}
	addFlag := func(name string, values ...string) {
		for _, value := range values {
			if value != "" {
				words = append(words, "--"+name+"="+quoteWord(value))
			}
		}
	}
	addSwitch := func(name string, isSet bool) {
		if isSet {
			words = append(words, "--"+name)
		}
	}
	addFlag("socket", socket)
	addFlag("request-id", options.RequestID)
	addFlag("merge", string(options.Merge))
	for _, path := range options.RequireUnchanged {
		addFlag("require-unchanged", cmp.Or(path, "."))
	}
	addSwitch("require-head", options.RequireHead)
	addSwitch("accept-torn-files", options.AcceptTornFiles)
	addSwitch("accept-superseded", options.AcceptSuperseded)
	addSwitch("accept-stale-reads", options.AcceptStaleReads)
	addFlag("replayed-changes", string(cmp.Or(options.ReplayedChanges, client.ReplayedSkip)))
	addFlag("save", options.Save...)
	addFlag("omit", options.Omit...)
	addFlag("author", options.Author)
	addFlag("message", options.Message)
	return strings.Join(words, " ")
}

// formatProposeCommand returns the shell command that repeats a run's proposal on its kept mount, and then removes that mount.
func formatProposeCommand(socket, directory string) string {
	operands := quoteWord(directory)
	if socket != "" {
		operands += " --socket=" + quoteWord(socket)
	}
	return "snapws checkpoint " + operands + " --propose && snapws unmount " + operands + " --discard"
}

// quoteWord quotes text for a POSIX shell.
func quoteWord(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
