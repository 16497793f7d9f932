// Package gitpatch formats the difference of two manifest entries as git diff does.
package gitpatch

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha1"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"github.com/quillfern/snapws/internal/format/manifest"
)

const (
	// MaxTextBytes is the size above which a file counts as binary.
	MaxTextBytes = 32 << 20
	// ProbeBytes is the length of the prefix in which Git looks for a NUL.
	ProbeBytes = 8000
)

// Side is one version of a path. Git's format has no directories, so one counts as absent.
type Side struct {
	manifest.Entry
	// Content is that of a file, unless its change is binary.
	Content []byte
}

// Change is the two versions of one path.
type Change struct {
	Before, After Side
	IsBinary      bool
}

// IsBinary classifies a file by its size and its content, of which it needs only the first ProbeBytes.
func IsBinary(size int64, content []byte) bool {
	return size > MaxTextBytes || bytes.IndexByte(content[:min(len(content), ProbeBytes)], 0) >= 0
}

// getMode returns Git's mode, or 0 if the format has no such entry.
func (s Side) getMode() int {
	switch {
	case s.Kind == manifest.Symlink:
		return 0o120000
	case s.Kind != manifest.File:
		return 0
	case s.Mode&0o100 != 0:
		return 0o100755
	}
	return 0o100644
}

func (s Side) getBlob() []byte {
	if s.Kind == manifest.Symlink {
		return []byte(s.Target)
	}
	return s.Content
}

func (s Side) computeObjectID() []byte {
	if s.getMode() == 0 {
		return make([]byte, sha1.Size)
	}
	hash := sha1.New()
	fmt.Fprintf(hash, "blob %d\x00", len(s.getBlob()))
	hash.Write(s.getBlob())
	return hash.Sum(nil)
}

// NeedsContent reports whether Write needs the content of the files, and not only their entries.
func (c Change) NeedsContent() bool {
	return c.Before.Kind != c.After.Kind || !slices.Equal(c.Before.Chunks, c.After.Chunks) || c.Before.Target != c.After.Target
}

// Write writes the patch of the change, which is nothing if Git would see none. An error of output may show only in its Flush.
func (c Change) Write(ctx context.Context, output *bufio.Writer) error {
	beforeMode, afterMode, absent := c.Before.getMode(), c.After.getMode(), Side{Entry: manifest.Entry{Path: c.After.Path}}
	if beforeMode != 0 && afterMode != 0 && c.Before.Kind != c.After.Kind {
		return cmp.Or(Change{c.Before, absent, c.IsBinary && c.Before.Kind == manifest.File}.Write(ctx, output),
			Change{absent, c.After, c.IsBinary && c.After.Kind == manifest.File}.Write(ctx, output))
	}
	if beforeMode == afterMode && (beforeMode == 0 || !c.NeedsContent()) {
		return nil
	}
	beforeName, afterName, modeSuffix := QuotePath("a/"+c.After.Path), QuotePath("b/"+c.After.Path), ""
	fmt.Fprintf(output, "diff --git %s %s\n", beforeName, afterName)
	switch {
	case beforeMode == 0:
		beforeName = "/dev/null"
		fmt.Fprintf(output, "new file mode %o\n", afterMode)
	case afterMode == 0:
		afterName = "/dev/null"
		fmt.Fprintf(output, "deleted file mode %o\n", beforeMode)
	case beforeMode != afterMode:
		fmt.Fprintf(output, "old mode %o\nnew mode %o\n", beforeMode, afterMode)
	default:
		modeSuffix = fmt.Sprintf(" %o", afterMode)
	}
	if !c.NeedsContent() {
		return nil
	} else if c.IsBinary {
		// Git needs an index line to find the end of the header. The object IDs are unknown without the whole content.
		fmt.Fprintf(output, "index 0000000..0000000%s\nBinary files %s and %s differ\n", modeSuffix, beforeName, afterName)
		return nil
	}
	fmt.Fprintf(output, "index %x..%x%s\n", c.Before.computeObjectID(), c.After.computeObjectID(), modeSuffix)
	before, after := c.Before.getBlob(), c.After.getBlob()
	if bytes.Equal(before, after) {
		return nil
	}
	fmt.Fprintf(output, "--- %s\n+++ %s\n", terminateName(beforeName), terminateName(afterName))
	// Nothing modifies the contents meanwhile.
	return writeHunks(ctx, output, unsafe.String(unsafe.SliceData(before), len(before)), unsafe.String(unsafe.SliceData(after), len(after)), maxWindowLines)
}

// terminateName adds the tab that ends a name with spaces.
func terminateName(name string) string {
	if strings.Contains(name, " ") {
		return name + "\t"
	}
	return name
}

// QuotePath quotes path as Git does with core.quotePath.
func QuotePath(path string) string {
	const special, escapes = "\a\b\t\n\v\f\r\"\\", `abtnvfr"\`
	var quoted []byte
	for _, character := range []byte(path) {
		if index := strings.IndexByte(special, character); index >= 0 {
			quoted = append(quoted, '\\', escapes[index])
		} else if character < ' ' || character > '~' {
			quoted = fmt.Appendf(quoted, `\%03o`, character)
		} else {
			quoted = append(quoted, character)
		}
	}
	if len(quoted) == len(path) {
		return path
	}
	return `"` + string(quoted) + `"`
}
