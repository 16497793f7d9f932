package failpoint

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestSetAffectsOnlyItsContext(t *testing.T) {
	var set Set
	ctx := WithSet(t.Context(), &set)
	disable := set.Enable("point", func(_ context.Context, detail string) error { return errors.New(detail) })
	require.EqualError(t, Inject(ctx, "point", 7), "7")
	require.NoError(t, Inject(ctx, "other"))
	require.NoError(t, Inject(t.Context(), "point"))
	disable()
	require.NoError(t, Inject(ctx, "point"))
}

func TestEnvironmentControlsOnlyATaggedBuild(t *testing.T) {
	directory := t.TempDir()
	t.Setenv(DirectoryVariable, directory)
	t.Setenv(OverridesVariable, `{"limit": 2}`)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	disable, err := Serve(directory, "point", func(handlerContext context.Context, detail string) error {
		if detail == "block" {
			cancel()
			<-handlerContext.Done()
		}
		return apierror.New(apierror.Unavailable, "%s", detail)
	})
	require.NoError(t, err)
	defer disable()
	if !isControllable {
		require.NoError(t, Inject(ctx, "point", "fail"))
		require.Equal(t, 1, Override("limit", 1))
		return
	}
	require.Equal(t, 2, Override("limit", 1))
	require.NoError(t, Inject(ctx, "other"))
	require.True(t, apierror.HasCode(Inject(ctx, "point", "fail"), apierror.Unavailable))
	require.ErrorIs(t, Inject(ctx, "point", "block"), context.Canceled)
}

func BenchmarkDisabledFailpoint(b *testing.B) {
	ctx := b.Context()
	for b.Loop() {
		_ = Inject(ctx, "point")
	}
}
