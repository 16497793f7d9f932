package manifest

// An AncestorCounter counts the distinct ancestors of sorted paths, without the root. For paths in another order it gives an upper bound.
type AncestorCounter struct {
	previousPath     string
	count, byteCount int
}

// AddPath adds the ancestors of path, and reports whether all so far fit one batch.
func (c *AncestorCounter) AddPath(path string) bool {
	index := 0
	for index < min(len(path), len(c.previousPath)) && path[index] == c.previousPath[index] {
		index++
	}
	for ; index < len(path); index++ {
		if path[index] == '/' {
			c.count, c.byteCount = c.count+1, c.byteCount+index
		}
	}
	c.previousPath = path
	return c.count <= MaxBatchAncestors && c.byteCount <= MaxBatchAncestorBytes
}

// GetCount returns the number of ancestors so far.
func (c *AncestorCounter) GetCount() int { return c.count }

// IsExcessive reports whether storage refuses the batch. Its bound is higher, because executors of the first release do not count ancestors.
func (c *AncestorCounter) IsExcessive() bool {
	return c.count > MaxAcceptedAncestors || c.byteCount > MaxAcceptedAncestorBytes
}

// IsLarge reports whether the ancestors take more than an eighth of a batch.
func (c *AncestorCounter) IsLarge() bool {
	return c.count > MaxBatchAncestors/8 || c.byteCount > MaxBatchAncestorBytes/8
}
