package consensus

import (
	"bufio"
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

func FuzzReadFrame(f *testing.F) {
	envelope := replica.Message{From: 1, To: 2}
	for _, message := range []replica.Message{
		{FromBoot: 3, ToBoot: 4, Control: &pb.ConsensusControl{Kind: &pb.ConsensusControl_Challenge{Challenge: 5}}},
		{Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: &envelope.From, To: &envelope.To, Entries: []*raftpb.Entry{{Data: make([]byte, 100)}}}},
	} {
		frame, err := appendFrame(nil, message)
		require.NoError(f, err)
		_, err = readFrame(bufio.NewReader(bytes.NewReader(frame)), envelope)
		require.NoError(f, err)
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		first, err := readFrame(bufio.NewReaderSize(bytes.NewReader(frame), 64), envelope)
		if err != nil {
			return
		}
		frame, err = appendFrame(nil, first)
		require.NoError(t, err)
		second, err := readFrame(bufio.NewReader(bytes.NewReader(frame)), envelope)
		require.NoError(t, err)
		require.True(t, proto.Equal(first.Raft, second.Raft) && proto.Equal(first.Control, second.Control))
		require.Equal(t, [2]uint64{first.FromBoot, first.ToBoot}, [2]uint64{second.FromBoot, second.ToBoot})
	})
}

func TestHandlerRefusesAnotherClusterNodeOrVersion(t *testing.T) {
	t.Parallel()
	handler := newTestCluster(t, 1, nil).members[0].node.Load().Handler()
	for _, wrongHeader := range []string{"", headerVersion, headerCluster, headerTo, headerFrom} {
		request, response := httptest.NewRequest(http.MethodPost, snapshotOpenPath, nil), httptest.NewRecorder()
		request.Header = http.Header{headerVersion: {"1"}, headerCluster: {"test"}, headerTo: {"1"}, headerFrom: {"2"}}
		request.Header.Set(wrongHeader, "0")
		handler.ServeHTTP(response, request)
		if wrongHeader == "" {
			require.Equal(t, http.StatusOK, response.Code)
		} else {
			require.Equal(t, http.StatusBadRequest, response.Code)
			require.Contains(t, response.Body.String(), wrongHeader)
		}
	}
}
