package writeback

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestForkWithoutABaseHasNoSkippedReport(t *testing.T) {
	// The size ends the call before its upload. By then the command has all but its payload.
	tree := manifest.Tree{}.Apply([]manifest.Entry{{Path: "large", Kind: manifest.File, Size: manifest.MaxWorkspaceBytes + 1}})
	capture := snapshot.NewCapture(tree, []snapshot.Skipped{{Path: "moved", Reason: "its content is lost"}}, nil)
	require.NotNil(t, newSkippedReport("key", listSkipped(capture), noSavedPaths))
	create, l := &pb.CreateWorkspace{Name: "rescued"}, &CommitState{rules: pathrules.Default}
	_, err := l.publishWithoutBase(t.Context(), l.Writer, newCreateCommand(create, "key", ""), capture)
	require.True(t, apierror.HasCode(err, apierror.LimitExceeded), err)
	expectedfailure.Run(t, "repeat-of-a-fork-hides-skipped-paths", `has no SkippedReport`, func() error {
		if create.GetSkippedReport() == nil {
			return errors.New("the command has no SkippedReport, so its repeat lists no skipped path")
		}
		return nil
	})
}
