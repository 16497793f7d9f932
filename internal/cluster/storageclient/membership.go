package storageclient

import (
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"net"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// A membership is confirmed if the node that reported it knows a leader. Any other node may have been removed while
// it was down, and its membership may name no node that still exists. So only a confirmed membership is saved,
// and only a confirmed one removes a node from Client.nodes, which lists the members first and then other contacts.

// Options configures a Client.
type Options struct {
	// DataDirectory, unless it is empty, keeps the last confirmed membership. That takes precedence over the identity's.
	DataDirectory string
	// Addresses are contacted too, until a membership is confirmed.
	Addresses []string
	// IdentityDirectory, unless it is empty, replaces the identity's directory.
	IdentityDirectory string
	// Membership, if set, is used unless one of the directories has one.
	Membership *pb.Membership
	// OnOtherCells, if set, gets the other_cells of each node's status.
	OnOtherCells func([]*pb.Membership)
}

// loadMembership requires a membership in the identity's directory or in the data directory, or an address for DiscoverMembership.
func (c *Client) loadMembership(options Options) error {
	for index, address := range options.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return apierror.New(apierror.Usage, "--storage-address needs HOST:PORT: %w", err)
		}
		c.nodes = append(c.nodes, c.newNode(&pb.Member{Id: math.MaxUint64 - uint64(index), Address: address}))
	}
	if options.Membership != nil {
		c.setMembership(options.Membership, false)
	}
	var errs []error
	for _, directory := range []string{c.identityDirectory, options.DataDirectory} {
		if directory == "" {
			continue
		}
		membership, err := identity.ReadMembership(directory)
		if err == nil {
			c.setMembership(membership, false)
		} else if errs = append(errs, err); !errors.Is(err, fs.ErrNotExist) && directory == options.DataDirectory {
			slog.Warn("ignoring the saved storage membership", "error", err)
		}
	}
	if c.membership == nil && len(options.Addresses) == 0 {
		return errors.Join(append(errs, errors.New("no storage node is known"))...)
	}
	return nil
}

func (c *Client) newNode(member *pb.Member) *node {
	api := pbconnect.NewStorageServiceClient(&c.sender, "https://"+member.GetAddress(), withoutCompression)
	if c.self.Role == identity.Executor { // A storage node makes few calls, and its link pacer takes every upgraded connection for Raft's.
		api = &streamingClient{api, &c.sender, transport.GetStreamClient(c.httpClient, member.GetAddress())}
	}
	return &node{member: member, nextPollAt: map[uint64]time.Time{}, api: api}
}

// setMembership requires the mutex.
func (c *Client) setMembership(membership *pb.Membership, isConfirmed bool) {
	c.sender.cell.Store(int32(format.GetCell(membership.GetClusterId())))
	var nodes []*node
	for _, member := range membership.GetMembers() {
		existing := c.findNode(member.GetId())
		if existing == nil || existing.member.GetAddress() != member.GetAddress() {
			existing = c.newNode(member)
		}
		nodes = append(nodes, existing)
	}
	for _, contact := range c.nodes {
		if !isConfirmed && !slices.ContainsFunc(nodes, func(n *node) bool { return n.member.GetAddress() == contact.member.GetAddress() }) {
			nodes = append(nodes, contact)
		}
	}
	c.membership, c.nodes = membership, nodes
}

// UpdateMembership adopts a confirmed membership that was current at a log index, unless the client has a newer confirmed one.
func (c *Client) UpdateMembership(membership *pb.Membership, index uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index <= c.confirmedIndex || len(membership.GetMembers()) == 0 {
		return
	}
	c.membershipIndex, c.confirmedIndex = index, index
	c.setMembership(membership, true)
	hasSameAddress := func(a, b *pb.Member) bool { return a.GetId() == b.GetId() && a.GetAddress() == b.GetAddress() }
	if c.dataDirectory == "" || slices.EqualFunc(c.savedMembers, membership.GetMembers(), hasSameAddress) {
		return
	}
	c.savedMembers = membership.GetMembers()
	if err := identity.WriteMembership(c.dataDirectory, membership); err != nil {
		slog.Warn("cannot save the storage membership", "error", err)
	}
	if c.identityDirectory != "" {
		_ = identity.WriteMembership(c.identityDirectory, membership) // This copy outlasts the data directory. It may be read-only.
	}
}

// AddContacts adds the addresses of membership to those that the client tries, until it next confirms a membership.
func (c *Client) AddContacts(membership *pb.Membership) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, member := range membership.GetMembers() {
		if !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.member.GetAddress() == member.GetAddress() }) {
			c.nodes = append(slices.Clip(c.nodes), c.newNode(&pb.Member{Id: math.MaxUint64 - uint64(len(c.nodes)), Address: member.GetAddress()}))
		}
	}
}

// checkCell fails for the status of a node of another cell, which a reused address can lead to.
func (c *Client) checkCell(status *pb.GetNodeStatusResponse) error {
	clusterID, expected := status.GetMembership().GetClusterId(), format.GetCell(c.GetMembership().GetClusterId())
	if actual := format.GetCell(clusterID); clusterID != "" && actual != expected {
		return apierror.New(apierror.Unavailable, "storage node %q is in cell %d, expected cell %d", status.GetNode().GetName(), actual, expected)
	}
	return nil
}

// addUnconfirmedMembership adopts a membership that is newer than any other, and keeps all contacts.
func (c *Client) addUnconfirmedMembership(membership *pb.Membership, index uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index > c.membershipIndex && len(membership.GetMembers()) > 0 {
		c.membershipIndex = index
		c.setMembership(membership, false)
	}
}
