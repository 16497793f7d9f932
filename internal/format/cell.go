package format

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A deployment is the cells under one CA, whose ID every certificate carries. The cluster ID in a cell's membership is "DEPLOYMENT/CELL/RANDOM/TIME",
// and is new each time that the cell is founded or restored. A cell 0 that was founded with its CA has the deployment's ID instead.
// Release 6d97976 wrote no TIME.

// NewClusterID returns the cluster ID for the founding members of a cell.
func NewClusterID(deploymentID string, cell int) string {
	return fmt.Sprintf("%s/%d/%s/%d", deploymentID, cell, strings.ToLower(rand.Text()), time.Now().Unix())
}

// GetFoundingTime returns the Unix time in seconds at which NewClusterID made clusterID, or 0 if the ID has none.
func GetFoundingTime(clusterID string) (seconds int64) {
	if parts := strings.Split(clusterID, "/"); len(parts) > 3 {
		seconds, _ = strconv.ParseInt(parts[3], 10, 64) // It is 0 for other text.
	}
	return seconds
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
