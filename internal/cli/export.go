package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
)

func (a *app) newExportCommand() *cobra.Command {
	var options client.ExportOptions
	var outputPath string
	command := a.newClientCommand("export WS", `Write a generation as a tar stream

The stream goes to standard output, also with --json, unless --output is given.`,
		"snapws export notes | tar -x -C copy\nsnapws export notes --generation 7 --output notes-7.tar",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			export := func(output io.Writer) error {
				return a.runStream(ctx, func() error { return executor.ExportWithOptions(ctx, arguments[0], output, options) })
			}
			if outputPath == "" || isStandardOutput(outputPath) {
				if isTerminal(os.Stdout) {
					return newUsageError("standard output is a terminal: redirect it, or use --output")
				}
				defer a.progress.clear()
				// A pipe of the default 64 KiB costs several context switches per message. Other outputs refuse this.
				_, _ = unix.FcntlInt(os.Stdout.Fd(), unix.F_SETPIPE_SZ, 1<<20)
				return export(os.Stdout)
			}
			if err := writeOutputFile(ctx, outputPath, export); err != nil {
				return err
			}
			return a.printResult(map[string]any{"output": outputPath}, func(out *textWriter) { out.printLine("Wrote %s", formatPath(outputPath)) })
		})
	addGenerationFlag(command.Flags(), &options.Generation)
	addReadCheckpointFlag(command, &options.Checkpoint)
	addNameFlag(command.Flags(), &outputPath, "output", "write the stream to `FILE`: atomically, or through it if it is a FIFO, a device or a symbolic link")
	command.Flags().BoolVar(&options.PreserveSetuid, "preserve-setuid", false, "keep the set-user-ID and set-group-ID bits of files, which any run can set")
	return command
}

// isStandardOutput reports whether path is a link to standard output, as /dev/stdout is. A printed result would corrupt that stream.
func isStandardOutput(path string) bool {
	link, linkErr := os.Lstat(path)
	target, targetErr := os.Stat(path)
	output, outputErr := os.Stdout.Stat()
	return errors.Join(linkErr, targetErr, outputErr) == nil && link.Mode().Type() == os.ModeSymlink && os.SameFile(target, output)
}

// writeOutputFile replaces an absent or regular file atomically, and writes through anything else at path.
func writeOutputFile(ctx context.Context, path string, write func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		// The reader of a FIFO can block open and write forever, and neither takes a context.
		written := make(chan error, 1)
		go func() { written <- writeThrough(path, write) }()
		select {
		case err := <-written:
			return err
		case <-ctx.Done():
			return apierror.New(apierror.Unavailable, "write %q: %w", path, context.Cause(ctx))
		}
	}
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o666), renameio.WithExistingPermissions())
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "create %q: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// writeThrough truncates a regular file only at the end, so a request that fails before its first byte leaves the old content.
func writeThrough(path string, write func(io.Writer) error) (err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "%w", err)
	}
	defer func() { err = cmp.Or(err, file.Close()) }()
	err = write(file)
	if info, statErr := file.Stat(); statErr != nil || !info.Mode().IsRegular() {
		return cmp.Or(err, statErr)
	}
	size, seekErr := file.Seek(0, io.SeekCurrent)
	if seekErr != nil || size == 0 && err != nil {
		return cmp.Or(err, seekErr)
	}
	return cmp.Or(err, file.Truncate(size), file.Sync())
}
