package manifest

import "strings"

// GetNamespace returns the part of a workspace's name before its first slash, or "" if it has none.
func GetNamespace(workspace string) string {
	return workspace[:max(strings.IndexByte(workspace, '/'), 0)]
}
