package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// stepCommit applies command once. If s.isGuarded, it applies the copy that a leader would append.
func (s *script) stepCommit(command *pb.Command) *pb.Result {
	if !s.isGuarded {
		return s.Step(command)
	}
	if command.RequestId == nil {
		command.RequestId, command.IssuedClock = statetest.NewID(), s.GetClock()
	}
	command = proto.CloneOf(command)
	if err := s.GetView().GuardVersion1Commit(command); err != nil {
		return &pb.Result{Error: apierror.ToProto(err)}
	}
	return s.Step(command)
}

func newGuardedScript(t *testing.T) *script {
	return &script{Cluster: statetest.NewAtVersion1(t), workspaceIDs: map[string][]byte{}, mounts: map[string]*scriptMount{}, isGuarded: true}
}

func TestLeaderGuardsTheCommitsOfVersion1(t *testing.T) {
	for name, lines := range map[string]string{
		"a merged creation of an empty directory is refused, and keeps its key": `
			commit first d/ => 2
			repeat first => 2
			commit second d/ d.txt=1 +key:k => unavailable
			stage second d/
			stage second e=1
			finish second => unavailable
			commit second d/ d/x=1 +key:k => 3
			repeat second => 3`,
		"a merged creation may have its child in the next batch": `
			commit first d/ => 2
			stage second d/
			stage second d/x=1
			finish second => 3`,
		"the first creator conflicts with the second": `
			commit first d/ => 2
			commit second d/ d/x=1 => 3
			commit second -d/x +base:3 => 4
			commit first -d +base:2 => conflict d@4(second)
			commit first d/:700 +base:2 => conflict d@4(second)
			mount later w => 4
			commit later -d => 5`,
		"the second creator conflicts with the first": `
			commit first d/ => 2
			commit second d/ d/x=1 => 3
			commit second -d -d/x +base:3 => conflict d@2(first)
			commit second d/y=1 => 4`,
		"a queued stage is checked before another sender prepares it": `
			commit first d/ => 2
			commit second d/ d/x=1 => 3
			stage second a=1
			stage second -d -d/x +base:3
			step second => in progress
			stage first z=1
			step first => busy
			step second => conflict d@2(first)
			finish first => 4
			read w => d/ d/x=1 z=1`,
		"a directory with one creator can be deleted beside other commits": `
			commit first d/ d/x=1 e/ => 2
			commit second a=1 => 3
			commit first -e +base:2 => 4
			mount third w => 4
			commit third -d/x => 5
			commit first -d +base:2 => 6`,
		"a merged creation waits for a stage that deletes the directory": `
			commit first d/ => 2
			mount large w => 2
			stage large -d e=1
			stage large f=1
			step large => in progress
			commit second d/ d/x=1 => busy
			finish large => 3
			repeat second => conflict d@3(large)
			read w => e=1 f=1`,
		"base_expired does not use up a request key": `
			commit first a=1 +key:applied => 2
			close second
			commit second b=1 +key:applied => 2 replayed
			commit second b=1 +key:k => base_expired
			commit first b=1 +key:k => 3
			close first
			repeat first => 3`,
	} {
		t.Run(name, func(t *testing.T) {
			newGuardedScript(t).runLines("create w => 1\nmount first w => 1\nmount second w => 1\n" + lines)
		})
	}
}

func TestRaisedRetentionKeepsAGenerationWhoseSuccessorVersion1Expired(t *testing.T) {
	s := newGuardedScript(t)
	s.runLines(`
		configure 1m 24h
		create w => 1
		mount old w => 1
		mount m w => 1
		commit m a=1 => 2
		commit m b=1 => 3
		close m
		advance 2m
		gc
		log w => 3 1
		configure 1h 24h
		close old
		gc
		log w => 3 1`)
	expiry := &pb.ExpireGenerations{WorkspaceId: s.workspaceIDs["w"], Generations: []uint64{1}}
	require.NoError(t, s.GetView().GuardVersion1Expiry(expiry))
	require.Empty(t, expiry.Generations)
	s.runLines(`
		advance 1h
		gc
		log w => 3`)
}
