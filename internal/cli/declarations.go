package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

type workspaceOrigin struct {
	Workspace  string `json:"workspace"`
	Source     string `json:"source,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
}

func (a *app) newClusterDeclareOriginsCommand() *cobra.Command {
	request := &pb.DeclareOriginsRequest{}
	command := a.newAdministratorCommand("declare-origins", `Declare which workspaces of unknown origin are forks

A purge lists these as unknown_origin: mostly workspaces that an earlier release
created. Without --confirm, the command only shows each one, with the source that
its records suggest. Correct the list with --fork and --import, and add --confirm.
No purge lists a fork that was declared an import, until --fork declares its source.
Use the identity of any storage node.`,
		"snapws cluster declare-origins --identity-dir /etc/snapws/storage\n"+
			"snapws cluster declare-origins --fork rescue=notes@41 --confirm --identity-dir /etc/snapws/storage",
		func(ctx context.Context, _ *identity.Identity, storage *storageclient.Client, _ []string) error {
			response, err := callLeader(ctx, storage, pbconnect.StorageServiceClient.SubmitOrigins, request)
			if err != nil {
				return err
			}
			return a.printOrigins(response, request.Confirm)
		})
	command.Flags().BoolVar(&request.Confirm, "confirm", false, "record the origins")
	command.Flags().Func("fork", "declare a fork as `WS=SOURCE[@N]`, each by name or ID (repeatable)", func(text string) (err error) {
		workspace, reference, _ := strings.Cut(text, "=")
		source, generation, hasGeneration := strings.Cut(reference, "@")
		if workspace == "" || source == "" {
			return newUsageError("expected WS=SOURCE or WS=SOURCE@GENERATION")
		}
		origin := &pb.NamedOrigin{Workspace: workspace, Source: source}
		if hasGeneration {
			origin.Generation, err = parseGeneration(generation)
		}
		request.Origins = append(request.Origins, origin)
		return err
	})
	command.Flags().Func("import", "declare that `WS` is no fork of the suggested source (repeatable)", func(workspace string) error {
		request.Origins = append(request.Origins, &pb.NamedOrigin{Workspace: workspace})
		return nil
	})
	return command
}

func (a *app) printOrigins(response *pb.DeclareOriginsResponse, isConfirmed bool) error {
	origins, printResult := []workspaceOrigin{}, a.printResult
	for _, origin := range response.GetOrigins() {
		origins = append(origins, workspaceOrigin{origin.GetWorkspace(), origin.GetSource(), origin.GetGeneration()})
	}
	summary := "--confirm would declare the origins of %d workspace(s)"
	if isConfirmed {
		summary, printResult = "Declared the origins of %d workspace(s)", a.printApplied
	}
	return printResult(map[string]any{"origins": origins, "workspace_count": response.GetWorkspaceCount(), "confirmed": isConfirmed}, func(out *textWriter) {
		for _, origin := range origins {
			if origin.Source == "" {
				out.printLine("%s\timport", origin.Workspace)
			} else {
				out.printLine("%s\tfork of %s at generation %d", origin.Workspace, origin.Source, origin.Generation)
			}
		}
		out.printLine(summary, response.GetWorkspaceCount())
	})
}

func (a *app) newClusterConfirmExecutorsCommand() *cobra.Command {
	return a.newAdministratorCommand("confirm-executors NAME...", `Name every executor after declare-lost or a restore

Storage may have lost its only record of an executor, so a purge lists
unknown_executors until this command has run. Name each executor that has a cache,
also a stopped one. Purges then list it until it has answered or is revoked.
Use the identity of any storage node.`,
		"snapws cluster confirm-executors executor-0 executor-1 --identity-dir /etc/snapws/storage",
		func(ctx context.Context, _ *identity.Identity, storage *storageclient.Client, names []string) error {
			if _, err := callLeader(ctx, storage, pbconnect.StorageServiceClient.SubmitExecutors, &pb.ConfirmExecutors{Names: names}); err != nil {
				return err
			}
			return a.printApplied(map[string]any{"executors": names}, func(out *textWriter) { out.printLine("Confirmed %d executor(s)", len(names)) })
		})
}

func (a *app) newClusterDiscardLostCommand() *cobra.Command {
	return a.newAdministratorCommand("discard-lost", `Erase from executors' caches what declare-lost or a restore has lost

A cache may have the only copy of a lost generation, so first save what you need
with commit --to-fork. Such a generation may also have purged content, so a purge
lists lost_history until this command has run. Open mounts keep their files.
Use the identity of any storage node.`,
		"snapws cluster discard-lost --identity-dir /etc/snapws/storage",
		func(ctx context.Context, _ *identity.Identity, storage *storageclient.Client, _ []string) error {
			if _, err := callLeader(ctx, storage, pbconnect.StorageServiceClient.DiscardLost, &pb.DiscardLostRequest{}); err != nil {
				return err
			}
			return a.printApplied(map[string]any{"discarded": true}, func(out *textWriter) { out.printLine("Executors now erase the lost generations") })
		})
}

func callLeader[Request, Response any](
	ctx context.Context, storage *storageclient.Client,
	call func(pbconnect.StorageServiceClient, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	return storageclient.CallLeader(ctx, storage, func(ctx context.Context, api pbconnect.StorageServiceClient) (*Response, error) {
		return call(api, ctx, request)
	})
}
