package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestForkWithoutABaseRecordsItsSkippedPaths(t *testing.T) {
	// The size ends the call before its upload. By then the command has all but its payload.
	tree := manifest.Tree{}.Apply([]manifest.Entry{{Path: "large", Kind: manifest.File, Size: manifest.MaxWorkspaceBytes + 1}})
	capture := snapshot.NewCapture(tree, []snapshot.Skipped{{Path: "moved", Reason: "its content is lost"}}, nil)
	create, l := &pb.CreateWorkspace{Name: "rescued"}, &CommitState{rules: pathrules.Default}
	_, err := l.publishWithoutBase(t.Context(), l.Writer, newCreateCommand(create, "key", ""), capture)
	require.True(t, apierror.HasCode(err, apierror.LimitExceeded), err)
	require.Equal(t, "moved", string(listRecordedSkipped(&pb.Result{SkippedReport: create.GetSkippedReport()})[0].GetPath()))
}

func TestRepeatTellsAnEmptyReportFromAMissingOne(t *testing.T) {
	encoded, err := proto.Marshal(&pb.Result{SkippedReport: newSkippedReport("key", nil, noSavedPaths)})
	require.NoError(t, err)
	var result pb.Result
	require.NoError(t, proto.Unmarshal(encoded, &result))
	require.Empty(t, listRecordedSkipped(&result))
	require.Equal(t, []*pb.SkippedPath{{Path: []byte("."), Reason: reasonNoReport}}, listRecordedSkipped(&pb.Result{}))
}
