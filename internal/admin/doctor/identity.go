package doctor

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/executor"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/socketpath"
	"github.com/quillfern/snapws/internal/storage/consensus"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	expiryWarningPeriod = 30 * 24 * time.Hour
	maxCauseBytes       = 4096
)

// checkIdentity checks the certificate, and connects with it to each storage node.
func checkIdentity(ctx context.Context, config Config) []Check {
	self, err := config.Identity.Load()
	if err != nil {
		return []Check{{"certificate", Failed, err.Error()}}
	}
	expiry, expiryErr := self.GetExpiry()
	members, membersErr := listStorageNodes(config)
	members = append(members, listOtherCells(config)...)
	tlsConfig, tlsErr := self.NewClientConfig(identity.Storage, "")
	certificate := newCheck("certificate", fmt.Sprintf("%s %s in zone %s, valid until %s", self.Role, self.Name, self.Zone, expiry.Format(time.DateOnly)),
		Failed, errors.Join(expiryErr, membersErr, tlsErr))
	if certificate.Status == Failed {
		return []Check{certificate}
	} else if time.Until(expiry) < expiryWarningPeriod && self.Directory != "" { // Another issuer renews its certificates, and may keep them short.
		certificate.Status = Warning
	}
	nodes := make([]Check, len(members))
	var group sync.WaitGroup
	for index, member := range members {
		group.Go(func() {
			duration, err := probeNode(ctx, tlsConfig, member.GetAddress())
			nodes[index] = newCheck(member.GetName(), fmt.Sprintf("%s answered over mutual TLS in %s", member.GetAddress(), duration), Failed, err)
		})
	}
	group.Wait()
	return append([]Check{certificate}, nodes...)
}

// listStorageNodes prefers the membership that the node has saved, as the node does.
func listStorageNodes(config Config) (members []*pb.Member, err error) {
	if config.Identity.Directory != "" {
		if known, _ := consensus.ReadKnownMembership(config.Identity.Directory); known != nil { // Without it, the node uses the list below too.
			return known.GetMembers(), nil
		}
	}
	for _, directory := range []string{config.DataDirectory, config.Identity.Directory} {
		var membership *pb.Membership
		if directory == "" {
			continue
		} else if membership, err = identity.ReadMembership(directory); err == nil {
			return membership.GetMembers(), nil
		}
	}
	for _, address := range config.StorageAddresses {
		members = append(members, &pb.Member{Name: address, Address: address})
	}
	if len(members) == 0 {
		return nil, cmp.Or(err, errors.New("--cert-file needs --storage-address"))
	}
	return members, nil
}

// listOtherCells returns the storage nodes outside of the identity's own cell, as the node has saved them.
func listOtherCells(config Config) (members []*pb.Member) {
	for cell := range id.MaxCellCount {
		for _, directory := range []string{config.DataDirectory, config.Identity.Directory} {
			if directory == "" {
				continue
			} else if membership, err := identity.ReadMembership(identity.GetCellDirectory(directory, cell)); err == nil {
				members = append(members, membership.GetMembers()...)
				break
			}
		}
	}
	return members
}

// probeNode sends a request, because in TLS 1.3 a client learns only then that its certificate was refused.
func probeNode(ctx context.Context, tlsConfig *tls.Config, address string) (time.Duration, error) {
	start := time.Now()
	status, cause, err := sendProbe(ctx, &http.Transport{TLSClientConfig: tlsConfig}, "https://"+address)
	if err == nil && status == http.StatusForbidden {
		err = fmt.Errorf("%s refuses this identity: %s", address, cause)
	}
	return time.Since(start).Round(100 * time.Microsecond), err
}

// checkExecutorIdentity returns no check if no executor answers, or one of the previous release.
func checkExecutorIdentity(ctx context.Context, socket string) []Check {
	path, release, err := socketpath.Shorten(socket)
	if err != nil {
		return nil
	}
	defer release()
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, "unix", path)
	}
	status, cause, _ := sendProbe(ctx, &http.Transport{DialContext: dial}, "http://executor"+executor.IdentityPath) // checkExecutor reports an error.
	switch status {
	case http.StatusOK:
		return []Check{{"identity", Passed, "the running executor's certificate is valid, and no other executor is known to use it"}}
	case http.StatusServiceUnavailable:
		return []Check{{"identity", Failed, cause}}
	}
	return nil
}

func sendProbe(ctx context.Context, transport *http.Transport, url string) (status int, body string, err error) {
	transport.DisableKeepAlives = true
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, "", err
	}
	response, err := (&http.Client{Transport: transport, Timeout: connectTimeout}).Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxCauseBytes))
	return response.StatusCode, strings.TrimSpace(string(data)), err
}
