package main

// safeguard is a piece of the source without which each of tests must fail.
type safeguard struct {
	name              string
	file              string // under internal/storage
	original, mutated string
	testPackage       string
	tests             []string
}

const simulatorPackage = "./test/simulator"

var safeguards = []safeguard{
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
		"!r.canFinishPartialPoll(unansweredIDs) {", "len(r.recovery.reports) <= len(unansweredIDs) {",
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
		"valid mounts after an override", "state/fence.go",
		"t.global.Index, t.global.FenceIndex = index, index", "t.global.Index = index",
		simulatorPackage, []string{"TestOverrideFencesEarlierMounts"},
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
		"a demoted voter in a quorum", "consensus/replica/demotion.go",
		"(isPending || id == configuration.GetDemotedId()) &&", "isPending &&",
		simulatorPackage, []string{"TestDemotedVoterIsInNoQuorum"},
	},
	{
		"a demotion that commits with the demoted voter", "consensus/replica/demotion.go",
		"(isPending || id ==", "(isPending && false || id ==",
		simulatorPackage, []string{"TestDemotionDoesNotCommitWithTheDemotedVoter"},
	},
	{
		"a vote of a demoted voter", "consensus/replica/replica.go",
		"if r.isUncountedResponse(message) {", "if false {",
		simulatorPackage, []string{"TestVoteOfADemotedVoterDoesNotCount"},
	},
	{
		"entries for a demoted voter", "consensus/replica/peers.go",
		"if r.isReplicationToDemoted(message) {", "if false {",
		simulatorPackage, []string{"TestDemotedVoterReceivesNoEntries"},
	},
	{
		"no poll of a reinstated, formerly demoted voter", "consensus/replica/demotion.go",
		" && !r.hasReportedChange(reinstateKind, id)", "",
		simulatorPackage, []string{"TestPollWaitsForAVoterThatMayBeReinstated"},
	},
	{
		"a demoted survivor of an override", "consensus/replica/demotion.go",
		"configuration.GetDemotedId()) && !r.isOverridePending()", "configuration.GetDemotedId())",
		simulatorPackage, []string{"TestOverrideCountsADemotedSurvivor"},
	},
	{
		"a partial poll with one answer too few", "consensus/replica/partialpoll.go",
		"<= (voterCount-1)/2", "<= (voterCount+1)/2",
		simulatorPackage, []string{"TestPowerLossWithOneStaleDiskWaitsForTwoNodes"},
	},
	{
		"a partial poll that counts an incomplete log", "consensus/replica/log.go",
		"state.GetIsIncomplete() || ", "",
		simulatorPackage, []string{"TestIncompleteLogDoesNotCountAsAnAnswer"},
	},
	{
		"a partial poll with the poller's own limit", "consensus/replica/partialpoll.go",
		"max(staleCount, int(report.GetMaxStaleDisks()))", "staleCount",
		simulatorPackage, []string{"TestLargestMaxStaleDisksApplies"},
	},
	{
		"a partial poll that fences no term", "consensus/replica/recovery.go",
		"\tr.fenceOmittedMembers(from, poll)\n", "",
		simulatorPackage, []string{"TestOmittedLeaderCannotUseAForgottenAcknowledgement", "TestOmittedCandidateCannotUseAForgottenVote"},
	},
	{
		"a partial poll whose fence ends in the same term", "consensus/replica/partialpoll.go",
		"report.GetTerm() >= r.log.term &&", "false &&",
		simulatorPackage, []string{"TestOmittedLeaderCannotUseAForgottenAcknowledgement", "TestOmittedCandidateCannotUseAForgottenVote"},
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

// bug is a change of the source in which the fault suite must find the violation expected, under the faults that match faultPattern.
type bug struct{ name, file, original, mutated, faultPattern, expected string }

var bugs = []bug{
	{"no-conflict-check", "state/delta.go", "entry); changedGeneration > base {",
		"entry); changedGeneration > base && !old.Exists() {", "pause-storage", "P3: missed conflict"},
	{"false-conflict", "state/preconditions.go", "if changed <= base {", `if changed <= base && path == "" {`,
		"pause-storage", "P3: (false conflict|the conflict)"},
	{"no-result-record", "state/request.go", "record != nil {", "record != nil && false {", "drop-replies", "I5: no client was told"},
	{"no-log-fsync", "consensus/store/log.go", "s.log.ApplyNoSyncWait(batch, pebble.Sync); err != nil {",
		"s.log.Apply(batch, pebble.NoSync); true {", "power-loss-cluster", `P[124]: |workspace .* does not exist`},
	{"stale-ls-and-cat", "readpath.go", "request.GetMinIndex()", "1", "isolate-zone|one-way", `P2: a newer generation .*\n.*"Kind":"(ls|cat)"`},
	{"ls-of-deleted-path", "state/view_path.go", "if version.getKind() == manifest.Absent {",
		"if version.RowRecord == nil {", "pause-storage", "P2: ls returned"},
	{"cat-of-newest", "state/view_path.go", "findVersion(path, generation)", "findVersion(path, workspace.Head)", "pause-storage", "P2: cat returned"},
	{"unconditional-put", "../executor/workspaceapi/upload.go", "\tp, err := s.OpenPin(",
		"\tif pages, err := s.readPath(ctx, &pb.ReadPathRequest{Workspace: request.Workspace}); err == nil {\n" +
			"request.BaseGeneration, request.GenerationId = pages[0].Generation.Generation, pages[0].Generation.GenerationId }\n\tp, err := s.OpenPin(",
		"pause-storage", "P3: missed conflict"},
	{"watch-skips", "../executor/workspaceapi/watch.go", "path); selected != nil {", "path); selected != nil && afterGeneration%20 != 0 {",
		"kill-leader", "P4: watch skipped"},
}
