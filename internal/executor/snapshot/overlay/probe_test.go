package overlay

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
)

// A file of zeros stands for what a kernel without the fix returns.
func TestPaddedShortReadSelectsLoopDevices(t *testing.T) {
	padded, check := filepath.Join(t.TempDir(), "padded"), checkShortRead
	require.NoError(t, os.WriteFile(padded, make([]byte, 2*erofs.BlockSize), 0o600))
	require.ErrorContains(t, check(padded), "pads short reads")
	t.Cleanup(func() { checkShortRead = check })
	checkShortRead = func(path string) error {
		if err := check(path); err != nil {
			require.ErrorContains(t, err, "pads short reads")
		}
		return check(padded)
	}
	backend, err := Open(t.TempDir(), Options{})
	if errors.Is(err, ErrUnsupported) && os.Getenv("SNAPWS_REQUIRE_OVERLAY") != "1" {
		t.Skip(err)
	}
	require.NoError(t, err)
	require.True(t, backend.GetTraits().UsesLoopDevices)
	require.NoError(t, backend.Close())
}
