package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestNormalizeValueLeavesOutOnlyErrorText(t *testing.T) {
	for recordTable, encode := range map[table]func(result []byte) []byte{
		tableRequestKey: func(result []byte) []byte { return result },
		tableResult: func(result []byte) []byte {
			return encodeRecord(&pb.ResultRecord{OperationHash: []byte("hash"), Result: result})
		},
	} {
		normalize := func(code, message string) []byte {
			return NormalizeValue(makeKey(recordTable, []byte("id")), encode(encodeRecord(&pb.Result{Error: &pb.Error{Code: code, Message: message}})))
		}
		require.Equal(t, normalize("conflict", "the text of one build"), normalize("conflict", "other text"))
		require.NotEqual(t, normalize("conflict", "text"), normalize("not_found", "text"))
	}
}
