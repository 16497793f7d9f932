package testcluster

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

// UnknownGenerationID is well formed, and no generation has it.
const UnknownGenerationID = "00000000000000000000000000000000"

// GetGenerationID returns the ID of a generation, or UnknownGenerationID if it is not retained.
func GetGenerationID(t testing.TB, executor *client.Client, workspace string, generation uint64) string {
	t.Helper()
	listing, err := executor.ListFiles(t.Context(), workspace, "", client.ListOptions{Generation: generation})
	if errors.Is(err, client.ErrNotFound) {
		return UnknownGenerationID
	}
	require.NoError(t, err)
	return listing.GenerationID
}

// GetPutOptions returns the options of a put whose base is generation.
func GetPutOptions(t testing.TB, executor *client.Client, workspace string, generation uint64) client.PutOptions {
	t.Helper()
	return client.PutOptions{BaseGeneration: generation, GenerationID: GetGenerationID(t, executor, workspace, generation)}
}
