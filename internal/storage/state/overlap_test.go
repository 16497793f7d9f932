package state_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/state/statetest"
)

func TestStageListsEveryConflictWithADirectCommit(t *testing.T) {
	s, files := newScript(t), strings.Join(listFiles(100, 100)[2:], " ")
	s.runLines(`
		create w top/ top/00000/ => 1
		mount big w => 1
		mount small w => 1
		stage big ` + files + `
		stage big z=1
		step big => in progress
		commit small ` + files + ` => 2`)
	require.Len(t, s.Apply(s.mounts["big"].command).Error.GetConflicts(), 100)
}

// TestForkOfAnInvalidGenerationCanBeRepaired uses the rules of version 1 to publish d/x without d.
func TestForkOfAnInvalidGenerationCanBeRepaired(t *testing.T) {
	s := &script{Cluster: statetest.NewAtVersion1(t), workspaceIDs: map[string][]byte{}, mounts: map[string]*scriptMount{}}
	s.runLines(`
		create w => 1
		mount small w => 1
		mount first w => 1
		commit first d/ => 2
		mount big w => 2
		stage big -d e=1
		stage big f=1
		step big => in progress
		commit small d/ d/x=1 => 3
		finish big => 4
		read w => d/x=1 e=1 f=1`)
	s.RaiseFormatVersion()
	s.runLines(`
		fork w copy => 1
		fork copy f => 1
		mount m f => 1
		commit m d/ => 2
		commit m -d +base:2 => invalid_argument
		commit m -d -d/x +base:2 => 3
		read f => e=1 f=1`)
}
