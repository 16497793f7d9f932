package pack

import (
	"bytes"
	"flag"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

var writeFixture = flag.Bool("write-fixture", false, "write the fixture of a new format version")

func generateBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	return data
}

func buildPack(frames ...[][]byte) (Layout, []byte) {
	builder := NewBuilder(nil)
	for _, frame := range frames {
		var refs []chunk.Ref
		for _, content := range frame {
			refs = append(refs, chunk.Ref{Hash: chunk.ComputeHash(content), Size: len(content)})
		}
		builder.AddFrame(refs, chunk.Encode(nil, slices.Concat(frame...)))
	}
	return builder.Finish()
}

func readChunks(layout Layout, data []byte) (contents [][]byte, err error) {
	err = Walk(layout, data, func(_ chunk.Ref, content []byte) error {
		contents = append(contents, slices.Clone(content))
		return nil
	})
	return contents, err
}

var sampleFrames = [][][]byte{{[]byte("first"), bytes.Repeat([]byte("second "), 50)}, {[]byte("third")}}

func encodeFile(header ShardHeader, data []byte) []byte {
	file, _ := io.ReadAll(header.NewFileReader(data))
	return file
}

func decodeFile(shardID ShardID, file []byte) (ShardHeader, []byte, error) {
	header, err := ReadShardHeader(bytes.NewReader(file), shardID)
	if err != nil {
		return header, nil, err
	}
	var data bytes.Buffer
	err = header.CopyRange(&data, bytes.NewReader(file), 0, header.DataSize)
	return header, data.Bytes(), err
}

// resealIndex recomputes the index's checksum after an edit.
func resealIndex(index []byte) {
	checksum := chunk.ComputeHash(index[:len(index)-chunk.HashSize])
	copy(index[len(index)-chunk.HashSize:], checksum[:])
}

func TestIndexFindsEveryChunkOfAFullPack(t *testing.T) {
	frames := make([][][]byte, MaxChunkCount/512)
	for number := range MaxChunkCount {
		frames[number/512] = append(frames[number/512], byteOrder.AppendUint32(nil, uint32(number)))
	}
	layout, data := buildPack(frames...)
	index, err := ParseIndex(layout, data[layout.FrameBytes:])
	require.NoError(t, err)
	for number, content := range slices.Concat(frames...) {
		position, isFound := index.Find(chunk.ComputeHash(content))
		require.True(t, isFound)
		require.Equal(t, number, position)
		require.EqualValues(t, number%512*4, index.GetLocation(position).ChunkOffset)
	}
	_, isFound := index.Find(chunk.ComputeHash([]byte("absent")))
	require.False(t, isFound)
}

func TestNoFlippedBitGivesWrongContent(t *testing.T) {
	layout, data := buildPack(sampleFrames...)
	header := layout.GetShardHeader(0)
	file := encodeFile(header, data)
	for bit := range 8 * len(file) {
		damaged := slices.Clone(file)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, _, err := decodeFile(header.ID, damaged)
		require.ErrorIs(t, err, chunk.ErrCorrupt, "bit %d of the file", bit)
		_, _, err = decodeFile(header.ID, file[:bit/8])
		require.ErrorIs(t, err, chunk.ErrCorrupt, "file of %d bytes", bit/8)
	}
	for bit := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		if contents, err := readChunks(layout, damaged); err == nil { // zstd has unused bits.
			require.Equal(t, slices.Concat(sampleFrames...), contents)
		} else {
			require.ErrorIs(t, err, chunk.ErrCorrupt)
		}
	}
}

func TestMisplacedAndZeroedBlocksAreCorrupt(t *testing.T) {
	header := ShardHeader{ID: ShardID{Layout: id.New[id.Layout]()}, DataSize: 2 * blockSize}
	file := encodeFile(header, generateBytes(1, header.DataSize))
	first, second := file[ShardHeaderSize:][:storedBlockSize], file[ShardHeaderSize+storedBlockSize:]
	for _, damaged := range [][]byte{slices.Concat(header.Encode(), second, first), slices.Concat(header.Encode(), first, make([]byte, storedBlockSize))} {
		_, _, err := decodeFile(header.ID, damaged)
		require.ErrorIs(t, err, chunk.ErrCorrupt)
	}
	_, _, err := decodeFile(ShardID{Layout: header.ID.Layout, Index: 1}, file)
	require.ErrorIs(t, err, chunk.ErrCorrupt)
}

func TestShardRangesMatchTheData(t *testing.T) {
	content := generateBytes(2, 10*blockSize+2)
	drawOffset := func(t *rapid.T, low, high int) int {
		nearBoundary := rapid.IntRange(0, 10).Draw(t, "block")*blockSize + rapid.IntRange(-2, 2).Draw(t, "distance")
		return min(max(rapid.OneOf(rapid.Just(nearBoundary), rapid.IntRange(low, high)).Draw(t, "offset"), low), high)
	}
	rapid.Check(t, func(t *rapid.T) {
		data := content[:drawOffset(t, 1, len(content))]
		header := ShardHeader{DataSize: len(data)}
		file := encodeFile(header, data)
		require.EqualValues(t, header.GetFileSize(), len(file))
		var copied, part bytes.Buffer
		require.NoError(t, header.CopyFile(&copied, bytes.NewReader(file[ShardHeaderSize:])))
		require.True(t, bytes.Equal(file, copied.Bytes()))
		start := drawOffset(t, 0, len(data)-1)
		end := drawOffset(t, start+1, len(data))
		require.NoError(t, header.CopyRange(&part, bytes.NewReader(file), start, end-start))
		require.True(t, bytes.Equal(data[start:end], part.Bytes()))
	})
}

func TestAnyKShardsReconstructAnyRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicated, data := buildPack([][]byte{generateBytes(3, rapid.IntRange(1, 5000).Draw(t, "size"))})
		layout := replicated.Derive(rapid.IntRange(2, 8).Draw(t, "k"), rapid.IntRange(1, 7).Draw(t, "f"))
		shards, err := layout.EncodeShards(slices.Clone(data))
		require.NoError(t, err)
		require.Len(t, shards[0], layout.GetShardSize())
		require.Equal(t, data, slices.Concat(shards...)[:len(data)])

		lost, start := rapid.IntRange(0, layout.DataShards-1).Draw(t, "lost"), rapid.IntRange(0, layout.GetShardSize()-1).Draw(t, "start")
		order := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)).Perm(len(shards))
		ranges := make([][]byte, len(shards))
		for _, index := range slices.DeleteFunc(order, func(index int) bool { return index == lost })[:layout.DataShards] {
			ranges[index] = shards[index][start:]
		}
		destination := make([]byte, layout.GetShardSize()-start)
		require.NoError(t, layout.ReconstructRange(ranges, lost, destination))
		require.Equal(t, shards[lost][start:], destination)
	})
}

func TestInvalidRecordsAreRefused(t *testing.T) {
	layout, _ := buildPack(sampleFrames...)
	parsed, err := ParseLayout(layout.ToProto([]*pb.Shard{{NodeId: 1}}))
	require.NoError(t, err)
	require.Equal(t, layout, parsed)
	for name, edit := range map[string]func(*pb.Pack){
		"short ID":           func(record *pb.Pack) { record.Id = record.Id[1:] },
		"too large":          func(record *pb.Pack) { record.Size = MaxSize },
		"negative size":      func(record *pb.Pack) { record.Size = -1 },
		"too many chunks":    func(record *pb.Pack) { record.ChunkCount = MaxChunkCount + 1 },
		"no data shard":      func(record *pb.Pack) { record.DataShards = 0 },
		"replica and parity": func(record *pb.Pack) { record.ParityShards = 1 },
		"shard index":        func(record *pb.Pack) { record.Shards = []*pb.Shard{{Index: 1}} },
	} {
		record := layout.ToProto(nil)
		edit(record)
		_, err := ParseLayout(record)
		require.Error(t, err, name)
	}
}

func TestNewerVersionsAreRefused(t *testing.T) {
	layout, data := buildPack(sampleFrames...)
	index := data[layout.FrameBytes:]
	index[len(indexMagic)]++
	resealIndex(index)
	_, err := ParseIndex(layout, index)
	require.ErrorIs(t, err, ErrNewerFormat)

	header := layout.GetShardHeader(0)
	encoded := header.Encode()[:ShardHeaderSize-checksumSize]
	encoded[len(shardMagic)]++
	_, err = ReadShardHeader(bytes.NewReader(byteOrder.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli))), header.ID)
	require.ErrorIs(t, err, ErrNewerFormat)
}

// The fixture is shards 1 and 2 of a layout with two data shards, so it also pins the parity code.
func TestVersion1FixtureOpens(t *testing.T) {
	paths := map[uint32]string{1: "testdata/version1.data", 2: "testdata/version1.parity"}
	layout, data := buildPack(sampleFrames...)
	layout = layout.Derive(2, 1)
	layout.ID = id.Layout{1}
	if *writeFixture {
		shards, err := layout.EncodeShards(data)
		require.NoError(t, err)
		for index, path := range paths {
			require.NoError(t, os.WriteFile(path, encodeFile(layout.GetShardHeader(index), shards[index]), 0o644))
		}
		t.Log("frame bytes:", layout.FrameBytes)
	}
	layout.FrameBytes = 38
	ranges := make([][]byte, 3)
	for index, path := range paths {
		file, err := os.ReadFile(path)
		require.NoError(t, err)
		header, shard, err := decodeFile(ShardID{Layout: layout.ID, Index: index}, file)
		require.NoError(t, err)
		layout.PackID, ranges[index] = header.PackID, shard
	}
	first := make([]byte, layout.GetShardSize())
	require.NoError(t, layout.ReconstructRange(ranges, 0, first))
	contents, err := readChunks(layout, slices.Concat(first, ranges[1])[:layout.GetPackSize()])
	require.NoError(t, err)
	require.Equal(t, slices.Concat(sampleFrames...), contents)
}

// FuzzPack gives each input a valid checksum, so that it reaches the entries and the frames.
func FuzzPack(f *testing.F) {
	sample, data := buildPack(sampleFrames...)
	f.Add(data[:sample.FrameBytes], data[sample.FrameBytes+indexHeaderSize:len(data)-chunk.HashSize])
	f.Fuzz(func(t *testing.T, frames, entries []byte) {
		layout, data := (&Builder{data: slices.Clone(frames), entries: entries}).Finish()
		err := Walk(layout, data, func(ref chunk.Ref, content []byte) error {
			require.Equal(t, chunk.Ref{Hash: chunk.ComputeHash(content), Size: len(content)}, ref)
			return nil
		})
		if err != nil {
			require.ErrorIs(t, err, chunk.ErrCorrupt)
		}
	})
}

func FuzzShardFile(f *testing.F) {
	header := ShardHeader{ID: ShardID{Layout: id.Layout{1}}, DataSize: 5}
	f.Add(header.ID.String(), encodeFile(header, []byte("hello")))
	f.Fuzz(func(t *testing.T, name string, file []byte) {
		if shardID, err := ParseShardID(name); err == nil {
			if header, data, err := decodeFile(shardID, file); err == nil {
				require.Equal(t, file[:header.GetFileSize()], encodeFile(header, data))
			}
		}
	})
}
