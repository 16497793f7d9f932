package devcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/gofrs/flock"

	"github.com/quillfern/snapws/internal/apierror"
)

// A dead node must find its ports free when it restarts. So ports come from outside the
// kernel's ephemeral range, in blocks that a cluster claims for as long as its directory exists.
const (
	firstPort = 10000
	lastPort  = 65535
	blockSize = 20
)

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// claimDirectoryPrefix precedes a user ID. It ignores TMPDIR, because all clusters of the machine must agree on it.
const claimDirectoryPrefix = "/tmp/snapws-ports-"

func getClaimDirectory() string { return claimDirectoryPrefix + strconv.Itoa(os.Getuid()) }

// createClaimDirectory makes a new directory readable by other users, whatever the umask.
func createClaimDirectory(path string) error {
	if err := os.Mkdir(path, 0o700); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return os.Chmod(path, 0o755)
}

// AllocatePorts returns at least count free ports, which stay claimed while clusterDirectory exists.
func AllocatePorts(clusterDirectory string, count int) ([]int, error) {
	if err := createClaimDirectory(getClaimDirectory()); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(getClaimDirectory(), "lock"))
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	defer lock.Close()
	var ports []int
	for _, base := range listPortBlocks() {
		if len(ports) < count && claimBlock(getClaimDirectory(), base, clusterDirectory) {
			for offset := range blockSize {
				ports = append(ports, base+offset)
			}
		}
	}
	if len(ports) < count {
		return nil, apierror.New(apierror.Unavailable, "found %d free ports of %d: remove the directories of unused clusters, which %s lists",
			len(ports), count, getClaimDirectory())
	}
	return ports, nil
}

// listPortBlocks returns the first port of each block, in random order, with those in the ephemeral range last.
func listPortBlocks() []int {
	firstEphemeral, lastEphemeral := 32768, 60999
	if data, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(data), &firstEphemeral, &lastEphemeral) // The defaults remain.
	}
	var stable, ephemeral []int
	for _, index := range rand.Perm((lastPort - firstPort) / blockSize) {
		if base := firstPort + index*blockSize; base+blockSize <= firstEphemeral || base > lastEphemeral {
			stable = append(stable, base)
		} else {
			ephemeral = append(ephemeral, base)
		}
	}
	return append(stable, ephemeral...)
}

// claimBlock records a claim as a symbolic link to the cluster. A dangling link is a stale claim.
func claimBlock(claimDirectory string, base int, clusterDirectory string) bool {
	claim := filepath.Join(claimDirectory, strconv.Itoa(base))
	if _, err := os.Stat(claim); err == nil {
		return false
	}
	for offset := range blockSize {
		listener, err := net.Listen("tcp", formatAddress(base+offset))
		if err != nil {
			return false
		}
		_ = listener.Close()
	}
	_ = os.Remove(claim) // Symlink fails if a stale claim remains.
	if os.Symlink(clusterDirectory, claim) != nil {
		return false
	}
	// Users share no lock. Each records its claim before this check, so at least one of two sees the other.
	if isClaimedByAnotherUser(claim) {
		_ = os.Remove(claim) // A remaining claim only leaves the block unused.
		return false
	}
	return true
}

// isClaimedByAnotherUser reports whether another user has a claim of the same block that is not known to be stale.
func isClaimedByAnotherUser(claim string) bool {
	parent := filepath.Dir(filepath.Dir(claim))
	names, _ := fs.Glob(os.DirFS(parent), filepath.Base(claimDirectoryPrefix)+"*") // The pattern is valid.
	return slices.ContainsFunc(names, func(name string) bool {
		path := filepath.Join(parent, name, filepath.Base(claim))
		if _, err := os.Lstat(path); err != nil || path == claim {
			return false
		}
		_, err := os.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	})
}
