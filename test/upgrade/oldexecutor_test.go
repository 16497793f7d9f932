package upgrade

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

func TestOptionsThatTheReleaseIgnoresAreRefused(t *testing.T) {
	t.Parallel()
	f := startRelease(t)
	executor, ctx := f.Executors[0].Client, t.Context()
	_, err := executor.UndeleteWithOptions(ctx, "deleted", client.UndeleteOptions{NewName: "recovered"})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = executor.Mount(ctx, "base", f.NewPath(), client.MountOptions{Socket: f.NewPath()})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = executor.Rebase(ctx, f.Mount(f.Executors[0], "base", client.MountOptions{}).Path, client.RebaseOptions{Live: true})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.ErrorIs(t, executor.Export(ctx, "base", 0, io.Discard), client.ErrInvalidArgument)
	require.NoError(t, executor.ExportWithOptions(ctx, "base", io.Discard, client.ExportOptions{PreserveSetuid: true}))
}
