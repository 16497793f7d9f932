// Package conformance checks that every client gives the same results and follows the same outcome rules.
//
// It tests the Go client, or else the program that $SNAPWS_CONFORMANCE_DRIVER names, with its arguments. Such a driver connects as its
// environment says, and answers each line of standard input, a call in JSON, with one line, a reply.
package conformance

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// A call has the arguments of all operations. Bytes, and so paths in a workspace, are base64.
type call struct {
	Operation        string            `json:"operation"`
	Workspace        string            `json:"workspace"`
	Path             []byte            `json:"path,omitempty"`
	Directory        string            `json:"directory"`
	Generation       uint64            `json:"generation"`
	GenerationID     string            `json:"generation_id"`
	Changes          []change          `json:"changes,omitempty"`
	RequestID        string            `json:"request_id"`
	Merge            string            `json:"merge"`
	RequireUnchanged []string          `json:"require_unchanged,omitempty"`
	Labels           map[string]string `json:"labels,omitempty"`
	Prefix           string            `json:"prefix"`
	After            string            `json:"after"`
	// Limit is that of a listing, or the number of events after which a watch returns.
	Limit     int   `json:"limit"`
	TimeoutMs int64 `json:"timeout_ms"`
	// Save is that of a commit or a run.
	Save []string `json:"save,omitempty"`
	// Scripts has the work of each execution of a run, for sh in its mount. Directory is the scratch directory.
	Scripts          []string `json:"scripts,omitempty"`
	Propose          bool     `json:"propose"`
	DiscardOnFailure bool     `json:"discard_on_failure"`
	ReadOnly         bool     `json:"read_only"`
}

type change struct {
	Path    []byte `json:"path"`
	Content string `json:"content"`
	// The file has Content once, and then RepeatCount more times.
	RepeatCount int  `json:"repeat_count"`
	Delete      bool `json:"delete"`
	// Fails makes the content's reader fail in place of its end.
	Fails bool `json:"fails"`
	// SharesReader gives the change the one reader that all such changes of the call share.
	SharesReader bool `json:"shares_reader"`
}

type reply struct {
	// Code is empty after a success.
	Code         string   `json:"code"`
	Message      string   `json:"message"`
	Retryable    bool     `json:"retryable"`
	Generation   uint64   `json:"generation"`
	GenerationID string   `json:"generation_id"`
	Changed      bool     `json:"changed"`
	Replayed     bool     `json:"replayed"`
	Repeated     bool     `json:"repeated"`
	Warnings     []string `json:"warnings"`
	// Names are the conflicting, merged, listed or changed paths, or the listed workspaces.
	Names [][]byte `json:"names"`
	Data  []byte   `json:"data"`
	// KeptPath is that of a run. Its Message, or after a success its Names, has the other mounts that stay.
	KeptPath string `json:"kept_path"`
}

func (r reply) listNames() (names []string) {
	for _, name := range r.Names {
		names = append(names, string(name))
	}
	return names
}

// A driver makes calls through one instance of the tested client.
type driver struct {
	t    *testing.T
	send func(call) reply
}

func startDriver(t *testing.T, options client.Options) driver {
	words := strings.Fields(os.Getenv("SNAPWS_CONFORMANCE_DRIVER"))
	if len(words) == 0 {
		connected, err := client.NewWithOptions(options)
		require.NoError(t, err)
		t.Cleanup(connected.Close)
		return driver{t, func(c call) reply { return callGoClient(t.Context(), connected, c) }}
	}
	command := exec.CommandContext(context.Background(), words[0], words[1:]...)
	command.Env = append(os.Environ(), "SNAPWS_ENDPOINT="+options.Endpoint, "SNAPWS_SOCKET="+options.Socket, "SNAPWS_TOKEN="+options.Token,
		"SNAPWS_CA_FILE="+options.CAFile)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	// A client that leaves a call or a timer running keeps its process from ending.
	t.Cleanup(func() { require.NoError(t, errors.Join(input.Close(), command.Wait())) })
	encoder, decoder := json.NewEncoder(input), json.NewDecoder(output)
	return driver{t, func(c call) (r reply) {
		require.NoError(t, encoder.Encode(c))
		require.NoError(t, decoder.Decode(&r))
		return r
	}}
}

func (d driver) call(c call) reply {
	c.TimeoutMs = cmp.Or(c.TimeoutMs, testcluster.WaitTimeout.Milliseconds())
	return d.send(c)
}

// requireCode makes a call that must end with the error code expected, or succeed for "".
func (d driver) requireCode(expected client.Code, c call) reply {
	d.t.Helper()
	r := d.call(c)
	require.Equal(d.t, string(expected), r.Code, "%s: %s", c.Operation, r.Message)
	require.Equal(d.t, expected == "unavailable" || expected == "busy" || expected == "no_space", r.Retryable, c.Operation)
	return r
}

func callGoClient(ctx context.Context, connected *client.Client, c call) reply {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(c.TimeoutMs)*time.Millisecond)
	defer cancel()
	r, err := dispatchCall(ctx, connected, c)
	if failure, ok := errors.AsType[*client.Error](err); ok {
		r = reply{Code: string(failure.Code), Message: failure.Message, Retryable: failure.Code.IsRetryable(), KeptPath: r.KeptPath}
		for _, conflict := range failure.Conflicts {
			r.Names = append(r.Names, []byte(conflict.Path))
		}
	} else if err != nil {
		r = reply{Code: "an error of another type", Message: err.Error()}
	}
	return r
}

func convertCommit(result client.CommitResult, err error) (reply, error) {
	r := reply{
		Generation: result.Generation, GenerationID: result.GenerationID, Changed: result.Changed, Replayed: result.Replayed,
		Repeated: result.Repeated, Warnings: result.Warnings,
	}
	for _, path := range result.MergedPaths {
		r.Names = append(r.Names, []byte(path))
	}
	return r, err
}

func convertChanges(changes []change) (converted []client.FileChange) {
	sharedReader := strings.NewReader("shared")
	for _, c := range changes {
		content := io.Reader(strings.NewReader(strings.Repeat(c.Content, 1+c.RepeatCount)))
		if c.Fails {
			content = io.MultiReader(content, iotest.ErrReader(errors.New("the producer failed")))
		} else if c.SharesReader {
			content = sharedReader
		}
		converted = append(converted, client.FileChange{Path: string(c.Path), Content: content, Delete: c.Delete})
	}
	return converted
}

func dispatchCall(ctx context.Context, connected *client.Client, c call) (r reply, err error) {
	switch c.Operation {
	case "create":
		result, err := connected.Create(ctx, c.Workspace, client.CreateOptions{RequestID: c.RequestID})
		return reply{Generation: result.Generation, GenerationID: result.GenerationID, Replayed: result.Replayed}, err
	case "commit_files":
		return convertCommit(connected.CommitFiles(ctx, c.Workspace, convertChanges(c.Changes), client.CommitFilesOptions{
			BaseGeneration: c.Generation, GenerationID: c.GenerationID, RequestID: c.RequestID, Merge: client.MergeMode(c.Merge), RequireUnchanged: c.RequireUnchanged,
		}))
	case "read_file":
		var content bytes.Buffer
		result, err := connected.ReadFile(ctx, c.Workspace, string(c.Path), &content, client.ReadOptions{Generation: c.Generation})
		return reply{Generation: result.Generation, GenerationID: result.GenerationID, Data: content.Bytes()}, err
	case "list_files":
		listing, err := connected.ListFiles(ctx, c.Workspace, "", client.ListOptions{Recursive: true})
		for _, entry := range listing.Entries {
			r.Names = append(r.Names, []byte(entry.Path))
		}
		return reply{Generation: listing.Generation, GenerationID: listing.GenerationID, Names: r.Names}, err
	case "watch":
		for event, err := range connected.Watch(ctx, c.Workspace, client.WatchOptions{After: &c.Generation, GenerationID: c.GenerationID}) {
			for _, change := range event.Changes {
				r.Names = append(r.Names, []byte(change.Path))
			}
			if c.Limit--; err != nil || c.Limit == 0 {
				return reply{Generation: event.Generation, GenerationID: event.GenerationID, Names: r.Names}, err
			}
		}
	case "list_workspaces":
		for workspace, err := range connected.IterateWorkspaces(ctx, client.WorkspaceFilter{Prefix: c.Prefix, Labels: c.Labels, After: c.After, Limit: c.Limit}) {
			if r.Names = append(r.Names, []byte(workspace.Name)); err != nil {
				return r, err
			}
		}
	case "update_labels":
		_, err = connected.UpdateLabels(ctx, c.Workspace, c.Labels)
	case "set_quota":
		_, err = connected.SetQuota(ctx, c.Prefix, client.QuotaLimits{Workspaces: new(int64(c.Limit))})
	case "mount":
		mount, err := connected.Mount(ctx, c.Workspace, c.Directory, client.MountOptions{})
		return reply{Generation: mount.Generation}, err
	case "commit":
		return convertCommit(connected.Commit(ctx, c.Directory, client.CommitOptions{RequestID: c.RequestID, Merge: client.MergeMode(c.Merge), Save: c.Save}))
	case "run":
		return runScripts(ctx, connected, c)
	case "unmount":
		err = connected.Unmount(ctx, c.Directory, client.UnmountOptions{})
	default:
		err = errors.ErrUnsupported
	}
	return r, err
}

func runScripts(ctx context.Context, connected *client.Client, c call) (reply, error) {
	options := client.RunOptions{
		ScratchDirectory: c.Directory, Retries: len(c.Scripts) - 1, Propose: c.Propose, DiscardOnFailure: c.DiscardOnFailure,
		Mount: client.MountOptions{ReadOnly: c.ReadOnly}, Commit: client.CommitOptions{RequireUnchanged: c.RequireUnchanged, Save: c.Save},
	}
	result, err := connected.Run(ctx, c.Workspace, options, func(ctx context.Context, mount client.Mount) error {
		command := exec.CommandContext(ctx, "sh", "-ec", c.Scripts[0])
		if command.Dir, c.Scripts = mount.Path, c.Scripts[1:]; command.Run() != nil {
			return &client.Error{Code: client.ErrCommandFailed, Message: "the script failed"}
		}
		return nil
	})
	r := reply{Generation: result.Generation, KeptPath: result.KeptPath}
	for _, path := range result.LeftPaths {
		r.Names = append(r.Names, []byte(path))
	}
	return r, err
}
