package cli

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/admin/adminclient"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const membershipPollInterval = 200 * time.Millisecond

type membershipCall = func(context.Context, pbconnect.StorageServiceClient) (*pb.MembershipProgress, error)

func (a *app) newClusterAddCommand() *cobra.Command {
	return a.newMembershipCommand("add", `Add a storage node to the running cluster

Issue the new node's identity, start it, and run this command with that identity. It
returns once packs have the redundancy of the larger cluster and the node votes.
The change continues if the command is interrupted; run it again to wait.`,
		"snapws cluster add --identity-dir /etc/snapws/storage",
		func(_ context.Context, self *identity.Identity, storage *storageclient.Client, _ []string) (membershipCall, error) {
			member := findMemberByName(storage.GetMembership(), self.Name)
			if member == nil {
				return nil, apierror.New(apierror.InvalidArgument, "%q does not list the address of %q", self.Directory, self.Name)
			}
			return func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.MembershipProgress, error) {
				return api.AddMember(ctx, &pb.AddMemberRequest{Member: member})
			}, nil
		})
}

func (a *app) newClusterRemoveCommand() *cobra.Command {
	return a.newMembershipCommand("remove NAME", `Remove a storage node, running or dead, from the cluster

It returns once other nodes hold the node's packs and the node no longer votes.
Its name is then revoked. Only then stop the node and erase its disk.
Use the identity of any storage node of its cell.
The change continues if the command is interrupted; run it again to wait.`,
		"snapws cluster remove storage-3 --identity-dir /etc/snapws/storage",
		func(ctx context.Context, _ *identity.Identity, storage *storageclient.Client, arguments []string) (membershipCall, error) {
			status, err := storageclient.CallLeader(ctx, storage, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.MembershipProgress, error) {
				return api.RemoveMember(ctx, &pb.RemoveMemberRequest{}) // No member has the empty name, so this only reads.
			})
			if err == nil && findMemberByName(status.GetMembership(), arguments[0]) == nil {
				err = apierror.New(apierror.NotFound, "the cluster has no storage node %q", arguments[0])
			}
			return func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.MembershipProgress, error) {
				return api.RemoveMember(ctx, &pb.RemoveMemberRequest{Name: arguments[0]})
			}, err
		})
}

func findMemberByName(membership *pb.Membership, name string) *pb.Member {
	if index := slices.IndexFunc(membership.GetMembers(), func(member *pb.Member) bool { return member.GetName() == name }); index >= 0 {
		return membership.GetMembers()[index]
	}
	return nil
}

func connectToStorage(identityDirectory string) (*identity.Identity, *cellclient.Set, error) {
	self, err := identity.Load(identityDirectory)
	if err != nil {
		return nil, nil, apierror.New(apierror.InvalidArgument, "%w", err)
	}
	cells, err := adminclient.OpenCells(self, transport.NewClient(self, identity.Storage))
	if err != nil {
		return nil, nil, apierror.New(apierror.InvalidArgument, "%w", err)
	}
	return self, cells, nil
}

// newAdministratorCommand returns a command that calls the storage nodes directly, because an executor's identity may not change the membership.
// It acts in the cell of that identity.
func (a *app) newAdministratorCommand(usage, description, example string,
	run func(context.Context, *identity.Identity, *storageclient.Client, []string) error,
) *cobra.Command {
	return a.newCellsCommand(usage, description, example, func(ctx context.Context, self *identity.Identity, cells *cellclient.Set, arguments []string) error {
		return run(ctx, self, cells.GetHome().Storage, arguments)
	})
}

// newCellsCommand is newAdministratorCommand for a command that spans the cells.
func (a *app) newCellsCommand(usage, description, example string,
	run func(context.Context, *identity.Identity, *cellclient.Set, []string) error,
) *cobra.Command {
	var identityDirectory string
	command := a.newCommand(usage, description, example, func(ctx context.Context, arguments []string) error {
		if identityDirectory == "" {
			return newUsageError("--identity-dir is required")
		}
		self, cells, err := connectToStorage(identityDirectory)
		if err != nil {
			return err
		}
		return run(ctx, self, cells, arguments)
	})
	command.Flags().StringVar(&identityDirectory, "identity-dir", "", "`directory` of a storage node's certificate (required)")
	return command
}

func (a *app) newMembershipCommand(usage, description, example string,
	prepareCall func(context.Context, *identity.Identity, *storageclient.Client, []string) (membershipCall, error),
) *cobra.Command {
	return a.newAdministratorCommand(usage, description, example, func(
		ctx context.Context, self *identity.Identity, storage *storageclient.Client, arguments []string,
	) error {
		call, err := prepareCall(ctx, self, storage, arguments)
		if err != nil {
			return err
		}
		membership, err := a.waitForMembership(ctx, storage, call)
		if err != nil {
			return err
		}
		var names []string
		for _, member := range membership.GetMembers() {
			names = append(names, member.GetName())
		}
		return a.printApplied(map[string]any{"members": names}, func(out *textWriter) {
			out.printLine("The cluster has %d storage nodes: %q", len(names), names)
		})
	})
}

func (a *app) waitForMembership(ctx context.Context, storage *storageclient.Client, call membershipCall) (*pb.Membership, error) {
	for waitingFor := ""; ; {
		progress, err := storageclient.CallLeader(ctx, storage, call)
		if err != nil && waitingFor != "" {
			err = apierror.New(apierror.OutcomeUnknown, "the change continues, and was waiting for %s: %w", waitingFor, err)
		}
		if err != nil || progress.GetWaitingFor() == "" {
			return progress.GetMembership(), err
		}
		if progress.GetWaitingFor() != waitingFor && !a.json && isTerminal(os.Stderr) {
			fmt.Fprintln(os.Stderr, "Waiting for", escapeText(progress.GetWaitingFor()))
		}
		waitingFor = progress.GetWaitingFor()
		time.Sleep(membershipPollInterval)
	}
}
