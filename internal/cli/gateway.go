package cli

import (
	"context"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/gateway"
)

const defaultGatewayPort = "7443"

func (a *app) newGatewayCommand() *cobra.Command {
	var config gateway.Config
	settings := nodeSettings{
		dataDirectory: &config.TemporaryDirectory, identityDirectory: &config.Identity.Directory, listenAddress: &config.ListenAddress, metrics: &config.Metrics,
		isStateless: true,
	}
	command := a.newNodeCommand("gateway", `Run a gateway

It serves the calls that need no mount over TLS, and confines each to the prefix and
the rights of its token. It needs no privilege, and stores nothing. Its identity has
the role executor, and no other process may use it.`,
		"snapws gateway --config /etc/snapws/gateway.toml\n"+
			"snapws gateway --identity-dir ./gateway-0 --tls-cert-file cert.pem --tls-key-file key.pem --jwks-file jwks.json",
		":"+defaultGatewayPort, settings, func(ctx context.Context) error { return gateway.Run(ctx, config) })
	flags := command.Flags()
	flags.Lookup("data-dir").Usage = "`directory` of the temporary files of running uploads (default $TMPDIR)"
	flags.Lookup("listen").Usage = "`address` that serves clients, with TLS"
	addNameFlag(flags, &config.CertificateFile, "tls-cert-file", "PEM `file` of the certificate that clients see, and its intermediate CAs (required)")
	addNameFlag(flags, &config.KeyFile, "tls-key-file", "PEM `file` of the key of --tls-cert-file (required)")
	addIssuerFlags(flags, &config.Identity.Files, &config.StorageAddresses)
	addTokenFlags(flags, &config.Tokens)
	return command
}

// addTokenFlags adds the flags of a server that verifies tokens.
func addTokenFlags(flags *pflag.FlagSet, config *access.Config) {
	limits := &config.Limits
	*limits = access.DefaultLimits
	addNameFlag(flags, &config.KeySetFile, "jwks-file", "require tokens, signed by a key of the JWKS in this `file`")
	addNameFlag(flags, &config.KeySetURL, "jwks-url", "require tokens, signed by a key of the JWKS at this https `URL`")
	addNameFlag(flags, &config.Audience, "token-audience", "the `value` that a token's aud must include (default "+access.DefaultAudience+")")
	addNameFlag(flags, &config.Issuer, "token-issuer", "the `value` that a token's iss must have (default any)")
	flags.IntVar(&limits.CallCount, "token-max-calls", limits.CallCount, "the running calls of one token, apart from watches")
	flags.IntVar(&limits.StreamCount, "token-max-streams", limits.StreamCount, "the running watches and reservations of one token")
	flags.IntVar(&limits.CallsPerSecond, "token-call-rate", limits.CallsPerSecond, "the calls per second of one token")
	addSizeFlag(flags, &limits.UploadBytes, "token-max-upload", "the `BYTES` of one token's running and unsaved uploads, unpacked (default 10GB)")
}
