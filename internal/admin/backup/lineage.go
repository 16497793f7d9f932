package backup

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/proto/pb"
)

// A restore abandons the history that follows its backup, and frees the namespaces that only this history had for other cells.
// So the CA records each restore, and a founder knows whether its backup can have such a namespace without asking those cells.

// restoresFileName is in the CA's directory, and in the identity directory of each founder of a restored cell.
const restoresFileName = "restores.json"

// A RestoreRecord says that the cluster ReplacedID of Cell was replaced by one that started from BackupName.
type RestoreRecord struct {
	Cell int `json:"cell"`
	// ReplacedID is empty if it is unknown.
	ReplacedID string `json:"replaced_cluster_id,omitempty"`
	BackupName string `json:"backup"`
}

// ReadRestores returns the records in directory, oldest first. Without the file there are none.
func ReadRestores(directory string) (restores []RestoreRecord, _ error) {
	data, err := os.ReadFile(filepath.Join(directory, restoresFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	err = json.Unmarshal(data, &restores)
	return restores, err
}

// WriteRestores is the inverse of ReadRestores.
func WriteRestores(directory string, restores []RestoreRecord) error {
	data, err := json.Marshal(restores)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, restoresFileName), append(data, '\n'), 0o644)
}

// findAbandoningRestore returns the backup name of a restore of cell that followed record and may have lacked a part of it, or "".
func findAbandoningRestore(ctx context.Context, store objectstore.Store, restores []RestoreRecord, cell int, record *pb.BackupRecord) string {
	firstIndex := slices.IndexFunc(restores, func(restore RestoreRecord) bool { return restore.ReplacedID == record.GetClusterId() })
	for _, restore := range restores[max(firstIndex, 0):] {
		if restore.Cell != cell {
			continue
		}
		restored, err := readRecord(ctx, store, restore.BackupName)
		if err != nil || restored.GetClusterId() != record.GetClusterId() || restored.GetLogIndex() < record.GetLogIndex() {
			return restore.BackupName
		}
	}
	return ""
}
