package packclient

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
)

// InventoryHeader has the workspace ID of a compaction's upload, and the log index at which it read its inventory.
// A holder answers base_expired if that workspace was purged or removed after the index.
const InventoryHeader = "Snapws-Inventory"

type inventoryKey struct{}

type inventoryValue struct {
	header string
	cancel context.CancelCauseFunc
}

// WithInventory makes PutShard send InventoryHeader. The first base_expired ends the returned context, as its cause.
func WithInventory(parent context.Context, workspaceID id.Workspace, logIndex uint64) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	return context.WithValue(ctx, inventoryKey{}, inventoryValue{fmt.Sprintf("%s %d", workspaceID, logIndex), cancel}), cancel
}

// ParseInventoryHeader returns the arguments of WithInventory.
func ParseInventoryHeader(value string) (workspaceID id.Workspace, logIndex uint64, err error) {
	idText, indexText, _ := strings.Cut(value, " ")
	workspaceID, idErr := id.Parse[id.Workspace](idText)
	logIndex, indexErr := strconv.ParseUint(indexText, 10, 64)
	if err = cmp.Or(idErr, indexErr); err != nil {
		err = apierror.New(apierror.InvalidArgument, "header %s is %q, expected a workspace ID and a log index: %w", InventoryHeader, value, err)
	}
	return workspaceID, logIndex, err
}
