package storage

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

func TestMountsWaitInOrderAndCommitsDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		s, mount := newService(Config{}, nil, nil, nil, nil), &pb.Command{Operation: &pb.Command_OpenMount{OpenMount: &pb.OpenMount{}}}
		type admission struct {
			index  int
			finish func()
		}
		admissions := make(chan admission, maxOpeningMounts+maxWaitingMounts)
		for index := range cap(admissions) {
			go func() {
				if finish, err := s.admitCommand(ctx, mount); err == nil {
					admissions <- admission{index, finish}
				} else {
					assert.ErrorIs(t, err, context.Canceled)
				}
			}()
			synctest.Wait()
		}
		require.Len(t, admissions, maxOpeningMounts)

		_, err := s.admitCommand(ctx, mount)
		require.True(t, apierror.HasCode(err, apierror.Busy), "a mount beyond the queue: %v", err)
		_, err = s.admitCommand(ctx, &pb.Command{Operation: &pb.Command_Commit{Commit: &pb.Commit{}}})
		require.NoError(t, err)

		for index := range 3 * maxOpeningMounts {
			next := <-admissions
			require.Equal(t, index, next.index)
			next.finish()
			synctest.Wait()
			require.Len(t, admissions, maxOpeningMounts)
		}
	})
}
