package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quillfern/snapws/client"
)

func parseGeneration(text string) (uint64, error) {
	generation, err := strconv.ParseUint(text, 10, 64)
	if err != nil || generation == 0 {
		return 0, newUsageError("generation is %q, expected a number from 1", text)
	}
	return generation, nil
}

func addGenerationFlag(flags *pflag.FlagSet, generation *uint64) {
	flags.Func("generation", "use generation `N` (default the newest)", func(text string) (err error) {
		*generation, err = parseGeneration(text)
		return err
	})
}

// addNameFlag adds a flag whose empty value, as from an unset shell variable, must not be taken for its absence.
func addNameFlag(flags *pflag.FlagSet, target *string, name, usage string) {
	flags.Func(name, usage, func(text string) error {
		if *target = text; text == "" {
			return errors.New("the value is empty")
		}
		return nil
	})
}

func addRequestIDFlag(flags *pflag.FlagSet, requestID *string) {
	addNameFlag(flags, requestID, "request-id", "a repeat with the same `KEY` returns the first result")
}

// choiceValue shows its choices in the help text, in place of a type.
type choiceValue struct {
	pflag.Value
	choices string
}

func (v choiceValue) Type() string { return v.choices }

// addChoiceFlag adds a flag that takes one of a few values, which the shell completes.
func addChoiceFlag[T ~string](command *cobra.Command, target *T, name, usage string, choices ...string) {
	command.Flags().Func(name, usage, func(text string) error {
		for _, choice := range choices {
			if text == choice {
				*target = T(text)
				return nil
			}
		}
		return fmt.Errorf("expected one of %s", strings.Join(choices, ", "))
	})
	flag := command.Flags().Lookup(name)
	flag.Value = choiceValue{flag.Value, strings.Join(choices, "|")}
	// It fails only for a flag that is missing or registered twice.
	_ = command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp))
}

func addMergeFlag(command *cobra.Command, merge *client.MergeMode) {
	addChoiceFlag(command, merge, "merge", "merge conflicting text files; in files of lines, union also keeps both sides' insertions at one position",
		string(client.MergeText), string(client.MergeUnion))
}

func parseSize(text string) (int64, error) {
	size, err := humanize.ParseBytes(text)
	// ParseBytes ignores commas, so it reads 1,5GB as 15GB.
	if err != nil || size == 0 || size > math.MaxInt64 || strings.Contains(text, ",") {
		return 0, errors.New("expected a positive size, such as 1048576, 500MB or 200GiB")
	}
	return int64(size), nil
}

func addSizeFlag(flags *pflag.FlagSet, target *int64, name, usage string) {
	flags.Func(name, usage, func(text string) (err error) {
		*target, err = parseSize(text)
		return err
	})
}

// addSizeLimitFlag adds a flag that leaves limit nil unless it is given, and accepts 0.
func addSizeLimitFlag(flags *pflag.FlagSet, limit **int64, name, usage string) {
	flags.Func(name, usage, func(text string) (err error) {
		if *limit = new(int64); text != "0" {
			**limit, err = parseSize(text)
		}
		return err
	})
}

// addMountFlags adds the flags that mount and run share.
func addMountFlags(command *cobra.Command, options *client.MountOptions) {
	flags := command.Flags()
	addGenerationFlag(flags, &options.Generation)
	flags.BoolVar(&options.ReadOnly, "read-only", false, "refuse commits and, if the executor has privilege, writes")
	flags.BoolVar(&options.Complete, "complete", false, "wait until every byte is local, so that the mount needs no network")
	flags.BoolVar(&options.Lazy, "lazy", false, "read on demand on any kernel, through the device server until the unmount")
	command.MarkFlagsMutuallyExclusive("complete", "lazy")
	addSizeFlag(flags, &options.SizeLimit, "size-limit", "fail the run's writes beyond `BYTES` with EDQUOT (default the executor's --mount-size-limit)")
	flags.Func("owner", "give the files to `UID:GID` (default the caller)", func(text string) error {
		uidText, gidText, _ := strings.Cut(text, ":")
		uid, uidErr := strconv.ParseUint(uidText, 10, 32)
		gid, gidErr := strconv.ParseUint(gidText, 10, 32)
		if uidErr != nil || gidErr != nil || max(uid, gid) == math.MaxUint32 {
			return errors.New("expected UID:GID, both numbers")
		}
		options.Owner = &client.Owner{UID: uint32(uid), GID: uint32(gid)}
		return nil
	})
	flags.StringArrayVar(&options.TrackReads, "track-reads", nil, "refuse a commit if another changed a match of `GLOB` that the run read or listed (repeatable)")
	options.Labels = addLabelFlag(flags, "attach `KEY=VALUE` to the mount (repeatable)")
}

func addLabelFlag(flags *pflag.FlagSet, usage string) map[string]string {
	labels := map[string]string{}
	flags.Func("label", usage, func(text string) error {
		key, value, ok := strings.Cut(text, "=")
		if !ok || key == "" {
			return errors.New("expected KEY=VALUE")
		}
		labels[key] = value
		return nil
	})
	return labels
}

func addPreconditionFlags(flags *pflag.FlagSet, requireUnchanged *[]string, requireHead *bool) {
	flags.StringArrayVar(requireUnchanged, "require-unchanged", nil, "also refuse if another commit changed `PATH` or a descendant of it (repeatable)")
	flags.BoolVar(requireHead, "require-head", false, "also refuse if another commit changed any path")
}

func addAcceptTornFilesFlag(flags *pflag.FlagSet, target *bool) {
	flags.BoolVar(target, "accept-torn-files", false, "take the mount's files as they are, although a power loss may have left them incomplete")
}

// addCommitFlags adds the flags that commit and run share.
func addCommitFlags(command *cobra.Command, options *client.CommitOptions) {
	flags := command.Flags()
	flags.StringVarP(&options.Message, "message", "m", "", "the commit's message")
	flags.StringVar(&options.Author, "author", "", "the commit's author (default the caller's user and executor names)")
	addMergeFlag(command, &options.Merge)
	addPreconditionFlags(flags, &options.RequireUnchanged, &options.RequireHead)
	flags.StringArrayVar(&options.Save, "save", nil, "save `PATH` although an exclude or regenerable rule covers it (repeatable)")
	flags.StringArrayVar(&options.Omit, "omit", nil, "save only the deletion of a file that was moved from `PATH`, or to that excluded path (repeatable)")
	addRequestIDFlag(flags, &options.RequestID)
	addAcceptTornFilesFlag(flags, &options.AcceptTornFiles)
	command.Flags().BoolVar(&options.AcceptSuperseded, "accept-superseded", false, "commit although another copy of the mount's checkpoint has; no file is merged")
	flags.BoolVar(&options.AcceptStaleReads, "accept-stale-reads", false, "commit although another commit has changed a tracked read")
	addChoiceFlag(command, &options.ReplayedChanges, "replayed-changes",
		"what to do with the changes that a replayed commit of the mount left unsaved (default refuse for commit, skip for run)",
		string(client.ReplayedRefuse), string(client.ReplayedSkip), string(client.ReplayedSave))
}
