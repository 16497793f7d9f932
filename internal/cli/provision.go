package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/admin/provision"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/proto/pb"
)

const defaultValidity = 365 * 24 * time.Hour

// issuer holds the flags of the commands that use the CA.
type issuer struct {
	directory string
	validity  time.Duration
}

func (i *issuer) addFlags(command *cobra.Command) {
	addNameFlag(command.Flags(), &i.directory, "dir", "`directory` of the cluster's CA (required)")
	i.validity = defaultValidity
	command.Flags().Func("validity", "`duration` for which new certificates are valid (default 8760h)", func(text string) (err error) {
		if i.validity, err = time.ParseDuration(text); err == nil && i.validity <= 0 {
			return errors.New("expected a positive duration")
		}
		return err
	})
	requireFlags(command, "dir")
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		_ = command.MarkFlagRequired(name) // It fails only for a flag that does not exist.
	}
}

type issuedIdentity struct {
	Name              string        `json:"name"`
	Role              identity.Role `json:"role"`
	Zone              string        `json:"zone"`
	IdentityDirectory string        `json:"identity_dir"`
}

// writeIdentities calls write for each subject's directory, and prints the directories and nextStep.
func (a *app) writeIdentities(authority *provision.Authority, subjects []identity.Subject, write func(string, identity.Subject) error, nextStep string) error {
	issued := []issuedIdentity{}
	for _, subject := range subjects {
		directory := authority.GetNodeDirectory(subject.Name)
		if err := write(directory, subject); err != nil {
			return err
		}
		issued = append(issued, issuedIdentity{subject.Name, subject.Role, subject.Zone, directory})
	}
	return a.printApplied(map[string]any{"cluster_id": authority.ClusterID(), "nodes": issued}, func(out *textWriter) {
		out.printLine("NAME\tROLE\tZONE\tIDENTITY DIRECTORY")
		for _, node := range issued {
			out.printLine("%s\t%s\t%s\t%s", node.Name, string(node.Role), node.Zone, formatPath(node.IdentityDirectory))
		}
		out.printLine("\n%s", nextStep)
	})
}

func (a *app) issueIdentities(authority *provision.Authority, subjects []identity.Subject, validity time.Duration, nextStep string) error {
	return a.writeIdentities(authority, subjects, func(directory string, subject identity.Subject) error {
		return authority.IssueIdentity(directory, subject, validity)
	}, nextStep)
}

func (a *app) newClusterInitCommand() *cobra.Command {
	var flags issuer
	var backupName string
	var cell *int
	command := a.newCommand("init NAME,ZONE,HOST:PORT...", `Create a cluster's CA, and the identities of its founding storage nodes

Each argument describes one storage node. Their identities are written to nodes/NAME in
--dir. Keep that directory secret and backed up: no node needs the CA's key.
With --cell, the nodes found the next cell under the CA in --dir, or restore one from --backup.`,
		`snapws cluster init --dir ca \
  storage-0,a,10.0.1.10:7400 storage-1,b,10.0.2.10:7400 storage-2,c,10.0.3.10:7400
snapws cluster init --dir ca --cell 1 \
  storage-3,a,10.0.1.11:7400 storage-4,b,10.0.2.11:7400 storage-5,c,10.0.3.11:7400`,
		func(_ context.Context, arguments []string) error {
			var members []*pb.Member
			var subjects []identity.Subject
			for _, argument := range arguments {
				fields := strings.Split(argument, ",")
				if len(fields) != 3 {
					return newUsageError("storage node is %q, expected NAME,ZONE,HOST:PORT", argument)
				}
				members = append(members, &pb.Member{Name: fields[0], Zone: fields[1], Address: fields[2]})
				subjects = append(subjects, identity.Subject{Name: fields[0], Zone: fields[1], Role: identity.Storage})
			}
			authority, err := foundCell(flags.directory, cell, members, backupName)
			if err != nil {
				return err
			}
			nextStep := "Copy each directory to its node, run 'snapws cluster bootstrap' there once, and start the node."
			if cell != nil && *cell > 0 {
				nextStep += " Then run 'snapws cluster add-cell' on one."
			}
			if names := authority.RevokedNames; len(names) > 0 {
				nextStep += fmt.Sprintf(" The nodes revoke the names in their file 'revoked', whose directories were deleted from nodes/: %s.", strings.Join(names, " "))
			}
			return a.issueIdentities(authority, subjects, flags.validity, nextStep)
		})
	flags.addFlags(command)
	addNameFlag(command.Flags(), &backupName, "backup", "`name` of the backup that the cluster starts from")
	addCellFlag(command.Flags(), &cell, "found or restore the cell with index `N`, under an existing CA")
	return command
}

// foundCell creates the CA too, unless cell is set or is 0 in a directory without one.
func foundCell(directory string, cell *int, members []*pb.Member, backupName string) (*provision.Authority, error) {
	authority, err := provision.LoadAuthority(directory)
	if cell == nil || *cell == 0 && apierror.HasCode(err, apierror.NotFound) {
		return provision.CreateAuthority(directory, members, backupName)
	} else if err != nil {
		return nil, err
	}
	if err := authority.FoundCell(*cell, members, backupName); err != nil {
		return nil, err
	}
	subjects, err := authority.ListNodes(nil)
	for _, subject := range subjects { // Their directories may not have been copied yet.
		if err == nil && subject.Role == identity.Storage {
			err = authority.WriteOtherCells(authority.GetNodeDirectory(subject.Name))
		}
	}
	return authority, err
}

func (a *app) newClusterBootstrapCommand() *cobra.Command {
	var identityDirectory, dataDirectory, backupLocation string
	command := a.newCommand("bootstrap", `Make this storage node a founding member of a new cluster

Run it once on each node that 'cluster init' named, as the node's user, before its first
start. Never run it again: a node that lost its disk, or joins later, is just started.`,
		"snapws cluster bootstrap --identity-dir /etc/snapws/storage --data-dir /var/lib/snapws/storage",
		func(ctx context.Context, _ []string) error {
			if err := provision.Bootstrap(ctx, identityDirectory, dataDirectory, backupLocation); err != nil {
				return err
			}
			return a.printApplied(struct{}{}, func(out *textWriter) {
				out.printLine("Bootstrapped. The cluster starts once all of its founding nodes are running.")
			})
		})
	addNameFlag(command.Flags(), &identityDirectory, "identity-dir", "the node's identity `directory` (required)")
	addNameFlag(command.Flags(), &dataDirectory, "data-dir", "the node's data `directory` (required)")
	addNameFlag(command.Flags(), &backupLocation, "backup-location", "`location` of the backup that 'cluster init --backup' named")
	requireFlags(command, "identity-dir", "data-dir")
	return command
}

func (a *app) newClusterIssueCommand() *cobra.Command {
	var flags issuer
	var zone, address string
	cell := new(0)
	role := identity.Executor
	command := a.newCommand("issue NAME...", `Create the identities of new executors, or of a storage node that will join

Names are unique in a cluster: two running nodes must never share an identity.`,
		`snapws cluster issue --dir ca --zone a executor-0 executor-3
snapws cluster issue --dir ca --role storage --zone a --address 10.0.1.11:7400 storage-3`,
		func(_ context.Context, names []string) error {
			if isStorage := role == identity.Storage; isStorage != (address != "") || isStorage && len(names) > 1 || !isStorage && *cell != 0 {
				return newUsageError("--role storage takes --address and one name, and an executor has no --address or --cell")
			}
			authority, err := provision.LoadAuthority(flags.directory)
			if err != nil {
				return err
			}
			var subjects []identity.Subject
			for _, name := range names {
				subject := identity.Subject{Name: name, Role: role, Zone: zone}
				if err := authority.CheckNewNode(subject); err != nil {
					return err
				}
				subjects = append(subjects, subject)
			}
			nextStep := "Copy each directory to its executor, and start it."
			if role == identity.Storage {
				member := &pb.Member{Name: names[0], Zone: zone, Address: address}
				if authority, err = provision.RegisterMember(flags.directory, *cell, member); err != nil {
					return err
				}
				subjects[0].NodeID = member.GetId()
				nextStep = "Copy the directory to the node, start it without bootstrapping, and run 'snapws cluster add'."
			}
			return a.issueIdentities(authority, subjects, flags.validity, nextStep)
		})
	flags.addFlags(command)
	addChoiceFlag(command, &role, "role", "the nodes' role (default executor)", string(identity.Executor), string(identity.Storage))
	addNameFlag(command.Flags(), &zone, "zone", "the nodes' `zone` (required)")
	addNameFlag(command.Flags(), &address, "address", "`HOST:PORT` at which the storage node is reached")
	addCellFlag(command.Flags(), &cell, "index `N` of the cell that the storage node joins (default 0)")
	requireFlags(command, "zone")
	return command
}

func (a *app) newClusterRenewCommand() *cobra.Command {
	var flags issuer
	command := a.newCommand("renew [NAME...]", `Issue new keys and certificates to some nodes, or to all

A running node uses its new node.pem for each new connection, without a restart.`,
		"snapws cluster renew --dir ca\nsnapws cluster renew --dir ca --validity 720h executor-0",
		func(_ context.Context, names []string) error {
			authority, err := provision.LoadAuthority(flags.directory)
			if err != nil {
				return err
			}
			subjects, err := authority.ListNodes(names)
			if err != nil {
				return err
			}
			return a.issueIdentities(authority, subjects, flags.validity, "Replace node.pem on each of these nodes, by a rename.")
		})
	flags.addFlags(command)
	return command
}

func (a *app) newClusterRotateCommand() *cobra.Command {
	var flags issuer
	command := a.newCommand("rotate-ca STEP", `Replace the cluster's CA without downtime

Run the three steps in order, and install the named file on every node after each:
  trust    creates the next CA, and adds it to ca.pem
  sign     issues each node.pem from the next CA
  retire   removes the previous CA from ca.pem, which revokes its certificates`,
		"snapws cluster rotate-ca --dir ca trust",
		func(_ context.Context, arguments []string) error {
			steps := map[string]func(*identity.Authority) error{
				"trust": (*identity.Authority).TrustNext, "sign": (*identity.Authority).SignWithNext, "retire": (*identity.Authority).RetirePrevious,
			}
			step, ok := steps[arguments[0]]
			if !ok {
				return newUsageError("step is %q, expected trust, sign or retire", arguments[0])
			}
			authority, err := provision.LoadAuthority(flags.directory)
			if err != nil {
				return err
			}
			subjects, err := authority.ListNodes(nil)
			if err != nil {
				return err
			}
			if err := step(authority.Authority); err != nil {
				return err
			}
			if arguments[0] == "sign" {
				return a.issueIdentities(authority, subjects, flags.validity, "Replace node.pem on every node, by a rename, before the next step.")
			}
			return a.writeIdentities(authority, subjects, func(directory string, _ identity.Subject) error { return authority.WriteTrust(directory) },
				"Replace ca.pem on every node, by a rename, before any further step.")
		})
	command.ValidArgs = []string{"trust", "sign", "retire"}
	flags.addFlags(command)
	return command
}

const dataLossWarning = `Commits that only the lost nodes held are gone, although they were acknowledged, and
their generation numbers are used again. If a lost node ever runs again, it can form a
second cluster: destroy its disk and identity. Run 'snapws verify' afterwards.`

func (a *app) newClusterDeclareLostCommand() *cobra.Command {
	var identityDirectory string
	var isAccepted bool
	command := a.newCommand("declare-lost NAME...", `Recover from the permanent loss of a majority of the storage nodes

The named nodes are removed without a quorum. Run it on one survivor, and restart that node
within 15 minutes; it tells the other survivors, which must all be running.
The override is refused, or discarded, if a named node answers before that restart.
It is not needed while a majority runs, nor if only a minority returns with empty disks.

`+dataLossWarning,
		"snapws cluster declare-lost --identity-dir /etc/snapws/storage --accept-data-loss storage-2 storage-3 storage-4",
		func(ctx context.Context, names []string) error {
			if !isAccepted {
				return newUsageError("this can lose data, so it requires --accept-data-loss.\n%s", dataLossWarning)
			}
			if err := provision.DeclareLost(ctx, identityDirectory, names); err != nil {
				return apierror.New(apierror.InvalidArgument, "%w", err)
			}
			return a.printApplied(map[string]any{"lost": names}, func(out *textWriter) {
				out.printLine("Recorded. Restart this node within 15 minutes to apply it.\n\n" + dataLossWarning)
			})
		})
	addNameFlag(command.Flags(), &identityDirectory, "identity-dir", "identity `directory` of the surviving storage node (required)")
	command.Flags().BoolVar(&isAccepted, "accept-data-loss", false, "confirm that acknowledged commits may be lost")
	requireFlags(command, "identity-dir")
	return command
}
