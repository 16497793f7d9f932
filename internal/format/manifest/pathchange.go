package manifest

import "github.com/quillfern/snapws/proto/pb"

// TouchedKind is the kind of a pb.PathChange of the modification time alone.
const TouchedKind = "touched"

// NewPathChange classifies a change by the path's existence before and after it.
func NewPathChange(path []byte, existed, exists bool) *pb.PathChange {
	kind := "modified"
	if !existed {
		kind = "added"
	} else if !exists {
		kind = "deleted"
	}
	return &pb.PathChange{Path: path, Kind: kind}
}
