package manifest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/proto/pb"
)

// generateEntries returns entries of every kind, in path order. Some targets are long enough to end a page early.
func generateEntries(random *rand.Rand, count int) []Entry {
	entries := make([]Entry, count)
	for index := range entries {
		entry := Entry{Path: fmt.Sprintf("d%d/\xff%d", random.IntN(1+count/10), index), ModifiedNanos: int64(random.Uint64())}
		switch random.IntN(10) {
		case 0:
			entry.Kind, entry.Mode = Directory, 0o1777
		case 1:
			entry.Kind, entry.Target = Symlink, strings.Repeat("x", 1+random.IntN(MaxPathBytes))
		default:
			entry.Kind, entry.Mode, entry.Size = File, 0o644, random.Int64N(3)*random.Int64N(2*chunk.MaxSize)
			for position := range chunk.Count(entry.Size) {
				entry.Chunks = append(entry.Chunks, chunk.ComputeHash(fmt.Append(nil, index, position)))
			}
		}
		entries[index] = entry
	}
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Path, b.Path) })
	return entries
}

func packPages(t testing.TB, entries []Entry, key *DigestKey) (pages []Page) {
	var packer Packer
	appendPage := func() {
		page, err := NewPage(packer.Flush(), key)
		require.NoError(t, err)
		pages = append(pages, page)
	}
	for _, entry := range entries {
		if packer.Add(entry) {
			appendPage()
		}
	}
	appendPage()
	return pages
}

func TestJoinedPartsEqualTheAppliedTree(t *testing.T) {
	random, key := rand.New(rand.NewPCG(1, 2)), NewDigestKey()
	for _, entryCount := range []int{0, 1, 3, MaxPackedCount, 12_000} {
		entries := generateEntries(random, entryCount)
		expected := Tree{}.WithKey(key).Apply(entries)
		for _, partCount := range []uint32{1, 2, 5, MaxPartCount} {
			var parts [][]Page
			for index := range partCount {
				isInOtherPart := func(entry Entry) bool { return GetPartIndex(entry.Path, partCount) != index }
				parts = append(parts, packPages(t, slices.DeleteFunc(slices.Clone(entries), isInOtherPart), key))
			}
			actual, err := JoinParts(parts, key)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "the shape, totals and sums of %d entries in %d parts", entryCount, partCount)
		}
	}
}

func TestJoinPartsRefusesWhatIsNoTree(t *testing.T) {
	a, b := Entry{Path: "a", Kind: Directory}, Entry{Path: "b", Kind: Directory}
	for name, parts := range map[string][][]Entry{"unsorted": {{b, a}}, "repeated": {{a, a}}, "in two parts": {{a, b}, {b}}, "deletion": {{{Path: "a"}}}} {
		var pages [][]Page
		for _, entries := range parts {
			pages = append(pages, packPages(t, entries, nil))
		}
		_, err := JoinParts(pages, nil)
		require.ErrorIs(t, err, chunk.ErrCorrupt, name)
	}
}

func TestUnpackValidatesANameThatStartsInThePreviousPath(t *testing.T) {
	longName := strings.Repeat("n", MaxNameBytes)
	for previous, invalid := range map[string]string{"a/.b": "a/.", "a/..b": "a/../b", "a/b": "a/", "a/c": "a//c", "a/" + longName: "a/" + longName + "n"} {
		packer := Packer{SkipsCompression: true}
		packer.Add(Entry{Path: previous})
		packer.Add(Entry{Path: invalid})
		entries, err := Unpack(packer.Flush())
		require.ErrorIs(t, err, chunk.ErrCorrupt, invalid)
		require.Equal(t, []Entry{{Path: previous}}, entries)
	}
}

func TestUnpackReturnsValidEntriesOrFails(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	entries := slices.DeleteFunc(generateEntries(random, 20), func(entry Entry) bool { return len(entry.Target) > 0 })
	entries = append(entries, Entry{Path: "deleted"}, Entry{Path: "link", Kind: Symlink, Target: "target"})
	var packer Packer
	for _, entry := range entries {
		packer.Add(entry)
	}
	fields := slices.Clone(packer.fields)
	packed := packer.Flush()
	actual, err := Unpack(packed)
	require.NoError(t, err)
	require.Equal(t, entries, actual)

	for _, damage := range []func(*pb.PackedEntries){
		func(p *pb.PackedEntries) { p.EntryCount++ },
		func(p *pb.PackedEntries) { p.EntryCount-- },
		func(p *pb.PackedEntries) { p.PathBytes = 1 << 31 },
		func(p *pb.PackedEntries) { p.Hashes = p.Hashes[chunk.HashSize:] },
		func(p *pb.PackedEntries) { p.Fields = nil },
	} {
		damaged := proto.CloneOf(packed)
		damage(damaged)
		_, err := Unpack(damaged)
		require.ErrorIs(t, err, chunk.ErrCorrupt)
	}
	for range 5000 {
		damaged := slices.Clone(fields)
		damaged[random.IntN(len(damaged))] = byte(random.Uint32())
		packed.Fields = chunk.Encode(nil, damaged)
		actual, _ := Unpack(packed)
		for _, entry := range actual {
			require.NoError(t, entry.Validate())
		}
	}
}
