package simulator

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var runsMutations = flag.Bool("mutations", false, "rebuild with each safeguard removed, and require that the checks fail")

// mutation removes one safeguard from the product's source, through the go command's -overlay flag,
// so that the product needs no unsafe switch. Each of tests must then fail.
type mutation struct {
	name              string
	file              string // under internal/storage
	original, mutated string
	testPackage       string
	tests             []string
}

const simulatorPackage = "./test/simulator"

var mutations = []mutation{
	{
		"no fsync of the log", "consensus/store/log.go",
		"if err := s.log.ApplyNoSyncWait(batch, pebble.Sync); err != nil {\n\t\treturn err\n\t}\n\treturn batch.SyncWait()", "return batch.Commit(pebble.NoSync)",
		"./internal/storage/consensus/store", []string{"TestCrashAtEveryWrite"},
	},
	{
		"no fsync of snapshot tables", "consensus/store/snapshot.go",
		"file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})\n" +
			"\tif _, err = io.Copy(file, content); err == nil {\n\t\terr = file.Sync()\n\t}",
		"_, err = io.Copy(file, content)",
		"./internal/storage/consensus/store", []string{"TestCrashAtEveryWrite"},
	},
	{
		"acknowledgement before the fsync", "consensus/replica/replica.go",
		"pending := r.log.pending; len(pending) > 0 {", "pending := r.log.pending; false {",
		simulatorPackage, []string{"TestRandomSchedules"},
	},
	{
		"no recovery rule", "consensus/replica/replica.go",
		"\tr.startPoll()\n\treturn r, nil", "\tr.startPoll()\n\tr.recovery.isCaughtUp = true\n\tr.startRaft(max(r.log.term, 1))\n\treturn r, nil",
		simulatorPackage, []string{
			"TestScenarioForgottenAcknowledgement", "TestScenarioForgottenVote", "TestScenarioDeposedLeader",
			"TestScenarioWholeClusterRestart", "TestScenarioDivergentTail", "TestRandomSchedules",
		},
	},
	{
		"a poll of only a majority", "consensus/replica/recovery.go",
		"if report == nil {", "if report == nil && 2*len(r.recovery.reports) <= len(possibleIDs) {",
		simulatorPackage, []string{"TestScenarioForgottenAcknowledgement", "TestScenarioForgottenVote", "TestScenarioWholeClusterRestart"},
	},
	{
		"no fence", "consensus/replica/recovery.go",
		"r.recovery.fence = position", "r.recovery.fence = nil",
		simulatorPackage, []string{"TestRandomSchedules"},
	},
	{
		"no repeated poll", "consensus/replica/recovery.go",
		"return r.isFenced() && r.leaderID == 0 &&", "return r.raft == nil &&",
		simulatorPackage, []string{"TestScenarioVanishedPosition"},
	},
	{
		"no forced election", "consensus/replica/recovery.go",
		"r.startRaft(r.recovery.term + 1)", "r.startRaft(r.recovery.term)",
		simulatorPackage, []string{"TestScenarioDivergentTail", "TestRandomSchedules"},
	},
	{
		"a fence at a learner's position", "consensus/replica/recovery.go",
		"slices.Contains(certainIDs, id) &&", "len(certainIDs) > 0 &&",
		simulatorPackage, []string{"TestLearnerWithTheLongestLog"},
	},
	{
		"no commit up to the known configuration", "consensus/replica/election.go",
		"\tr.commitKnownConfiguration()\n", "",
		simulatorPackage, []string{"TestPromotedMemberWithTheLongestLog"},
	},
	{
		"an unconditional record of a boot", "consensus/replica/recovery.go",
		"member != nil && member.GetBootId() == previousBootID {", "member != nil {\n\t\tpreviousBootID = member.GetBootId()",
		simulatorPackage, []string{"TestDelayedRejoinKeepsLaterBoot"},
	},
	{
		"no fence after an override", "consensus/replica/recovery.go",
		" || r.findLostMember() != nil", "",
		simulatorPackage, []string{"TestOverrideKeepsWhatAnySurvivorHolds"},
	},
	{
		"messages of a superseded boot", "consensus/replica/peers.go",
		"if message.FromBoot != sender.bootID || !isHandshake", "if isHandshake && message.FromBoot != sender.bootID || !isHandshake",
		simulatorPackage, []string{"TestAcknowledgementOfASupersededBootIsDropped"},
	},
	{
		"votes for a removed member", "consensus/replica/replica.go",
		" || isVoteRequest && r.isRemoved(from)", "",
		simulatorPackage, []string{"TestRemovedMemberGetsNoVote"},
	},
	{
		"a snapshot beyond its offer", "consensus/replica/snapshot.go",
		" || offer.GetSnapshot().GetMetadata().GetIndex() < fetched.GetPosition().GetIndex()", "",
		simulatorPackage, []string{"TestSnapshotBeyondItsOfferIsNotAcknowledged"},
	},
	{
		"no conflict check", "state/delta.go",
		"entry); changedGeneration > base {", "entry); changedGeneration > base && false {",
		simulatorPackage, []string{"TestRandomSchedules"},
	},
	{
		"no result record", "state/request.go",
		"if !isRecorded(r.Command) {", "if true {",
		simulatorPackage, []string{"TestRandomSchedules"},
	},
}

// TestMutationsAreCaught always checks that each mutation still matches the source.
func TestMutationsAreCaught(t *testing.T) {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			path := filepath.Join(root, "internal/storage", m.file)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), m.original), "update this mutation to match %s", m.file)
			if !*runsMutations {
				return
			}
			mutatedPath, overlayPath := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
			require.NoError(t, os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), m.original, m.mutated, 1)), 0o600))
			overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutatedPath}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
			runTests := func(overlayPath string) ([]byte, error) {
				command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay="+overlayPath, "-run", "^("+strings.Join(m.tests, "|")+")$", m.testPackage)
				command.Dir = root
				return command.CombinedOutput()
			}
			output, err := runTests("")
			require.NoError(t, err, "the tests fail without the mutation:\n%s", output)
			output, err = runTests(overlayPath)
			require.Error(t, err)
			for _, test := range m.tests {
				require.Contains(t, string(output), "--- FAIL: "+test+" ")
			}
			for line := range strings.Lines(string(output)) {
				if strings.Contains(line, "violation with seed") || strings.Contains(line, "a crash at") {
					t.Logf("%.200s", strings.TrimSpace(line))
				}
			}
		})
	}
}
