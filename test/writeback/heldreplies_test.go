package writeback

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

const heldRepliesName = "held-replies"

const holdReplySource = `package storage

import (
	"encoding/hex"
	"os"
	"path/filepath"

	"github.com/quillfern/snapws/proto/pb"
)

func holdReply(command *pb.Command) {
	path := filepath.Join(filepath.Dir(os.Args[0]), "` + heldRepliesName + `", hex.EncodeToString(command.GetRequestId()))
	if command.GetCommit() != nil && os.WriteFile(path, nil, 0o644) == nil {
		select {}
	}
}
`

// buildBinaryThatHoldsReplies makes storage apply a commit and never answer, while the cluster has the directory heldRepliesName.
// Each such commit creates one file there.
func buildBinaryThatHoldsReplies(t *testing.T) string {
	const call = "countResult(string(operation.Name()), result)"
	directory := filepath.Join(testcluster.GetModuleRoot(t), "internal/storage")
	path := filepath.Join(directory, "propose.go")
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(source), call)
	return testcluster.BuildPatchedBinary(t, map[string]string{
		path: strings.Replace(string(source), call, "holdReply(command); "+call, 1), filepath.Join(directory, "holdreply.go"): holdReplySource,
	})
}
