package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/test/testcommand"
)

func TestExitCodes(t *testing.T) {
	for exitCode, codes := range map[int]string{
		1: "not_found already_exists invalid_argument limit_exceeded permission_denied uncommitted_changes " +
			"base_expired base_damaged base_read_failed superseded history_lost command_failed internal",
		2:  "usage",
		3:  "conflict",
		75: "unavailable busy no_space",
		76: "outcome_unknown",
	} {
		for code := range strings.FieldsSeq(codes) {
			report := newErrorReport(&partialFailure{error: &client.Error{Code: client.Code(code)}})
			require.Equal(t, exitCode, getExitCode(report.Code), code)
			require.Equal(t, exitCode == 75, report.Retryable, code)
		}
	}
}

func TestEveryCommandHasExampleAndManualEntry(t *testing.T) {
	manual, err := os.ReadFile("../../docs/cli.md")
	require.NoError(t, err)
	var check func(*cobra.Command)
	check = func(command *cobra.Command) {
		for _, child := range command.Commands() {
			check(child)
		}
		if !command.HasSubCommands() && !command.Hidden {
			require.Contains(t, command.Example, command.CommandPath())
			require.True(t, strings.Contains(string(manual), "`"+strings.TrimPrefix(command.CommandPath(), "snapws ")), "docs/cli.md lacks %s", command.CommandPath())
		}
	}
	check(new(app).newRootCommand())
}

func FuzzOutputIsInert(f *testing.F) {
	for _, seed := range []string{"plain é", "\x1b[2J\n\t\x7f", "\u009b\u202e\U000e0001", "\xff\xc2", "\ufffd", `"\x1b"`, " "} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, path string) {
		encoded, err := encodeJSON(client.Change{Path: path})
		require.NoError(t, err)
		for _, output := range []string{escapeText(path), formatPath(path), strings.TrimSuffix(string(encoded), "\n")} {
			require.True(t, utf8.ValidString(output))
			require.False(t, strings.ContainsFunc(output, func(character rune) bool { return !strconv.IsGraphic(character) }), "%q", output)
		}
		if formatted := formatPath(path); formatted != path {
			unquoted, err := strconv.Unquote(formatted)
			require.NoError(t, err)
			require.Equal(t, path, unquoted)
		}
		var decoded struct {
			Path       string
			PathBase64 []byte `json:"path_base64"`
		}
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		if !utf8.ValidString(path) {
			decoded.Path = string(decoded.PathBase64)
		}
		require.Equal(t, path, decoded.Path)
	})
}

func TestFlagOverridesEnvironmentOverridesFile(t *testing.T) {
	applyFile := func(flags *pflag.FlagSet, content string) error {
		path := filepath.Join(t.TempDir(), "node.toml")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return applyConfigFile(flags, path)
	}
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	first, second, third := flags.String("first", "", ""), flags.String("second-name", "", ""), flags.Int("third", 0, "")
	for _, content := range []string{"fourth = 1", "third = 'text'", "first = [1]", "first ="} {
		require.True(t, apierror.HasCode(applyFile(flags, content), apierror.Usage), content)
	}
	t.Setenv("SNAPWS_FIRST", "environment")
	t.Setenv("SNAPWS_SECOND_NAME", "environment")
	require.NoError(t, flags.Parse([]string{"--first", "flag"}))
	require.NoError(t, applyEnvironment(flags))
	require.NoError(t, applyFile(flags, "first = 'file'\nsecond-name = 'file'\nthird = 3"))
	require.Equal(t, []any{"flag", "environment", 3}, []any{*first, *second, *third})
}

func TestCommitCommandOfARunHasAllItsOptions(t *testing.T) {
	command := formatCommitCommand("/run/s", "/tmp/kept mount", client.CommitOptions{
		Message: "It's $done", Author: "ada", Merge: client.MergeUnion, RequireUnchanged: []string{"a b", ""}, RequireHead: true, RequestID: "job",
	})
	words, err := testcommand.LogErrors(t, exec.Command("sh", "-c", `printf '%s|' `+command)).Output()
	require.NoError(t, err)
	require.Equal(t, "snapws|commit|/tmp/kept mount|--socket=/run/s|--request-id=job|--merge=union|--require-unchanged=a b|--require-unchanged=.|"+
		"--require-head|--replayed-changes=skip|--author=ada|--message=It's $done|", string(words))
}

func TestCommitCommandOfARunHasEveryCommitFlag(t *testing.T) {
	var options client.CommitOptions
	command := &cobra.Command{}
	addCommitFlags(command, &options)
	values := map[string]string{"merge": "text", "replayed-changes": "save"}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		require.NoError(t, flag.Value.Set(cmp.Or(values[flag.Name], "true")))
		require.Contains(t, formatCommitCommand("", "/mount", options), " --"+flag.Name)
	})
}

func TestProducerThatATimeoutPrecedesIsUnavailable(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	_, _, err := startProducer(ctx, []string{"true"})
	require.Equal(t, 75, getExitCode(newErrorReport(err).Code), err)
	_, _, err = startProducer(t.Context(), []string{"/absent"})
	require.Equal(t, 1, getExitCode(newErrorReport(err).Code), err)
}
