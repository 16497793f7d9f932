package cli

import (
	"context"
	"errors"
	"os"
	"runtime/debug"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/storage"
	"github.com/quillfern/snapws/internal/storage/packstore"
)

const defaultStoragePort = "7400"

// storageGCPercent is below Go's default because Pebble's caches and memtables are most of the heap.
// They hold no pointers, so they would double the node's memory without making a collection more costly.
const storageGCPercent = 50

func (a *app) newStorageCommand() *cobra.Command {
	var config storage.Config
	command := a.newNodeCommand("storage", `Run a storage node

The node catches up by itself when its data directory is empty or an older copy.`,
		"snapws storage --config /etc/snapws/storage.toml\nsnapws storage --data-dir /srv/snapws --identity-dir ./storage-0 --retention 72h",
		":"+defaultStoragePort, nodeSettings{
			dataDirectory: &config.DataDirectory, identityDirectory: &config.IdentityDirectory, listenAddress: &config.ListenAddress, metrics: &config.Metrics,
		},
		func(ctx context.Context) error {
			if os.Getenv("GOGC") == "" && !a.sharesProcess {
				debug.SetGCPercent(storageGCPercent)
			}
			return storage.Run(ctx, config)
		})
	flags := command.Flags()
	flags.DurationVar(&config.Retention, "retention", storage.DefaultRetention, "how long a superseded generation stays mountable")
	flags.DurationVar(&config.LeaseTTL, "lease-ttl", storage.DefaultLeaseTTL, "how long a silent executor keeps its mounts' generations")
	flags.BoolVar(&config.Packs.KeepReplicas, "keep-replicas", false, "never erasure code packs: more disk, less cross-zone traffic; set it alike on all nodes")
	flags.DurationVar(&config.Packs.SealAge, "seal-age", packstore.DefaultSealAge, "how long a new pack stays replicated before it is erasure coded")
	flags.DurationVar(&config.Packs.DownTimeout, "down-timeout", packstore.DefaultDownTimeout,
		"how long a node is unreachable before its shards are rebuilt on others; below 1m, also before it is demoted")
	flags.Func("max-stale-disks", "`number` of nodes that may return with an older disk after a majority has stopped; each one below the default "+
		"lets service resume with one more node down, and risks acknowledged commits (default (voters-1)/2)", func(value string) error {
		count, err := strconv.ParseUint(value, 10, 16)
		if err != nil {
			return errors.New("expected a number of nodes, from 0")
		}
		config.MaxStaleDisks = new(uint32(count))
		return nil
	})
	addSizeFlag(flags, &config.Packs.ReencodeRate, "reencode-rate",
		"most `bytes` a second that background erasure coding transfers; it slows down on a congested link (default 96MiB)")
	addSizeFlag(flags, &config.Packs.ScrubRate, "scrub-rate", "`bytes` a second that the scrubber rereads (default 16MiB)")
	return command
}
