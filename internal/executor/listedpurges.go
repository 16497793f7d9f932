package executor

import (
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	listedPurgesFileName = "listed-purges"
	// maxListedPurges bounds the size of each poll.
	maxListedPurges = 1024
)

// listedPurges records the purges that an eraser has received at format version 2, whose records do not show which fence they followed.
type listedPurges struct {
	path string
	// record is nil until the first purge, and from the first one at version 3.
	record  *pb.ListedPurges
	isDirty bool
}

// loadListedPurges treats a damaged file as a missing one.
func loadListedPurges(path string) *listedPurges {
	listed, record := &listedPurges{path: path}, &pb.ListedPurges{}
	if data, err := os.ReadFile(path); err == nil && proto.Unmarshal(data, record) == nil && len(record.GetPurges()) > 0 {
		listed.record = record
	}
	return listed
}

// addResponse records the response to a request with afterIndex.
func (l *listedPurges) addResponse(afterIndex uint64, response *pb.ListPurgesResponse, isVersion3Active bool) {
	if isVersion3Active || response.GetIsIncomplete() {
		l.record, l.isDirty = nil, l.isDirty || l.record != nil
		return
	}
	record := proto.CloneOf(l.record) // A hedged request may still be reading l.record.
	if record == nil {
		record = &pb.ListedPurges{AfterIndex: afterIndex}
	}
	record.AfterIndex = min(record.GetAfterIndex(), response.GetLastIndex())
	for _, purge := range response.GetPurges() {
		record.Purges = append(record.Purges, &pb.PurgeRecord{FinishIndex: purge.GetFinishIndex(), FinishClock: purge.GetFinishClock()})
	}
	for ; len(record.Purges) > maxListedPurges; record.Purges = record.Purges[1:] {
		record.AfterIndex = max(record.GetAfterIndex(), record.Purges[0].GetFinishIndex())
	}
	l.record, l.isDirty = record, true
}

func (l *listedPurges) saveRecord() error {
	if !l.isDirty {
		return nil
	}
	data, err := proto.Marshal(l.record)
	if err == nil {
		err = durable.WriteFile(l.path, data, 0o600)
	}
	l.isDirty = err != nil
	return err
}
