package manifest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
)

func newFileEntries(count int) []Entry {
	entries := make([]Entry, count)
	for index := range entries {
		path := fmt.Sprintf("source/package%04d/file%06d.go", index/20, index)
		entries[index] = Entry{Path: path, Kind: File, Mode: 0o644, Size: int64(len(path)), Chunks: chunk.Split([]byte(path))}
	}
	return entries
}

func TestKeyedDigestDependsOnlyOnTheKeyAndTheEntries(t *testing.T) {
	key, entries := &DigestKey{1}, newFileEntries(3000)
	changes := []Entry{{Path: entries[0].Path}, {Path: entries[1].Path, Kind: Directory}, {Path: "z", Kind: Directory}}
	unkeyed, keyed := Tree{}.Apply(entries).Apply(changes), Tree{}.WithKey(key).Apply(entries).Apply(changes)
	require.True(t, keyed.HasKey(&DigestKey{1}))
	require.Equal(t, unkeyed.ComputeKeyedDigest(key), keyed.ComputeKeyedDigest(key))
	require.Equal(t, "67333644470cc759e401350a99a7f1c152ce41f1346ff18b1411973031c09825", keyed.ComputeKeyedDigest(key).String(), "storage records it")
	require.NotEqual(t, keyed.ComputeKeyedDigest(key), keyed.ComputeKeyedDigest(&DigestKey{2}))
	require.Equal(t, unkeyed.Digest(), keyed.Digest())
}

// The plain digest can be forged because it is linear in terms that anyone can compute.
func TestDigestsAreNoSumOfKnownTerms(t *testing.T) {
	key, entries := NewDigestKey(), newFileEntries(2)
	first, second, both := Tree{}.Apply(entries[:1]), Tree{}.Apply(entries[1:]), Tree{}.Apply(entries)
	require.Equal(t, both.PlainDigest(), entries[0].ComputeDigest().Add(entries[1].ComputeDigest()))
	require.NotEqual(t, both.PlainDigest(), both.Digest())
	require.NotEqual(t, both.ComputeKeyedDigest(key), first.ComputeKeyedDigest(key).Add(second.ComputeKeyedDigest(key)))
}

// BenchmarkDigests has the two steps of a mount that hash a whole manifest.
func BenchmarkDigests(b *testing.B) {
	const pageLength = 4000
	key, entries := NewDigestKey(), newFileEntries(80_000)
	b.Run("pages", func(b *testing.B) {
		for b.Loop() {
			tree := Tree{}.WithKey(key)
			for start := 0; start < len(entries); start += pageLength {
				tree = tree.Apply(entries[start : start+pageLength])
			}
		}
	})
	b.Run("cached", func(b *testing.B) {
		tree := Tree{}.Apply(entries)
		for b.Loop() {
			tree.WithKey(key)
		}
	})
}
