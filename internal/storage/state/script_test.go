package state_test

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// A script has one command per line, followed by "=> expected output" unless that is a plain success.
// CHANGES use the notation of statetest.ParseEntry, and options have the form +name:value.
//
//	configure RETENTION LEASE_TTL         advance DURATION           gc            count TABLES
//	create WS CHANGES                     fork WS NEW [+at:N]        delete WS     undelete WS
//	tag WS NAME [+at:N]                   untag WS NAME              log WS [PATH]
//	read WS [+at:N] [+from:N]             mount M WS [+at:N] [+source:N] [+rebase]           close M
//	commit M CHANGES [+base:N] [+require:PATH [+glob:GLOB]] [+replace:PATH] [+copy:N:PATH] [+pack] [+key:KEY] [+provisional] [+restored]
//	stage M CHANGES     adds a batch to M's stage
//	step M              applies M's staged Commit once, and finish M until it ends
//	abort M             repeat M (its last Commit)     renew M (lists M and its last request)     acknowledge M (lists nothing)
//	checkpoint M C CHANGES [+ttl:DURATION] [+pack]     mount M WS +checkpoint:C     drop C     checkpoints WS     fork WS NEW +ttl:DURATION
//	commit M CHANGES +set:SET           committed WS SET PATH +base:N (FindCommittedChanges)
//
// Each mount belongs to its own executor, and commits with its name as the author.
type script struct {
	*statetest.Cluster
	workspaceIDs map[string][]byte
	mounts       map[string]*scriptMount
}

type scriptMount struct {
	statetest.Mount
	stage   *pb.Payload
	command *pb.Command
	// lastGeneration is that of its last accepted commit.
	lastGeneration uint64
}

func parseNumber(text string) uint64 {
	number, _ := strconv.ParseUint(text, 10, 64)
	return number
}

func (s *script) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	require.NoError(s.T, err)
	return duration
}

func describeResult(result *pb.Result) string {
	var words []string
	switch {
	case result.InProgress:
		return "in progress"
	case result.Error != nil:
		words = append(words, result.Error.Code)
		for _, conflict := range result.Error.Conflicts {
			words = append(words, fmt.Sprintf("%s@%d(%s)", cmp.Or(string(conflict.Path), "."), conflict.Generation, conflict.Author))
		}
	case result.Generation != nil:
		words = append(words, fmt.Sprint(result.Generation.Generation))
	}
	if result.Replayed {
		words = append(words, "replayed")
	}
	return strings.Join(words, " ")
}

func (s *script) buildDelta(texts []string, options map[string]string) *pb.Delta {
	delta := statetest.NewDelta(texts...)
	generation, path, isCopy := strings.Cut(options["copy"], ":")
	for _, change := range delta.Changes {
		change.BaseGeneration = parseNumber(options["base"])
		if _, ok := options["restored"]; ok {
			change.Role = pb.ChangeRole_CHANGE_ROLE_RESTORED
		}
		if isCopy {
			change.Sources, delta.InlineChunks = []*pb.Source{{Generation: parseNumber(generation), Path: []byte(path)}}, nil
		}
	}
	if _, ok := options["pack"]; ok {
		s.MoveToPack(delta)
	}
	return delta
}

func (s *script) newCommit(name string, payload *pb.Payload, options map[string]string) *pb.Command {
	mount := s.mounts[name]
	commit := &pb.Commit{MountId: mount.ID, WorkspaceId: mount.WorkspaceID, Payload: payload, Author: name}
	_, commit.Provisional = options["provisional"]
	if path, ok := options["require"]; ok {
		commit.Preconditions = []*pb.Precondition{{Path: []byte(path), Glob: options["glob"]}}
	}
	if path, ok := options["replace"]; ok {
		commit.Preconditions = []*pb.Precondition{{Path: []byte(path), ReplacesDirectory: true}}
	}
	if name, ok := options["set"]; ok {
		commit.ChangeSetIds = [][]byte{s.getID(name)}
	}
	mount.command = statetest.NewCommand(commit)
	mount.command.Session, mount.command.RequestKey = name, options["key"]
	return mount.command
}

// getID returns the ID of a checkpoint or a change set.
func (s *script) getID(name string) []byte {
	if s.workspaceIDs[name] == nil {
		s.workspaceIDs[name] = statetest.NewID()
	}
	return s.workspaceIDs[name]
}

func (s *script) apply(session string, operation proto.Message) *pb.Result {
	command := statetest.NewCommand(operation)
	command.Session = session
	result := s.Apply(command)
	if result.Workspace != nil {
		s.workspaceIDs[result.Workspace.Name] = result.Workspace.Id
	}
	return result
}

func (s *script) runCommand(verb, name string, arguments []string, options map[string]string) *pb.Result {
	mount := s.mounts[name]
	switch verb {
	case "mount":
		open := &pb.OpenMount{
			MountId: statetest.NewID(), Workspace: arguments[0], Generation: parseNumber(options["at"]), SourceGeneration: parseNumber(options["source"]),
		}
		if _, ok := options["rebase"]; ok {
			open.ReplacedMountId = mount.ID
			defer s.apply(name, &pb.CloseMounts{MountIds: [][]byte{open.ReplacedMountId}})
		}
		if checkpoint, ok := options["checkpoint"]; ok {
			open.CheckpointId = s.getID(checkpoint)
		}
		result := s.apply(name, open)
		s.mounts[name] = &scriptMount{Mount: statetest.Mount{ID: open.MountId, WorkspaceID: result.Workspace.GetId()}}
		return result
	case "checkpoint":
		return s.apply(name, &pb.CreateCheckpoint{
			CheckpointId: s.getID(arguments[0]), Payload: &pb.Payload{Delta: s.buildDelta(arguments[1:], options)}, MountId: mount.ID, WorkspaceId: mount.WorkspaceID,
			LastGeneration: mount.lastGeneration, TtlNs: int64(s.parseDuration(cmp.Or(options["ttl"], "0s"))),
		})
	case "drop":
		return s.apply("", &pb.DeleteCheckpoint{CheckpointId: s.getID(name)})
	case "close":
		return s.apply(name, &pb.CloseMounts{MountIds: [][]byte{mount.ID}})
	case "commit":
		return s.Step(s.newCommit(name, &pb.Payload{Delta: s.buildDelta(arguments, options)}, options))
	case "stage":
		if mount.stage == nil || mount.command != nil {
			mount.stage, mount.command = &pb.Payload{StageId: statetest.NewID()}, nil
		}
		mount.stage.BatchCount++
		return s.apply(name, &pb.StageDelta{
			StageId: mount.stage.StageId, BatchIndex: mount.stage.BatchCount - 1, MountId: mount.ID,
			WorkspaceId: mount.WorkspaceID, Delta: s.buildDelta(arguments, options),
		})
	case "step", "finish", "repeat":
		if mount.command == nil {
			s.newCommit(name, mount.stage, options)
		}
		result := s.Step(mount.command)
		for verb == "finish" && result.InProgress {
			result = s.Step(mount.command)
		}
		return result
	case "abort":
		return s.apply(name, &pb.AbortStage{StageId: mount.stage.StageId})
	case "renew":
		liveIDs := [][]byte{mount.ID}
		if mount.command != nil {
			liveIDs = append(liveIDs, mount.command.RequestId)
		}
		return s.apply(name, &pb.RenewSession{ObservedIndex: s.GetIndex(), LiveIds: liveIDs})
	case "acknowledge":
		return s.apply(name, &pb.RenewSession{ObservedIndex: s.GetIndex()})
	case "create":
		return s.apply("", &pb.CreateWorkspace{Name: name, WorkspaceId: statetest.NewID(), Payload: &pb.Payload{Delta: s.buildDelta(arguments, options)}})
	case "fork":
		return s.apply("", &pb.ForkWorkspace{
			Source: name, Name: arguments[0], Generation: parseNumber(options["at"]),
			WorkspaceId: statetest.NewID(), TtlNs: int64(s.parseDuration(cmp.Or(options["ttl"], "0s"))),
		})
	case "tag", "untag":
		return s.apply("", &pb.SetTag{Workspace: name, Name: arguments[0], Generation: parseNumber(options["at"]), Delete: verb == "untag"})
	case "delete":
		return s.apply("", &pb.DeleteWorkspace{Workspace: name})
	case "undelete":
		return s.apply("", &pb.UndeleteWorkspace{Workspace: name})
	}
	require.Failf(s.T, "unknown command", verb)
	return nil
}

func (s *script) runLine(line string) string {
	var words, output []string
	options := map[string]string{}
	for word := range strings.FieldsSeq(line) {
		if option, ok := strings.CutPrefix(word, "+"); ok {
			name, value, _ := strings.Cut(option, ":")
			options[name] = value
		} else {
			words = append(words, word)
		}
	}
	var err error
	switch words[0] {
	case "configure":
		s.Configure(s.parseDuration(words[1]), s.parseDuration(words[2]))
	case "advance":
		s.Advance(s.parseDuration(words[1]))
	case "gc":
		_, err = gc.New(1, s, s, s).Collect(s.T.Context(), "")
	case "count":
		for _, table := range words[1:] {
			output = append(output, fmt.Sprint(s.CountRecords()[tableNames[table]]))
		}
	case "read":
		output, err = s.ReadTexts(s.workspaceIDs[words[1]], parseNumber(options["from"]), parseNumber(options["at"]))
	case "log":
		var response *pb.ReadLogResponse
		response, err = s.GetView().ReadLog(&pb.ReadLogRequest{Workspace: words[1], Path: []byte(strings.Join(words[2:], ""))})
		for _, info := range response.GetGenerations() {
			output = append(output, strings.Join(append([]string{fmt.Sprint(info.Generation)}, info.Tags...), ":"))
		}
	case "checkpoints":
		var response *pb.ListCheckpointsResponse
		response, err = s.GetView().ListCheckpoints(&pb.ListCheckpointsRequest{Workspace: words[1]})
		output = append(output, fmt.Sprint(len(response.GetCheckpoints())))
	case "committed":
		var response *pb.FindCommittedChangesResponse
		change := &pb.CheckpointedChange{Path: []byte(words[3]), ChangeSetId: s.getID(words[2]), BaseGeneration: parseNumber(options["base"])}
		response, err = s.GetView().FindCommittedChanges(&pb.FindCommittedChangesRequest{
			WorkspaceId: s.workspaceIDs[words[1]], Changes: []*pb.CheckpointedChange{change},
		})
		for _, conflict := range response.GetConflicts() {
			output = append(output, fmt.Sprint(conflict.Generation))
		}
	default:
		result := s.runCommand(words[0], words[1], words[2:], options)
		if (words[0] == "commit" || words[0] == "finish") && result.Generation != nil {
			s.mounts[words[1]].lastGeneration = result.Generation.Generation
		}
		return describeResult(result)
	}
	if err != nil {
		return string(apierror.From(err).Code)
	}
	return strings.Join(output, " ")
}

var tableNames = map[string]string{
	"rows": "r", "summaries": "d", "inline": "i", "packs": "P", "results": "R", "keys": "K", "stages": "T", "batches": "B",
	"mounts": "M", "workspaces": "W", "queued": "C", "inherited": "h", "sets": "s", "basepins": "b",
}

func newScript(t testing.TB) *script {
	return &script{Cluster: statetest.New(t), workspaceIDs: map[string][]byte{}, mounts: map[string]*scriptMount{}}
}

func (s *script) runLines(text string) {
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			command, expected, _ := strings.Cut(line, "=>")
			require.Equal(s.T, strings.TrimSpace(expected), s.runLine(command), line)
		}
	}
}

// TestScripts runs each section, which starts with "## title", on an empty state.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/scripts/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, section := range strings.Split(string(text), "## ")[1:] {
			title, lines, _ := strings.Cut(section, "\n")
			t.Run(filepath.Base(path)+"/"+title, func(t *testing.T) { newScript(t).runLines(lines) })
		}
	}
}

var writeFixture = flag.Bool("write-fixture", false, "write the fixture of the current format; never replace that of a released one")

const fixturePath = "testdata/state-v1.txt"

func TestFormatVersion1StaysReadable(t *testing.T) {
	s := newScript(t)
	if *writeFixture {
		s.runLines(`
			create w a=1 d/ d/x=2 => 1
			mount m w => 1
			commit m -a +key:k => 2
			tag w t => 2
			stage m d/y=3
			finish m => 3`)
		var lines []byte
		for key, value := range s.ReadRecords() {
			lines = fmt.Appendf(lines, "%+q %+q\n", key, value)
		}
		require.NoError(t, os.WriteFile(fixturePath, lines, 0o644))
		return
	}
	text, err := os.ReadFile(fixturePath)
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		var key, value string
		_, err := fmt.Sscanf(line, "%q %q", &key, &value)
		require.NoError(t, err)
		require.NoError(t, s.DB.Set([]byte(key), []byte(value), pebble.NoSync))
	}
	s.Restart()
	s.RaiseFormatVersion()
	s.runLines(`
		log w => 3 2:t 1
		mount old w +at:1 => 1
		read w +at:1 => a=1 d/ d/x=2
		read w +from:1 => -a d/y=3
		commit old a=5 -d -d/x => conflict a@2(m) d@3(m)
		commit old b=1 +key:k => 2 replayed
		commit old b=1 => 4`)

	newer, err := proto.Marshal(&pb.GlobalRecord{FormatVersion: format.NewestStateVersion + 1})
	require.NoError(t, err)
	require.NoError(t, s.DB.Set([]byte("sG"), newer, pebble.NoSync))
	require.ErrorContains(t, s.Machine.Reload(s.DB), "is newer than version")
}
