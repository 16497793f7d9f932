package cli

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/executor"
	"github.com/quillfern/snapws/internal/platform/socketpath"
)

const defaultExecutorPort = "7401"

func (a *app) newExecutorCommand() *cobra.Command {
	config := executor.Config{Backend: "auto"}
	command := a.newNodeCommand("executor", `Run an executor

It serves clients on --socket (default `+systemSocket+`). Its mounts keep working
while it is stopped, and it recovers them when it starts.`,
		"snapws executor --config /etc/snapws/executor.toml\nsnapws executor --data-dir /srv/snapws --identity-dir ./executor-0 --cache-size 200GB",
		":"+defaultExecutorPort, nodeSettings{&config.DataDirectory, &config.Identity.Directory, &config.ListenAddress, &config.Metrics},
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
			return executor.Run(ctx, config)
		})
	flags := command.Flags()
	addIssuerFlags(flags, &config.Identity.Files, &config.StorageAddresses)
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "`address` at which other executors reach --listen (default the local address that faces storage)")
	flags.StringVar(&config.SocketGroup, "socket-group", "", "also open the socket to this `group`")
	addSizeFlag(flags, &config.CacheSize, "cache-size", "bound on the cache, in `BYTES` or as in 200GB (default half of its file system)")
	flags.Func("mount-size-limit", "what a run may write by default, in `BYTES`, or none (default a quarter of the data directory's file system)",
		func(text string) (err error) {
			if config.MountSizeLimit = executor.NoSizeLimit; text != "none" {
				config.MountSizeLimit, err = parseSize(text)
			}
			return err
		})
	flags.DurationVar(&config.CacheScrubPeriod, "cache-scrub-period", 0, "how often the whole cache is hashed again, to find damage (default 24h)")
	flags.DurationVar(&config.ReadTimeout, "read-timeout", 0, "how long a run's read waits for missing content before it fails (default 1h)")
	flags.BoolVar(&config.UsesExternalDeviceServer, "external-device-server", false,
		"start no device server, because another container runs one with --persistent")
	flags.BoolVar(&config.DisablePeerSharing, "no-peer-sharing", false, "read from storage only, and serve no other executor")
	flags.BoolVar(&config.PreferPeers, "prefer-peers", false,
		"download from storage only what no executor in this zone has: less cross-zone traffic, slower cold reads")
	flags.BoolVar(&config.DisableEarlyUpload, "no-early-upload", false, "send nothing that a run wrote before it commits: slower large commits, no wasted uploads")
	flags.BoolVar(&config.DisableReadHints, "no-read-hints", false, "do not fetch first what earlier runs of a workspace have read")
	addSizeFlag(flags, &config.PeerUploadRate, "peer-upload-rate", "cap on the `BYTES` per second sent to other executors (default none)")
	flags.DurationVar(&config.PeerTimeout, "peer-timeout", 0, "how long another executor may be silent before a download leaves it (default 3s)")
	addChoiceFlag(command, &config.Backend, "backend", "how snapshots are built (default auto)", "auto", "overlay", "copy")
	return command
}
