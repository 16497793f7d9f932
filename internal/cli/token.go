package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/access"
)

func (a *app) newTokenCommand() *cobra.Command {
	return newGroupCommand("token", "Issue the tokens that a gateway requires", a.newTokenIssueCommand(), a.newTokenCreateKeyCommand())
}

func (a *app) newTokenIssueCommand() *cobra.Command {
	var keyPath string
	var rights []string
	var ttl time.Duration
	var grant access.Grant
	options := access.TokenOptions{Audience: access.DefaultAudience}
	command := a.newCommand("issue", `Sign a token for the workspaces below a prefix

It contacts no node. No right implies another: read covers ls, cat, log, diff, watch,
export, the listings and reading config; write covers commits, create, fork, restore, tag
and undelete; admin covers changing config, delete and purge.`,
		"export SNAPWS_TOKEN=$(snapws token issue --signing-key-file key.pem --subject api --prefix acme/ --allow read,write --ttl 1h)",
		func(context.Context, []string) error {
			if keyPath == "" || grant.Subject == "" || grant.Prefix == "" || len(rights) == 0 || ttl == 0 {
				return newUsageError("--signing-key-file, --subject, --prefix, --allow and --ttl are required")
			} else if ttl < time.Second {
				return newUsageError("--ttl is %s, expected 1s or more", ttl)
			}
			for _, right := range rights {
				grant.Rights = append(grant.Rights, access.Right(right))
			}
			if err := grant.Validate(); err != nil {
				return newUsageError("%s", err)
			}
			key, err := access.LoadSigningKey(keyPath)
			if err != nil {
				return err
			}
			// A token's expiry is a whole second, and it lasts for at least ttl.
			options.Expiry = time.Now().Add(ttl).Add(time.Second - 1).Truncate(time.Second)
			token, err := access.IssueToken(key, grant, options)
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"token": token, "expires_time": options.Expiry.UTC()}, func(out *textWriter) { out.printLine("%s", token) })
		})
	flags := command.Flags()
	addNameFlag(flags, &keyPath, "signing-key-file", "PEM `file` of a PKCS #8 key (required)")
	addNameFlag(flags, &grant.Subject, "subject", "the `NAME` that the log and the audit lines record (required)")
	addNameFlag(flags, &grant.Prefix, "prefix", "the start of every workspace name that the token reaches; the `PREFIX` ends in / (required)")
	flags.StringSliceVar(&rights, "allow", nil, "the `RIGHTS`: read, write and admin, separated by commas (required)")
	flags.DurationVar(&ttl, "ttl", 0, "how long the token is valid (required)")
	addNameFlag(flags, &options.Audience, "audience", "the `value` of aud (default "+access.DefaultAudience+")")
	addNameFlag(flags, &options.Issuer, "issuer", "the `value` of iss")
	return command
}

func (a *app) newTokenCreateKeyCommand() *cobra.Command {
	var keyPath, keySetPath string
	command := a.newCommand("create-key", `Create a signing key, and add its public key to a JWKS

The gateways need only the JWKS. Whoever has the signing key can reach every workspace.`,
		"snapws token create-key --signing-key-file key.pem --jwks-file jwks.json",
		func(context.Context, []string) error {
			if keyPath == "" || keySetPath == "" || keyPath == keySetPath {
				return newUsageError("--signing-key-file and --jwks-file are required, and must differ")
			}
			keyID, err := access.CreateSigningKey(keyPath, keySetPath)
			if err != nil {
				return err
			}
			return a.printApplied(map[string]any{"key_id": keyID}, func(out *textWriter) {
				out.printLine("Created key %s, and added it to %s", keyID, formatPath(keySetPath))
			})
		})
	addNameFlag(command.Flags(), &keyPath, "signing-key-file", "the new `file` of the private key (required)")
	addNameFlag(command.Flags(), &keySetPath, "jwks-file", "the `file` of the public keys, which is created or extended (required)")
	return command
}
