// Package gitrepo reads the refs, objects and ignore rules of a Git repository in a tree. It executes nothing, and hashes each object that it reads.
// A form that it does not support reads as missing, so a caller must take "missing" for the safe answer. See journal/private-checkouts.md.
package gitrepo

import (
	"bytes"
	"context"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"strings"

	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

const (
	// maxFileBytes bounds an object, packed-refs, config and an ignore file.
	maxFileBytes = 64 << 20
	// maxCachedChunks bounds the chunks of packs and their indexes that a Repository holds.
	maxCachedChunks = (32 << 20) / chunk.MaxSize
)

// A Repository is a Git directory in one version of a workspace. It serves one call, and is not safe for concurrent use.
type Repository struct {
	// Err is the first failure to read the tree. The results hold only while it is nil.
	Err error

	ctx       context.Context //nolint:containedctx // io.ReaderAt has no context.
	source    gitindex.Source
	directory string
	chunks    map[chunk.Hash][]byte
	// packs is nil until an object is not loose.
	packs []pack
}

// Open returns the repository whose Git directory is directory of source.
func Open(ctx context.Context, source gitindex.Source, directory string) *Repository {
	return &Repository{ctx: ctx, source: source, directory: directory, chunks: map[chunk.Hash][]byte{}}
}

// ReadFile returns the content of the file name in the Git directory. isSupported is false if that is no regular file, or is too large.
func (r *Repository) ReadFile(name string) (content string, isSupported bool) {
	file := r.source.Tree.Get(r.directory + "/" + name)
	if file.Kind != manifest.File || file.Size > maxFileBytes || r.Err != nil {
		return "", !file.Exists()
	}
	data, err := r.source.ReadFile(r.ctx, file)
	r.Err = err
	return string(data), err == nil
}

// ReadBranch returns the ref that HEAD names, or "" if HEAD is detached.
func (r *Repository) ReadBranch() string {
	content, _ := r.ReadFile("HEAD")
	name, isSymbolic := strings.CutPrefix(strings.TrimSpace(content), "ref: ")
	if !isSymbolic || !strings.HasPrefix(name, "refs/heads/") || manifest.ValidatePath(name) != nil {
		return ""
	}
	return name
}

// ReadRef returns the object ID of a loose or packed ref, or nil if it is missing or symbolic.
func (r *Repository) ReadRef(name string) []byte {
	if loose := r.source.Tree.Get(r.directory + "/" + name); loose.Exists() && loose.Kind != manifest.Directory {
		value, _ := r.ReadFile(name)
		return parseObjectID(strings.TrimSpace(value))
	}
	packedRefs, _ := r.ReadFile("packed-refs")
	for line := range strings.Lines(packedRefs) {
		if value, packedName, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " "); packedName == name {
			return parseObjectID(value)
		}
	}
	return nil
}

// ReadCommitTree returns the ID of the tree of a commit, or nil.
func (r *Repository) ReadCommitTree(commitID []byte) []byte {
	header, _, _ := bytes.Cut(r.readObject("commit", commitID), []byte("\n"))
	return parseObjectID(strings.TrimPrefix(string(header), "tree "))
}

// ListCheckoutsSince returns the trees before and after each checkout or reset that the reflog of HEAD has gained since previous.
func (r *Repository) ListCheckoutsSince(previous *Repository) (trees [][2][]byte) {
	reflog, _ := r.ReadFile("logs/HEAD")
	previousReflog, _ := previous.ReadFile("logs/HEAD")
	for line := range strings.Lines(strings.TrimPrefix(reflog, previousReflog)) {
		header, message, _ := strings.Cut(line, "\t")
		command, _, _ := strings.Cut(message, ":")
		if fields := strings.Fields(header); len(fields) > 1 && (command == "checkout" || command == "reset" || strings.HasSuffix(command, "(start)")) {
			trees = append(trees, [2][]byte{r.ReadCommitTree(parseObjectID(fields[0])), r.ReadCommitTree(parseObjectID(fields[1]))})
		}
	}
	return trees
}

func parseObjectID(text string) []byte {
	objectID, err := hex.DecodeString(text)
	if err != nil || len(objectID) != sha1.Size && len(objectID) != sha256.Size {
		return nil
	}
	return objectID
}

// newObjectHash returns the hash function with hashSize, after the header of an object.
func newObjectHash(hashSize int, kind string, size int64) hash.Hash {
	digest := sha1.New()
	if hashSize == sha256.Size {
		digest = sha256.New()
	}
	fmt.Fprintf(digest, "%s %d\x00", kind, size)
	return digest
}

func computeObjectID(hashSize int, kind string, content []byte) []byte {
	digest := newObjectHash(hashSize, kind, int64(len(content)))
	digest.Write(content)
	return digest.Sum(nil)
}

// MatchesBlob reports whether file of source has the bytes, type and executable bit of entry. It applies no filter, since one may drop data.
func MatchesBlob(ctx context.Context, source gitindex.Source, file manifest.Entry, entry gitindex.Entry) (isMatch bool, err error) {
	mode := uint32(gitindex.ModeFile)
	if file.Kind == manifest.Symlink {
		mode = gitindex.ModeSymlink
	} else if file.Mode&0o100 != 0 {
		mode = gitindex.ModeExecutable
	}
	if mode != entry.Mode || file.Kind != manifest.File && file.Kind != manifest.Symlink {
		return false, nil
	}
	digest := newObjectHash(len(entry.ObjectID), "blob", file.Size+int64(len(file.Target)))
	digest.Write([]byte(file.Target))
	var buffer []byte
	for index := range file.Chunks {
		if buffer, err = source.ReadChunk(ctx, file, index, buffer); err != nil {
			return false, err
		}
		digest.Write(buffer)
	}
	return bytes.Equal(digest.Sum(nil), entry.ObjectID), nil
}

// A fileReader reads only the chunks that it needs, because a pack can be large and not yet downloaded.
type fileReader struct {
	repository *Repository
	file       manifest.Entry
}

func (f fileReader) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	r := f.repository
	for byteCount < len(buffer) {
		if offset < 0 || offset >= f.file.Size || r.Err != nil {
			return byteCount, io.EOF
		}
		index := int(offset / chunk.MaxSize)
		data, isCached := r.chunks[f.file.Chunks[index]]
		if !isCached {
			if data, r.Err = r.source.ReadChunk(r.ctx, f.file, index, nil); r.Err != nil {
				return byteCount, r.Err
			}
			if len(r.chunks) >= maxCachedChunks {
				clear(r.chunks)
			}
			r.chunks[f.file.Chunks[index]] = data
		}
		copiedCount := copy(buffer[byteCount:], data[offset%chunk.MaxSize:])
		byteCount, offset = byteCount+copiedCount, offset+int64(copiedCount)
	}
	return byteCount, nil
}
