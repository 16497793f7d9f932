package cli

import (
	"github.com/spf13/pflag"

	"github.com/quillfern/snapws/internal/cluster/identity"
)

// addIssuerFlags adds the flags that replace --identity-dir for a certificate from another issuer.
func addIssuerFlags(flags *pflag.FlagSet, files *identity.Files, storageAddresses *[]string) {
	addNameFlag(flags, &files.Certificate, "cert-file", "PEM `file` of the node's certificate and its intermediate CAs, in place of --identity-dir")
	addNameFlag(flags, &files.Key, "key-file", "PEM `file` of the key of --cert-file")
	addNameFlag(flags, &files.CA, "ca-file", "PEM `file` of the CAs of the storage nodes and of the executors, for --cert-file")
	flags.StringSliceVar(storageAddresses, "storage-address", nil, "`HOST:PORT` of a storage node, which names the others (repeatable; required with --cert-file)")
}
