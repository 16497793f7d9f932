package id

import "bytes"

// The ID of a workspace or checkpoint outside of cell 0 starts with cellMarker and the cell's index, so whatever has the ID needs no map.
// Every other ID is in cell 0. One that an earlier release drew has the marker with a probability of 2^-48.

var cellMarker = []byte{0xce, 0x11, 0x5a, 0x9d, 0x37, 0xc2}

// MaxCellCount bounds the cells of a deployment.
const MaxCellCount = 256

// NewWorkspace returns a random ID for a workspace or checkpoint of the cell with this index.
func NewWorkspace(cell int) Workspace { return AddCell(New[Workspace](), cell) }

// AddCell returns a random ID with its start changed to name the cell with this index.
func AddCell(workspaceID Workspace, cell int) Workspace {
	if cell != 0 {
		workspaceID[copy(workspaceID[:], cellMarker)] = byte(cell)
	}
	return workspaceID
}

// GetCell returns the index of the cell that stores the workspace or checkpoint with this ID.
func GetCell(workspaceID []byte) int {
	if len(workspaceID) != Size || !bytes.HasPrefix(workspaceID, cellMarker) {
		return 0
	}
	return int(workspaceID[len(cellMarker)])
}
