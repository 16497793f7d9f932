package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/forward"
)

// newForwardHandler runs, inside the executor, the command lines that package forward sends. Their calls
// go to api under the request's context, so they have the caller's credentials and nothing more.
func newForwardHandler(api http.Handler) http.Handler {
	executableID, executor := forward.GetExecutableID(), client.NewInProcess(api)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, forward.MaxRequestBytes))
		fields := strings.Split(string(body), "\x00")
		if err != nil || len(fields) < 5 || fields[len(fields)-1] != "" || executableID == "" || fields[0] != executableID || !filepath.IsAbs(fields[2]) {
			http.Error(writer, "the request is malformed, or comes from another executable", http.StatusBadRequest)
			return
		}
		var stdout, stderr bytes.Buffer
		a := &app{stdout: &stdout, stderr: &stderr, localExecutor: executor, workingDirectory: fields[2]}
		command, err := a.parseForwarded(fields[3:len(fields)-1], fields[1])
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		command.SetContext(request.Context())
		exitCode := 0
		if err := command.RunE(command, command.Flags().Args()); err != nil {
			exitCode = a.reportError(command, err)
		}
		if request.Context().Err() != nil {
			panic(http.ErrAbortHandler) // The error may describe the cancellation, and not the outcome.
		}
		fmt.Fprintf(writer, "%s\x00%s\x00%d\x00", &stdout, &stderr, exitCode)
	})
}

// parseForwarded knows only commands that touch no local file. It avoids cobra's Execute, which adds others.
func (a *app) parseForwarded(arguments []string, socket string) (*cobra.Command, error) {
	root := &cobra.Command{Use: "snapws"}
	a.addGlobalFlags(root)
	root.AddCommand(a.newMountCommand(), a.newStatusCommand(), a.newCommitCommand(), a.newUnmountCommand())
	command, arguments, err := root.Find(arguments)
	if err == nil {
		err = command.ParseFlags(arguments)
	}
	if err != nil {
		return nil, err
	}
	if command == root || a.socket != socket || a.timeout != 0 {
		return nil, errors.New("the command must run in the caller's process")
	}
	return command, command.ValidateArgs(command.Flags().Args())
}

// resolveDirectory makes the directory argument of a forwarded command absolute.
func (a *app) resolveDirectory(directory string) string {
	if a.workingDirectory == "" || filepath.IsAbs(directory) {
		return directory
	}
	return filepath.Join(a.workingDirectory, directory)
}

// forwardedExit ends a command whose output is printed.
type forwardedExit int

func (e forwardedExit) Error() string { return fmt.Sprint("exit code ", int(e)) }

var errDeclined = errors.New("the executor declined the command")

// finishForwarded waits for the reply to call and prints it. It returns errDeclined if the executor ran nothing.
func (a *app) finishForwarded(ctx context.Context, call *forward.Call, lostReplyCode apierror.Code) error {
	fields, exitCode, err := readForwardedReply(ctx, call)
	if errors.Is(err, errDeclined) {
		return err
	} else if err != nil {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		if lostReplyCode == apierror.OutcomeUnknown {
			return apierror.New(lostReplyCode, "no reply from executor %q, so the request may be applied: %w", a.getSocket(), err)
		}
		return apierror.New(lostReplyCode, "no reply from executor %q: %w", a.getSocket(), err)
	}
	if output := fields[0][call.PrintedBytes:]; output != "" {
		if _, err := io.WriteString(a.stdout, output); err != nil && exitCode == 0 {
			return err
		}
	}
	fmt.Fprint(a.stderr, fields[1])
	return forwardedExit(exitCode)
}

func readForwardedReply(ctx context.Context, call *forward.Call) (fields []string, exitCode int, err error) {
	if err := syscall.SetNonblock(call.Descriptor, true); err != nil {
		return nil, 0, err
	}
	connection := os.NewFile(uintptr(call.Descriptor), "socket")
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	response, err := http.ReadResponse(bufio.NewReader(io.MultiReader(bytes.NewReader(call.Received), connection)), nil)
	if err != nil {
		return nil, 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, 0, errDeclined
	}
	body, err := io.ReadAll(response.Body)
	if fields = strings.Split(string(body), "\x00"); len(fields) != 4 {
		return nil, 0, errors.Join(io.ErrUnexpectedEOF, err)
	}
	exitCode, err = strconv.Atoi(fields[2])
	return fields, exitCode, err
}
