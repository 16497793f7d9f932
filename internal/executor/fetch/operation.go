package fetch

import "github.com/quillfern/snapws/internal/executor/peer"

var storageManifestBytes = peer.ManifestBytes.WithLabelValues("storage")

// operation is one call's work on a workspace.
type operation struct {
	*workspace
	request Request
	// needsChunks is false if only the manifest is needed.
	needsChunks bool
	isRecovery  bool
}
