package fetch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/manifest"
)

func TestOnlyTheKeyedDigestAdmitsAManifest(t *testing.T) {
	s, key := newSwarm(t), manifest.NewDigestKey()
	request := s.storage.commit(0, 200, 15_000)
	holder := s.addHolder(request, Config{})
	// open returns the number of entries that storage sent.
	open := func(e executor, expected manifest.Tree) int64 {
		s.storage.sentEntryCount.Store(0)
		view, err := e.OpenView(t.Context(), request)
		require.NoError(t, err)
		defer view.Release()
		require.Equal(t, expected.Digest(), view.Tree().Digest())
		require.True(t, view.Tree().HasKey(key), "the next generation is checked in O(changes)")
		return s.storage.sentEntryCount.Load()
	}
	tree := s.storage.trees[request.Generation]
	request.DigestKey, request.TotalBytes = key, tree.TotalBytes()
	require.EqualValues(t, 200, open(s.addExecutor("a", Config{}), tree), "a generation from before version 2 has no keyed digest")
	digest := tree.ComputeKeyedDigest(key)
	request.KeyedDigest = digest[:]
	require.EqualValues(t, 200, open(s.addExecutor("a", Config{}), tree))

	// The plain digest now matches what storage and the cache hold, and the keyed one does not.
	digest[0]++
	for _, e := range []executor{holder, s.addExecutor("a", Config{})} {
		_, err := e.OpenView(t.Context(), request)
		require.ErrorIs(t, err, errDigestMismatch)
	}
}
