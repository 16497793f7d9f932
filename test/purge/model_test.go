//go:build integration

package purge

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/test/testcluster"
)

var modelSeedCount = flag.Uint64("seeds", 1, "the number of histories of the purge model")

// A cellsModel knows only which name introduced each marker. It asks storage which workspaces exist, so a failed call needs no verdict.
type cellsModel struct {
	*fixture
	choices *rand.Rand
	// markers is by workspace name.
	markers   map[string][]string
	nameCount int
	// backupLocation and backupName are those of the next restore, or empty.
	backupLocation, backupName string
}

const modelCellCount = 3

func (m *cellsModel) newName(prefix string) string {
	m.nameCount++
	return fmt.Sprintf("cell%d/%s%d", m.choices.IntN(modelCellCount), prefix, m.nameCount)
}

// pickWorkspace creates a workspace if there is none.
func (m *cellsModel) pickWorkspace() string {
	workspaces, err := m.api.ListWorkspaces(m.t.Context())
	require.NoError(m.t, err)
	workspaces = slices.DeleteFunc(workspaces, func(workspace client.Workspace) bool { return strings.Contains(workspace.Name, "/full/") })
	if len(workspaces) == 0 || m.choices.IntN(8) == 0 {
		name := m.newName("w")
		m.Create(name, "")
		return name
	}
	return workspaces[m.choices.IntN(len(workspaces))].Name
}

// runStep accepts a refusal, and no other failure.
func (m *cellsModel) runStep(arguments ...string) (isApplied bool) {
	output, exitCode := m.RunCLI(m.Executors[0], append(arguments, "--json")...)
	m.t.Logf("%q exited %d", arguments, exitCode)
	require.NotContains(m.t, output, `"internal"`)
	return exitCode == 0
}

// newFiles returns a change that conflicts with any other, and has a marker of name, inline or in a pack.
func (m *cellsModel) newFiles(name string) map[string]string {
	marker, content := m.newSecret()
	m.markers[name] = append(m.markers[name], marker)
	return map[string]string{"shared": m.newRandomText(20), fmt.Sprint("secret", m.choices.IntN(2)): content + m.newRandomText(m.choices.IntN(2)<<20)}
}

func (m *cellsModel) commitSecret() {
	name := m.pickWorkspace()
	m.commitFiles(m.Executors[0], name, "", m.newFiles(name))
}

// forkWorkspace lets a quota refuse some forks.
func (m *cellsModel) forkWorkspace() {
	m.runStep("fork", m.pickWorkspace(), m.newName([]string{"w", "w", "full/w"}[m.choices.IntN(3)]))
}

// failMerge changes both sides of a new fork, so that the merge conflicts.
func (m *cellsModel) failMerge() {
	source := m.pickWorkspace()
	m.nameCount++
	name := fmt.Sprint(source[:strings.Index(source, "/")], "/w", m.nameCount)
	if m.runStep("fork", source, name) {
		m.commitFiles(m.Executors[0], name, "", m.newFiles(name))
		m.commitFiles(m.Executors[0], source, "", map[string]string{"shared": m.newRandomText(20)})
		require.False(m.t, m.runStep("merge", source, "--fork", name))
	}
}

// commitToFork follows a commit that has uploaded the content to the source, and conflicted.
func (m *cellsModel) commitToFork() {
	source, name := m.pickWorkspace(), m.newName("w")
	mount := m.Mount(m.Executors[0], source, client.MountOptions{})
	m.commitFiles(m.Executors[0], source, "", map[string]string{"shared": m.newRandomText(20)})
	m.writeFiles(mount.Path, m.newFiles(name))
	require.False(m.t, m.runStep("commit", mount.Path))
	require.True(m.t, m.runStep("commit", mount.Path, "--to-fork", name))
	m.unmount(m.Executors[0], mount)
}

// expireWorkspace relies on a retention of 0.
func (m *cellsModel) expireWorkspace() {
	m.runStep("delete", m.pickWorkspace())
	m.runStep("gc")
}

func (m *cellsModel) createBackup() (location, name string) {
	var summary struct{ Name string }
	location = m.NewDirectory()
	output := testcluster.RunTool(m.t, m.Binary, "backup", "create", location, "--json", "--identity-dir", m.ListCell(0)[0].IdentityDirectory)
	require.NoError(m.t, json.Unmarshal([]byte(output), &summary))
	return location, summary.Name
}

// backUpOrRestore alternately backs up every cell, and restores one.
func (m *cellsModel) backUpOrRestore() {
	if m.backupName == "" {
		m.backupLocation, m.backupName = m.createBackup()
		return
	}
	cell, executor := m.choices.IntN(modelCellCount), m.Executors[0]
	m.t.Log("restoring cell", cell)
	m.ListCell(cell)[0].Stop()
	restored := m.FoundCell(cell, m.backupLocation, m.backupName)[0]
	if m.backupName = ""; cell == 0 {
		executor.Stop()
		membership, err := identity.ReadMembership(restored.IdentityDirectory)
		require.NoError(m.t, err)
		require.NoError(m.t, identity.WriteMembership(executor.IdentityDirectory, membership))
		executor.Start()
		executor.WaitReady()
	}
	testcluster.WaitUntil(m.t, "the restored cell is open", func() bool {
		return (cell == 0 || m.runStep("cluster", "add-cell", "--identity-dir", restored.IdentityDirectory)) && m.runStep("namespace", "list") && m.runStep("list")
	})
	for _, arguments := range [][]string{{"confirm-executors", executor.Name}, {"discard-lost"}, {"declare-origins", "--confirm"}} {
		require.True(m.t, m.runStep(slices.Concat([]string{"cluster"}, arguments, []string{"--identity-dir", restored.IdentityDirectory})...))
	}
}

// purgeName purges a name and each fork that this lists, and then searches every node and a new backup for the name's markers.
func (m *cellsModel) purgeName(name string) {
	testcluster.WaitUntil(m.t, "nothing remains of "+name, func() bool {
		result, err := m.api.DeleteAndPurge(m.t.Context(), name)
		require.True(m.t, err == nil || client.GetCode(err).IsRetryable(), err)
		for _, holder := range result.Remaining {
			if holder.Kind == "fork" {
				m.runStep("delete", holder.Name, "--purge")
			}
		}
		return err == nil && len(result.Remaining) == 0
	})
	m.t.Log("purged", name)
	require.Empty(m.t, findMarkers(m.t, m.ListNodes(), m.markers[name]...), name)
	location, _ := m.createBackup()
	require.Empty(m.t, newSearcher(m.t, m.markers[name]...).searchDirectory(location), name)
}

func TestEmptyRemainingMeansThatNoFileOfThreeCellsHasTheContent(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Config{
				CellCount: modelCellCount, StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy, StorageFlags: []string{"--retention=0s"},
			})
			m := &cellsModel{
				fixture: &fixture{Cluster: cluster, t: t, api: cluster.Executors[0].Client, random: rand.NewChaCha8([32]byte{})},
				choices: rand.New(rand.NewPCG(seed, 0)), markers: map[string][]string{},
			}
			for cell := range modelCellCount {
				namespace := fmt.Sprint("cell", cell)
				require.True(t, m.runStep("namespace", "create", namespace, "--cell", strconv.Itoa(cell)))
				m.Create(namespace+"/full/only", "")
				require.True(t, m.runStep("quota", "set", namespace+"/full/", "--workspaces", "1"))
			}
			steps := []func(){
				m.commitSecret, m.commitSecret, m.forkWorkspace, m.forkWorkspace, m.forkWorkspace, m.failMerge, m.commitToFork, m.expireWorkspace, m.backUpOrRestore,
			}
			for range 2 {
				m.commitSecret()
				for _, index := range slices.Concat(m.choices.Perm(len(steps)), m.choices.Perm(len(steps))) {
					steps[index]()
				}
				names := slices.Sorted(maps.Keys(m.markers))
				for _, index := range m.choices.Perm(len(names))[:min(len(names), 2)] {
					m.purgeName(names[index])
				}
			}
		})
	}
}
