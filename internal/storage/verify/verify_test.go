package verify_test

import (
	"bytes"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/internal/storage/verify"
	"github.com/quillfern/snapws/proto/pb"
)

func findProblems(t *testing.T, cluster *packtest.Cluster) string {
	node := cluster.Nodes[0]
	response, err := verify.New(node, node.Store, node.Client).Verify(t.Context(), &pb.VerifyRequest{})
	require.NoError(t, err)
	return strings.Join(response.GetProblems(), "\n")
}

// startCluster returns three nodes with a workspace of three inline chunks and one pack.
func startCluster(t *testing.T) (*packtest.Cluster, packtest.Workspace) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	content := packtest.GenerateContent(1, 2<<20)
	records, err := packtest.Content{Refs: content.Refs[3:], Data: content.Data[3:]}.Upload(t.Context(), cluster.Client)
	require.NoError(t, err)
	workspace, err := cluster.Publish(content, 3, records)
	require.NoError(t, err)
	cluster.Maintain()
	require.Empty(t, findProblems(t, cluster))
	return cluster, workspace
}

// flipStateBit damages each value that has marker or, with isInKey, whose key has it.
func flipStateBit(t *testing.T, database *pebble.DB, marker []byte, isInKey bool) {
	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	defer iterator.Close()
	flipCount := 0
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value := bytes.Clone(iterator.Value())
		offset := bytes.Index(value, marker) + len(marker) - 1
		if isInKey {
			offset = len(value) - 1
		}
		if isInKey && bytes.Contains(iterator.Key(), marker) || !isInKey && bytes.Contains(value, marker) {
			value[offset] ^= 1
			require.NoError(t, database.Set(iterator.Key(), value, nil))
			flipCount++
		}
	}
	require.Positive(t, flipCount)
}

func TestEachKindOfDamageIsReported(t *testing.T) {
	for expected, damage := range map[string]func(*testing.T, *packtest.Cluster, packtest.Workspace){
		"does not match its checksum":     func(_ *testing.T, c *packtest.Cluster, _ packtest.Workspace) { c.Nodes[1].FlipBit(0.5) },
		"is missing":                      func(_ *testing.T, c *packtest.Cluster, _ packtest.Workspace) { c.Nodes[1].Boot(packtest.NewDisk()) },
		"2 intact shards, and requires 3": func(_ *testing.T, c *packtest.Cluster, _ packtest.Workspace) { c.Nodes[1].Intercept(packtest.Drop) },
		"cannot be read": func(_ *testing.T, c *packtest.Cluster, _ packtest.Workspace) {
			c.Nodes[1].Boot(packtest.NewDisk())
			c.Nodes[2].Boot(packtest.NewDisk())
		},
		`file "00000001": inline corrupt data`: func(t *testing.T, c *packtest.Cluster, w packtest.Workspace) {
			flipStateBit(t, c.Database, w.Refs[1].Hash[:], true)
		},
		"generation 1: the manifest has digest": func(t *testing.T, c *packtest.Cluster, w packtest.Workspace) {
			flipStateBit(t, c.Database, w.Refs[5].Hash[:], false)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			cluster, workspace := startCluster(t)
			damage(t, cluster, workspace)
			require.Contains(t, findProblems(t, cluster), expected)
		})
	}
}

func TestUnknownWorkspaceIsNotFound(t *testing.T) {
	node := packtest.Start(t, 1, packstore.Config{}).Nodes[0]
	_, err := verify.New(node, node.Store, node.Client).Verify(t.Context(), &pb.VerifyRequest{Workspace: "absent"})
	require.Equal(t, apierror.NotFound, apierror.From(err).Code)
}

// runDuringFirstCheck runs change after the verifier took its snapshot, and before any holder answers it.
func runDuringFirstCheck(cluster *packtest.Cluster, change func()) {
	var once sync.Once
	for _, node := range cluster.Nodes {
		node.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if strings.HasSuffix(request.URL.Path, "/CheckShard") {
				once.Do(change)
			}
			next.ServeHTTP(writer, request)
		})
	}
}

func TestReencodingDuringVerifyIsNoProblem(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	cluster.CreateWorkspace(packtest.GenerateContent(1, 1<<20))
	runDuringFirstCheck(cluster, cluster.Maintain)
	require.Empty(t, findProblems(t, cluster))
	require.EqualValues(t, 2, cluster.ListPacks()[0].GetDataShards())
}

func TestCompactionDuringVerifyIsNoProblem(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	content := packtest.GenerateContent(1, 1<<20)
	withGarbage := packtest.GenerateContent(1, 4<<20)
	records, err := withGarbage.Upload(t.Context(), cluster.Client)
	require.NoError(t, err)
	workspace, err := cluster.Publish(content, 0, records)
	require.NoError(t, err)
	cluster.AdvanceClock(time.Second)
	runDuringFirstCheck(cluster, func() {
		node := cluster.Nodes[0]
		_, err := gc.New(node.ID, node, node.Client, node.Store).Collect(t.Context(), workspace.Name)
		assert.NoError(t, err)
		cluster.AdvanceClock(state.UploadGrace / 2)
		cluster.Maintain()
	})
	require.Empty(t, findProblems(t, cluster))
	require.NotEqual(t, records[0].GetId(), cluster.ListPacks()[0].GetId())
}

func TestDamageInADeletedWorkspaceIsReported(t *testing.T) {
	cluster, _ := startCluster(t)
	var page *pb.ListWorkspacesResponse
	require.NoError(t, cluster.Nodes[0].ReadState(func(view *state.View) (err error) {
		page, err = view.ListWorkspaces(&pb.ListWorkspacesRequest{})
		return err
	}))
	deletion := &pb.DeleteWorkspace{Workspace: page.GetWorkspaces()[0].GetName()}
	for _, operation := range []proto.Message{&pb.Tick{RetentionNs: int64(time.Hour)}, deletion} {
		_, err := cluster.Submit(t.Context(), statetest.NewCommand(operation))
		require.NoError(t, err)
	}
	require.Empty(t, findProblems(t, cluster))
	cluster.Nodes[1].FlipBit(0.5)
	require.Regexp(t, "deleted, ID .*does not match its checksum", findProblems(t, cluster))
}
