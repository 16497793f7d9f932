package format

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
)

// A deployment is the cells under one CA, whose ID every certificate carries. The cluster ID in a cell's membership is "DEPLOYMENT/CELL/RANDOM",
// and is new each time that the cell is founded or restored. A cell 0 that was founded with its CA has the deployment's ID instead.

// NewClusterID returns the cluster ID for the founding members of a cell.
func NewClusterID(deploymentID string, cell int) string {
	return fmt.Sprintf("%s/%d/%s", deploymentID, cell, strings.ToLower(rand.Text()))
}

// GetDeploymentID returns the first part of clusterID.
func GetDeploymentID(clusterID string) string {
	deploymentID, _, _ := strings.Cut(clusterID, "/")
	return deploymentID
}

// GetCell returns the index of the cell that has clusterID.
func GetCell(clusterID string) int {
	_, rest, _ := strings.Cut(clusterID, "/")
	text, _, _ := strings.Cut(rest, "/")
	cell, _ := strconv.ParseUint(text, 10, 8) // It is 0 for a deployment's ID.
	return int(cell)
}
