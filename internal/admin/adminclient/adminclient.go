// Package adminclient connects an operator's command to storage, with the identity of a storage node.
package adminclient

import (
	"net/http"

	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/storage/consensus"
)

// New returns the client of the node's own cell.
func New(self *identity.Identity, httpClient *http.Client) (*storageclient.Client, error) {
	cells, err := OpenCells(self, httpClient)
	if err != nil {
		return nil, err
	}
	return cells.GetHome().Storage, nil
}

// OpenCells returns clients that also contact the last members that the node knew. A storage node never updates its members.json.
func OpenCells(self *identity.Identity, httpClient *http.Client) (*cellclient.Set, error) {
	var options cellclient.Options
	known, _ := consensus.ReadKnownMembership(self.Directory) // Without it, members.json has the only contacts.
	for _, member := range known.GetMembers() {
		options.Home.Addresses = append(options.Home.Addresses, member.GetAddress())
	}
	return cellclient.Open(self, httpClient, options)
}
