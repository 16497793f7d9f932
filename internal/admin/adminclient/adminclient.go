// Package adminclient connects an operator's command to storage, with the identity of a storage node.
package adminclient

import (
	"net/http"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/storage/consensus"
)

// New returns a client that also contacts the last members that the node knew. A storage node never updates its members.json.
func New(self *identity.Identity, httpClient *http.Client) (*storageclient.Client, error) {
	var options storageclient.Options
	known, _ := consensus.ReadKnownMembership(self.Directory) // Without it, members.json has the only contacts.
	for _, member := range known.GetMembers() {
		options.Addresses = append(options.Addresses, member.GetAddress())
	}
	return storageclient.NewWithOptions(self, httpClient, options)
}
