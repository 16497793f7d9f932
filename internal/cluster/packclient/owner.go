package packclient

import (
	"context"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// OwnerHeader says whose content an upload has. A purge cancels the uploads of its workspace, and those without the header.
const OwnerHeader = "Snapws-Owner"

type ownerKey struct{}

// EncodeOwner returns the value of OwnerHeader for the ID of a workspace, or for the name of one that is being imported.
func EncodeOwner(workspace []byte) string { return strconv.FormatUint(xxhash.Sum64(workspace), 16) }

// WithOwner makes PutShard send OwnerHeader, unless workspace is empty.
func WithOwner(ctx context.Context, workspace []byte) context.Context {
	if len(workspace) == 0 {
		return ctx
	}
	return context.WithValue(ctx, ownerKey{}, EncodeOwner(workspace))
}
