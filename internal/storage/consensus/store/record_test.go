package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

func FuzzDecodeRecord(f *testing.F) {
	for version := range uint32(replica.FormatVersion + 2) {
		data, err := proto.Marshal(&pb.LogState{Version: version, Term: 3})
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, record := range []Record{&pb.LogState{}, &pb.AppliedState{}, &pb.SnapshotProgress{}, &pb.ConsensusIdentity{}} {
			if DecodeRecord(data, record) == nil {
				require.Positive(t, record.GetVersion())
				require.LessOrEqual(t, record.GetVersion(), uint32(replica.FormatVersion))
			}
		}
	})
}
