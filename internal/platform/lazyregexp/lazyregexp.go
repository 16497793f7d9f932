// Package lazyregexp compiles a package-level regular expression at its first use, and not at the start of every command.
package lazyregexp

import (
	"regexp"
	"sync"
)

// Regexp is safe for concurrent use.
type Regexp struct {
	// Get returns the compiled expression. It panics if that is invalid.
	Get func() *regexp.Regexp
}

// New does not compile expression.
func New(expression string) Regexp {
	return Regexp{sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })}
}
