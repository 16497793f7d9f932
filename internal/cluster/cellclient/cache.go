package cellclient

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	maxCachedNamespaces = 1 << 18
	// namespaceFileName has one line of "NAME CELL" for each lookup, and the last one of a name counts.
	namespaceFileName = "namespaces"
)

// namespaceCache is a copy of the namespace map's entries that a process has used. A wrong or missing one costs only a lookup,
// so its file is never synced, and a failure to read or write it is ignored.
type namespaceCache struct {
	cells *lru.Cache[string, int]
	// path is empty if there is no file.
	path string

	mutex     sync.Mutex
	lineCount int
}

func openNamespaceCache(directory string) *namespaceCache {
	cells, _ := lru.New[string, int](maxCachedNamespaces) // The size is positive.
	c := &namespaceCache{cells: cells}
	if directory == "" {
		return c
	}
	c.path = filepath.Join(directory, namespaceFileName)
	data, _ := os.ReadFile(c.path)
	for line := range strings.Lines(string(data)) {
		name, text, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		if cell, err := strconv.ParseUint(text, 10, 8); err == nil {
			c.cells.Add(name, int(cell))
		}
		c.lineCount++
	}
	return c
}

func (c *namespaceCache) getCell(name string) (cell int, isCached bool) { return c.cells.Get(name) }

func (c *namespaceCache) forget(name string) { c.cells.Remove(name) }

func (c *namespaceCache) add(name string, cell int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, isCached := c.cells.Peek(name)
	if c.cells.Add(name, cell); c.path == "" || isCached && previous == cell {
		return
	}
	names, flags := []string{name}, os.O_APPEND
	if c.lineCount++; c.lineCount > 2*maxCachedNamespaces {
		names, flags = c.cells.Keys(), os.O_TRUNC
		c.lineCount = len(names)
	}
	var lines []byte
	for _, name := range names {
		if cell, isCached := c.cells.Peek(name); isCached {
			lines = fmt.Appendf(lines, "%s %d\n", name, cell)
		}
	}
	if file, err := os.OpenFile(c.path, os.O_WRONLY|os.O_CREATE|flags, 0o600); err == nil {
		_, _ = file.Write(lines)
		_ = file.Close()
	}
}
