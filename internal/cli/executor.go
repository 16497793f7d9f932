package cli

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/executor"
	"github.com/quillfern/snapws/internal/platform/bulkwork"
	"github.com/quillfern/snapws/internal/platform/socketpath"
)

const defaultExecutorPort = "7401"

func (a *app) newExecutorCommand() *cobra.Command {
	config := executor.Config{Backend: "auto"}
	command := a.newNodeCommand("executor", `Run an executor

It serves clients on --socket (default `+systemSocket+`). Its mounts keep working
while it is stopped, and it recovers them when it starts.`,
		"snapws executor --config /etc/snapws/executor.toml\nsnapws executor --data-dir /srv/snapws --identity-dir ./executor-0 --cache-size 200GB",
		":"+defaultExecutorPort, nodeSettings{
			dataDirectory: &config.DataDirectory, identityDirectory: &config.Identity.Directory, listenAddress: &config.ListenAddress, metrics: &config.Metrics,
		},
		func(ctx context.Context) error {
			socket := cmp.Or(a.socket, systemSocket)
			if err := os.MkdirAll(filepath.Dir(socket), 0o755); err != nil {
				return err
			}
			shortPath, release, err := socketpath.Shorten(socket)
			if err != nil {
				return err
			}
			defer release()
			config.SocketPath = shortPath
			if !a.sharesProcess {
				config.BulkLimiter = &bulkwork.Limiter{}
			}
			return executor.Run(ctx, config)
		})
	flags := command.Flags()
	addIssuerFlags(flags, &config.Identity.Files, &config.StorageAddresses)
	addTokenFlags(flags, &config.Tokens)
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "`address` at which other executors reach --listen (default the local address that faces storage)")
	flags.StringVar(&config.SocketGroup, "socket-group", "", "also open the socket to this `group`")
	addSizeFlag(flags, &config.CacheSize, "cache-size", "bound on the cache, in `BYTES` or as in 200GB (default half of its file system)")
	addSizeFlag(flags, &config.Pool.HeadroomBytes, "pool-headroom",
		"disk space kept allocated for runs' next writes, in `BYTES` (default a sixteenth of the free space)")
	flags.BoolVar(&config.Pool.IsSparse, "sparse-pool", false,
		"allocate no disk space for runs in advance: for many executors on one disk, which loses writes if it fills up")
	flags.Func("mount-size-limit", "what a run may write by default, in `BYTES`, or none (default a quarter of the data directory's file system)",
		func(text string) (err error) {
			if config.MountSizeLimit = executor.NoSizeLimit; text != "none" {
				config.MountSizeLimit, err = parseSize(text)
			}
			return err
		})
	flags.StringVar(&config.CacheSharing, "cache-sharing", "namespace", "which cached workspaces a download copies chunks from: none, namespace or all")
	flags.DurationVar(&config.CacheScrubPeriod, "cache-scrub-period", 0, "how often the whole cache is hashed again, to find damage (default 24h)")
	flags.DurationVar(&config.ReadTimeout, "read-timeout", 0, "how long a run's read waits for missing content before it fails (default 24h)")
	flags.BoolVar(&config.UsesExternalDeviceServer, "external-device-server", false,
		"start no device server, because another container runs one with --persistent")
	flags.BoolVar(&config.PrefersComplete, "complete-mounts", false, "make each mount without --lazy wait for all of its content")
	flags.BoolVar(&config.DisablePeerSharing, "no-peer-sharing", false, "read from storage only, and serve no other executor")
	flags.BoolVar(&config.PreferPeers, "prefer-peers", false,
		"download from storage only what no executor in this zone has: less cross-zone traffic, slower cold reads")
	flags.BoolVar(&config.DisableEarlyUpload, "no-early-upload", false, "send nothing that a run wrote before it commits: slower large commits, no wasted uploads")
	flags.BoolVar(&config.DisableCatchUp, "no-catch-up", false, "do not fetch large commits of recently mounted workspaces before their next mount")
	flags.BoolVar(&config.DisableReadHints, "no-read-hints", false, "do not fetch first what earlier runs of a workspace have read")
	addSizeFlag(flags, &config.PeerUploadRate, "peer-upload-rate", "cap on the `BYTES` per second sent to other executors (default none)")
	flags.DurationVar(&config.PeerTimeout, "peer-timeout", 0, "how long another executor may be silent before a download leaves it (default 3s)")
	addChoiceFlag(command, &config.Backend, "backend", "how snapshots are built (default auto)", "auto", "overlay", "copy")
	return command
}
