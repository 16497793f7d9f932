package cells

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/test/testcluster"
)

func (f *fixture) createBackup() (location, name string) {
	var summary struct{ Name string }
	location = f.NewDirectory()
	f.runJSON(0, &summary, "backup", "create", location, "--identity-dir", f.ListCell(0)[0].IdentityDirectory)
	return location, summary.Name
}

// moveToCellZero gives the executor the addresses of a restored cell 0, as an operator does.
func (f *fixture) moveToCellZero(executor *testcluster.Node) {
	executor.Stop()
	membership, err := identity.ReadMembership(f.Dev.GetAuthorityDirectory())
	require.NoError(f.t, err)
	require.NoError(f.t, identity.WriteMembership(executor.IdentityDirectory, membership))
	executor.Start()
	executor.WaitReady()
}

func TestNamespaceKeepsItsCellAfterARestoreOfCellZero(t *testing.T) {
	f, ctx := startCells(t, testcluster.Config{CellCount: 3, ExecutorCount: 3}), t.Context()
	location, name := f.createBackup()
	for cell, namespace := range []string{"lost", "first", "second"} {
		_, err := f.api.CreateNamespace(ctx, namespace, client.NamespaceOptions{Cell: &cell})
		require.NoError(t, err)
		f.Create(namespace+"/a", "")
		f.commitFile(f.Executors[1], namespace+"/a", namespace)
	}
	directory := f.mountChanged(f.Executors[0], "first/a", "changed")
	// This assignment is lost with cell 0, and reaches cell 1 only after the namespace has been assigned again.
	claim, claimed := f.Executors[2].BlockAt("cells.before-claim"), make(chan error)
	claimContext, cancelClaim := context.WithCancel(ctx)
	defer cancelClaim()
	go func() {
		_, err := f.Executors[2].Client.CreateNamespace(claimContext, "raced", client.NamespaceOptions{Cell: new(1)})
		claimed <- err
	}()
	claim.WaitForHits(1)

	f.stopCell(0)
	f.stopCell(2)
	f.FoundCell(0, location, name)
	f.moveToCellZero(f.Executors[0])
	f.requireUnassigned("second", 1)
	requireUnavailable(t, func(ctx context.Context) (any, error) { return f.api.ReadLog(ctx, "lost/a", client.LogOptions{}) })
	requireUnavailable(t, f.api.ListNamespaces)
	_, err := f.api.Commit(ctx, directory, client.CommitOptions{})
	require.NoError(t, err)

	f.StartAll()
	require.Equal(t, map[string]int{"zero": 0, "one": 1, "two": 2, "first": 1, "second": 2}, f.getCells())
	for _, namespace := range []string{"raced", "lost"} {
		_, err = f.api.CreateNamespace(ctx, namespace, client.NamespaceOptions{Cell: new(2)})
		require.NoError(t, err)
		f.Create(namespace+"/b", "")
		f.commitFile(f.Executors[0], namespace+"/b", namespace)
	}
	claim.Disable()
	require.ErrorIs(t, <-claimed, client.ErrAlreadyExists)
	f.moveToCellZero(f.Executors[1]) // Its copy of the map still has "lost" in cell 0.
	f.requireFile(f.Executors[1].Client, "lost/b", "lost")
	f.requireFile(f.Executors[1].Client, "second/a", "second")
	f.runJSON(0, nil, "verify")
}

func TestRestoreOfOneCellFencesOnlyItsMounts(t *testing.T) {
	f, ctx := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1}), t.Context()
	executor, directories := f.Executors[0], map[string]string{}
	for _, workspace := range []string{"zero/a", "one/a"} {
		f.Create(workspace, "")
		f.commitFile(executor, workspace, "saved")
	}
	location, name := f.createBackup()
	var report struct{ Cells []struct{ Backups []string } }
	f.runJSON(0, &report, "backup", "list", location)
	require.Equal(t, []struct{ Backups []string }{{[]string{name}}, {[]string{name}}}, report.Cells)
	f.runJSON(0, nil, "backup", "verify", location)
	f.runJSON(0, nil, "namespace", "create", "later", "--cell", "1")
	f.Create("later/a", "")
	for _, workspace := range []string{"zero/a", "one/a", "later/a"} {
		f.commitFile(executor, workspace, "newer")
		directories[workspace] = f.mountChanged(executor, workspace, "unsaved")
	}

	f.stopCell(1)
	restored := f.FoundCell(1, location, name)[0]
	f.runJSON(0, nil, "cluster", "add-cell", "--identity-dir", restored.IdentityDirectory)
	f.requireFile(f.api, "one/a", "saved")
	_, err := f.api.Commit(ctx, directories["zero/a"], client.CommitOptions{})
	require.NoError(t, err)
	for _, workspace := range []string{"one/a", "later/a"} {
		_, err = f.api.Commit(ctx, directories[workspace], client.CommitOptions{})
		require.ErrorIs(t, err, client.ErrHistoryLost, workspace)
	}
	_, err = f.api.Commit(ctx, directories["one/a"], client.CommitOptions{ToFork: "zero/rescue"})
	require.NoError(t, err)
	f.Create("later/a", "")
	require.Equal(t, 1, f.getCells()["later"])

	// The backup also starts a new deployment.
	copied := testcluster.Start(t, testcluster.Config{CellCount: 2, StorageCount: 1, ExecutorCount: 1, BackupLocation: location, BackupName: name})
	for _, workspace := range []string{"zero/a", "one/a"} {
		f.requireFile(copied.Executors[0].Client, workspace, "saved")
	}
}

func TestBackupLocationWithoutACellIsNotIntact(t *testing.T) {
	f := startCells(t, testcluster.Config{CellCount: 3, ExecutorCount: 1})
	location, name := f.createBackup()
	// The location then has what a first backup leaves while cell 1 is down.
	require.NoError(t, os.RemoveAll(filepath.Join(location, "cell-1")))
	var listing struct{ Cells []struct{ Backups []string } }
	f.runJSON(0, &listing, "backup", "list", location)
	require.Equal(t, []struct{ Backups []string }{{[]string{name}}, {[]string{}}, {[]string{name}}}, listing.Cells)

	require.NoError(t, os.RemoveAll(filepath.Join(location, "cell-2", "state")))
	var report struct{ Problems []string }
	f.runJSON(1, &report, "backup", "verify", location)
	require.Equal(t, "cell 1: the location has no backup", report.Problems[0])
	require.Contains(t, report.Problems[1], "cell 2: backup")
}

func TestPartialBackupIsNotListedAndPrunesNothing(t *testing.T) {
	f := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1})
	location, first := f.createBackup()
	arguments := []string{"backup", "create", location, "--identity-dir", f.ListCell(0)[0].IdentityDirectory, "--keep"}
	var listing struct{ Backups []string }
	// The location takes no further record of cell 1.
	records := filepath.Join(location, "cell-1", "backups")
	require.NoError(t, os.Rename(records, records+".moved"))
	require.NoError(t, os.WriteFile(records, nil, 0o600))
	_, exitCode := f.RunCLI(f.Executors[0], append(arguments, "1")...)
	require.NotZero(t, exitCode)
	require.NoError(t, os.Remove(records))
	require.NoError(t, os.Rename(records+".moved", records))
	for _, command := range []string{"list", "verify"} {
		f.runJSON(0, &listing, "backup", command, location)
		require.Equal(t, []string{first}, listing.Backups)
	}

	var second struct{ Name string }
	f.runJSON(0, &second, append(arguments, "2")...)
	f.runJSON(0, &listing, "backup", "list", location)
	require.Equal(t, []string{first, second.Name}, listing.Backups, "the partial backup does not count")

	require.NoError(t, os.Remove(filepath.Join(location, "backups", first)))
	require.NoError(t, os.Remove(filepath.Join(records, second.Name)))
	f.runJSON(1, nil, "backup", "verify", location)
}

func TestRestoreRevokesTheIdentitiesThatTheOperatorHasDeleted(t *testing.T) {
	f := startCells(t, testcluster.Config{CellCount: 1, ExecutorCount: 2})
	f.Create("zero/a", "")
	location, name := f.createBackup()
	retired := f.Executors[1]
	f.runJSON(0, nil, "cluster", "revoke", retired.Name, "--identity-dir", f.ListCell(0)[0].IdentityDirectory)
	f.stopCell(0)
	for _, executor := range f.Executors { // A development cluster keeps no copies of identities.
		f.runJSON(0, nil, "cluster", "issue", "--dir", f.Dev.GetAuthorityDirectory(), "--zone", executor.Zone, executor.Name)
	}
	require.NoError(t, os.RemoveAll(filepath.Join(f.Dev.GetAuthorityDirectory(), "nodes", retired.Name)))

	restored := f.FoundCell(0, location, name)[0]
	f.moveToCellZero(f.Executors[0])
	_, err := f.api.ReadLog(t.Context(), "zero/a", client.LogOptions{})
	require.NoError(t, err)
	retired.Stop()
	membership, err := identity.ReadMembership(restored.IdentityDirectory)
	require.NoError(t, err)
	require.NoError(t, identity.WriteMembership(retired.IdentityDirectory, membership))
	retired.Start()
	testcluster.WaitUntil(t, "the revoked executor is refused", func() bool {
		_, err = retired.Client.ReadLog(t.Context(), "zero/a", client.LogOptions{})
		require.Error(t, err)
		return client.GetCode(err) == client.ErrPermissionDenied
	})
}

func TestBackupOfAnAbandonedHistoryIsRefused(t *testing.T) {
	f := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1})
	olderLocation, olderName := f.createBackup()
	f.runJSON(0, nil, "namespace", "create", "acme", "--cell", "0")
	newerLocation, newerName := f.createBackup()
	f.stopCell(0)
	f.FoundCell(0, olderLocation, olderName)
	f.moveToCellZero(f.Executors[0])
	f.runJSON(0, nil, "namespace", "create", "acme", "--cell", "1")
	f.stopCell(0)
	_, err := f.Dev.FoundCell(t.Context(), 0, newerLocation, newerName)
	require.ErrorContains(t, err, `namespace "acme" in cell 0, and it is now in cell 1`)

	f.stopCell(1)
	_, err = f.Dev.FoundCell(t.Context(), 0, newerLocation, newerName)
	require.ErrorContains(t, err, "cell 1 may have got one of its namespaces")
}

func TestOtherCellLearnsTheAddressesOfARestoredCellZero(t *testing.T) {
	f := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1})
	location, name := f.createBackup()
	directory := f.ListCell(1)[0].IdentityDirectory
	previous, err := identity.ReadMembership(identity.GetCellDirectory(directory, 0))
	require.NoError(t, err)
	f.stopCell(0)
	f.stopCell(1)
	restored := f.FoundCell(0, location, name)[0]
	require.NoError(t, identity.WriteCell(directory, previous)) // Only a development cluster updates this file.
	f.ListCell(1)[0].Start()
	testcluster.WaitUntil(t, "cell 1 has the new address", func() bool {
		membership, err := identity.ReadMembership(identity.GetCellDirectory(directory, 0))
		require.NoError(t, err)
		return membership.GetMembers()[0].GetAddress() == restored.Address
	})
	f.runJSON(0, nil, "backup", "create", f.NewDirectory(), "--identity-dir", directory)
}

// Both cells lose the namespaces, and a backup brings them back. The map then has one in another cell, and lacks the other.
func TestRestoredCellYieldsANamespaceThatTheMapHasElsewhere(t *testing.T) {
	f := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1})
	olderLocation, olderName := f.createBackup()
	for _, namespace := range []string{"acme", "unmapped"} {
		f.runJSON(0, nil, "namespace", "create", namespace, "--cell", "1")
		f.Create(namespace+"/a", "")
		f.commitFile(f.Executors[0], namespace+"/a", "abandoned")
	}
	newerLocation, newerName := f.createBackup()
	f.stopCell(0)
	f.stopCell(1)
	f.FoundCell(1, olderLocation, olderName)
	f.FoundCell(0, olderLocation, olderName)
	f.moveToCellZero(f.Executors[0])
	testcluster.WaitUntil(t, "cell 0 has compared the namespaces", func() bool {
		_, err := f.api.ListNamespaces(t.Context())
		return err == nil
	})

	f.stopCell(1)
	restored := f.FoundCell(1, newerLocation, newerName)[0]
	f.runJSON(0, nil, "namespace", "create", "acme", "--cell", "0") // The bootstrap has compared the namespaces by now.
	f.Create("acme/a", "")
	f.commitFile(f.Executors[0], "acme/a", "current")
	f.runJSON(0, nil, "cluster", "add-cell", "--identity-dir", restored.IdentityDirectory)
	testcluster.WaitUntil(t, "the map has the namespace of the renamed workspace", func() bool { return len(f.getCells()) == 5 })
	cells, names := f.getCells(), f.listNames(client.WorkspaceFilter{})
	require.Equal(t, []int{0, 1}, []int{cells["acme"], cells["unmapped"]})
	require.Regexp(t, `^acme/a displaced-[0-9a-f]{12}/acme/a unmapped/a$`, strings.Join(names, " "))
	for index, content := range []string{"current", "abandoned", "abandoned"} {
		f.requireFile(f.api, names[index], content)
	}
	purged, err := f.api.DeleteAndPurge(t.Context(), "acme/a")
	require.NoError(t, err)
	require.Contains(t, purged.Remaining, client.ContentHolder{Kind: "fork", Name: names[1]})
	f.runJSON(0, nil, "verify")
}
