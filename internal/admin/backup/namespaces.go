package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/quillfern/snapws/internal/admin/adminclient"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
)

// namespacePageTimeout ends the wait for a cell 0 that is itself restored, and waits for the cell that this node founds.
const namespacePageTimeout = 10 * time.Second

// liveNamespaces has the cell of each namespace that the running cells know.
type liveNamespaces map[string]uint32

// readLiveNamespaces asks the other cells than homeIndex, with the node in identityDirectory.
// It skips those without a leader, since all may be lost, unless abandoningName is a result of findAbandoningRestore.
func readLiveNamespaces(ctx context.Context, identityDirectory string, homeIndex int, abandoningName string) (liveNamespaces, error) {
	if _, err := identity.ReadMembership(identity.GetCellDirectory(identityDirectory, 1)); homeIndex == 0 && errors.Is(err, fs.ErrNotExist) {
		return liveNamespaces{}, nil // It is the only cell.
	}
	self, err := identity.Load(identityDirectory)
	if err != nil {
		return nil, err
	}
	httpClient := transport.NewClient(self, identity.Storage)
	defer httpClient.CloseIdleConnections()
	set, err := adminclient.OpenCells(self, httpClient)
	if err != nil {
		return nil, err
	}
	namespaces := liveNamespaces{}
	for _, cell := range set.List() {
		if cell == set.GetHome() {
			continue
		}
		if err := namespaces.addCell(ctx, cell); err != nil && abandoningName != "" {
			return nil, apierror.New(apierror.Unavailable, "cell %d was restored from backup %q since this one was made, "+
				"so cell %d may have got one of its namespaces, and cannot be asked (%v): "+
				"start that cell or, if every cell is being restored from this backup, delete %q",
				homeIndex, abandoningName, cell.Index, err, filepath.Join(identityDirectory, restoresFileName))
		} else if err != nil {
			slog.Warn("cannot compare the backup's namespaces with another cell's; run 'snapws verify' once all cells serve", "cell", cell.Index, "error", err)
		}
	}
	return namespaces, ctx.Err()
}

func (n liveNamespaces) addCell(ctx context.Context, cell *cellclient.Cell) error {
	if !cell.HasLeader(ctx) {
		return fmt.Errorf("no node of cell %d leads", cell.Index)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idle := time.AfterFunc(namespacePageTimeout, cancel)
	defer idle.Stop()
	for page, err := range cellclient.ListNamespaces(ctx, cell) {
		if idle.Reset(namespacePageTimeout); err != nil {
			return err
		}
		for _, entry := range page {
			n[entry.GetName()] = entry.GetCell()
		}
	}
	return nil
}

// checkEntry fails if entry, which may be nil, would give its namespace a second cell.
func (n liveNamespaces) checkEntry(entry *pb.Namespace) error {
	if cell, isKnown := n[entry.GetName()]; isKnown && cell != entry.GetCell() {
		return apierror.New(apierror.InvalidArgument, "the backup has namespace %q in cell %d, and it is now in cell %d, so the backup is of a history "+
			"that an earlier restore abandoned: restore another one, and read this one with 'snapws dev up --backup'", entry.GetName(), entry.GetCell(), cell)
	}
	return nil
}
