package gitindex

import (
	"context"
	"fmt"
	"path"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/lazyregexp"
)

const (
	// MaxIndexBytes is the size of the largest index that is converted. It has room for about 600,000 entries.
	MaxIndexBytes = 64 << 20
	// maxNameBytes bounds the names of a version 4 index, which compresses them.
	maxNameBytes = 256 << 20
)

// IsIndex reports whether entry is the index of a repository, submodule or linked work tree of tree.
func IsIndex(tree manifest.Tree, entry manifest.Entry) bool {
	directory, hasName := strings.CutSuffix(entry.Path, "/index")
	if !hasName || entry.Kind != manifest.File || entry.Size < headerSize || entry.Size > MaxIndexBytes {
		return false
	}
	return tree.Get(directory+"/HEAD").Exists() && (tree.Get(directory+"/objects").Exists() || tree.Get(directory+"/commondir").Exists())
}

// Source is a tree with its content.
type Source struct {
	Tree manifest.Tree
	// ReadChunk returns entry.Chunks[index], possibly in buffer. It is called concurrently.
	ReadChunk func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error)
}

// ReadFile reads the chunks of a file concurrently, because each may have to be fetched.
func (s Source) ReadFile(ctx context.Context, file manifest.Entry) ([]byte, error) {
	content := make([]byte, file.Size, file.Size+4096) // A caller may pad it to a block.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(32)
	for position, ref := range file.AllChunks() {
		group.Go(func() error {
			target := content[position*chunk.MaxSize:][:ref.Size:ref.Size]
			data, err := s.ReadChunk(ctx, file, position, target)
			copy(target, data)
			return err
		})
	}
	return content, group.Wait()
}

var workTreeSetting = lazyregexp.New(`(?mi)^\s*worktree\s*=\s*"?(.*?)"?\s*$`)

// findWorkTree returns the directory that the names of an index are relative to, if it is in the tree.
func (s Source) findWorkTree(ctx context.Context, indexPath string) (directory string, found bool, _ error) {
	gitDirectory, _ := manifest.SplitPath(indexPath)
	if parent, name := manifest.SplitPath(gitDirectory); name == ".git" {
		return parent, true, nil
	}
	for _, name := range []string{"gitdir", "config", "config.worktree"} {
		file := s.Tree.Get(gitDirectory + "/" + name)
		if file.Kind != manifest.File || file.Size > chunk.MaxSize {
			continue
		}
		content, err := s.ReadFile(ctx, file)
		if err != nil {
			return "", false, err
		}
		if name == "gitdir" {
			directory = path.Dir(strings.TrimSpace(string(content)))
		} else if match := workTreeSetting.Get().FindSubmatch(content); match != nil {
			directory = path.Clean(string(match[1]))
		} else {
			continue
		}
		if !path.IsAbs(directory) {
			directory = path.Join(gitDirectory, directory)
			return strings.TrimPrefix(path.Clean("/"+directory), "/"), true, nil
		}
		if link := s.findLongestSuffix(path.Join(directory, ".git")); link.Exists() {
			directory, _ = manifest.SplitPath(link.Path)
			return directory, true, nil
		}
	}
	return "", false, nil
}

// findLongestSuffix returns the file of the tree whose path is the longest suffix of absolutePath, which begins with the path of some mount.
func (s Source) findLongestSuffix(absolutePath string) manifest.Entry {
	for suffix, hasMore := absolutePath, true; hasMore; {
		_, suffix, hasMore = strings.Cut(suffix, "/")
		if file := s.Tree.Get(suffix); file.Kind == manifest.File {
			return file
		}
	}
	return manifest.Entry{}
}

// A checkout is an index with the files of its work tree.
type checkout struct {
	*index
	Source
	// prefix turns an entry's name into a path.
	prefix string
	// files has the file or symbolic link of each entry that has content, or else an Absent entry.
	files []manifest.Entry
	// attributes has those of each of files.
	attributes []attributes
}

// openCheckout returns nil for an index that must be left as it is. The result aliases data.
func (s Source) openCheckout(ctx context.Context, indexPath string, data []byte) (*checkout, error) {
	x := parseIndex(data)
	if !x.isConvertible() {
		return nil, nil
	}
	directory, found, err := s.findWorkTree(ctx, indexPath)
	if !found {
		return nil, err
	}
	c := &checkout{index: x, Source: s, prefix: manifest.GetPrefix(directory), files: make([]manifest.Entry, len(x.entries))}
	position := 0
	for file := range s.Tree.Descendants(directory) { // Both are in the order of their paths' bytes.
		name := file.Path[len(c.prefix):]
		for position < len(x.entries) && string(x.entries[position].name) < name {
			position++
		}
		if position == len(x.entries) {
			break
		}
		if e := x.entries[position]; string(e.name) == name && e.hasContent && file.Kind != manifest.Directory {
			c.files[position] = file
		}
	}
	if err := c.readAttributes(ctx, path.Dir(indexPath)); err != nil {
		return nil, err
	}
	return c, nil
}

// getSize returns the size that stat reports, truncated as in an index.
func getSize(file manifest.Entry) uint32 { return uint32(file.Size + int64(len(file.Target))) }

// mayMatch is false if Git takes the file for changed by its size alone. An entry's size of zero means that it is unknown.
func (e entry) mayMatch(file manifest.Entry) bool {
	return file.Exists() && (e.getField(sizeOffset) == 0 || e.getField(sizeOffset) == getSize(file))
}

// proveByHashing gives a fingerprint to each entry at positions whose file hashes to its object ID.
// Git must have recorded the time of each of those files that it may convert.
func (c *checkout) proveByHashing(ctx context.Context, positions []int) error {
	group, ctx := errgroup.WithContext(ctx)
	workerCount := max(runtime.GOMAXPROCS(0), 8)
	for batch := range slices.Chunk(positions, len(positions)/workerCount+1) {
		group.Go(func() (err error) {
			var buffer []byte
			for _, position := range batch {
				e, file, blob := c.entries[position], c.files[position], c.newHash()
				fmt.Fprintf(blob, "blob %d\x00%s", file.Size+int64(len(file.Target)), file.Target)
				for chunkIndex := range file.Chunks {
					if buffer, err = c.ReadChunk(ctx, file, chunkIndex, buffer); err != nil {
						return err
					}
					blob.Write(buffer)
				}
				if slices.Equal(blob.Sum(nil), e.objectID) {
					proof := fingerprint{content: computeContentID(file)}
					if c.attributes[position].mayConvert {
						proof = c.newRecordedFingerprint(position)
					}
					e.setFingerprint(proof, getSize(file))
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// Stat is what Git compares of a file, besides its mode and size.
type Stat struct {
	ChangedNanos, ModifiedNanos int64
	Inode                       uint64
	UID, GID                    uint32
}

// encodeTime returns the seconds and nanoseconds of an index entry.
func encodeTime(nanos int64) uint64 {
	seconds := getSeconds(nanos)
	return uint64(seconds)<<32 | uint64(nanos-seconds*1e9)
}

func getSeconds(nanos int64) int64 {
	if nanos%1e9 < 0 {
		return nanos/1e9 - 1
	}
	return nanos / 1e9
}

func (e entry) hasTime(offset int, nanos int64) bool {
	return bigEndian.Uint64(e.record[offset:]) == encodeTime(nanos)
}
