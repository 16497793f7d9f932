// Package failpoint names points in the code at which a test can block, fail or crash a node.
//
// In its own process, a test attaches a Set to the context. It controls another process only if
// that binary was built with -tags failpoints: other builds read no variable, file or socket.
package failpoint

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
)

// Handler runs when the code reaches an enabled failpoint, which blocks until it returns and then returns its error.
// detail is the formatted arguments of Inject. Calls can be concurrent. A handler that blocks must return when ctx ends.
type Handler func(ctx context.Context, detail string) error

// Set holds the enabled failpoints of the code that runs under one context. The zero value is empty.
type Set struct{ handlers sync.Map }

// Enable sets the handler of the failpoint name, until disable is called. That also ends the contexts of its running calls.
func (s *Set) Enable(name string, handler Handler) (disable func()) {
	enabled, cancelCalls := context.WithCancel(context.Background())
	var cancelable Handler = func(ctx context.Context, detail string) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(enabled, cancel)()
		return handler(ctx, detail)
	}
	s.handlers.Store(name, &cancelable)
	return func() { s.handlers.CompareAndDelete(name, &cancelable); cancelCalls() }
}

type setKey struct{}

// hasSets stays false outside tests, so that Inject costs one load.
var hasSets atomic.Bool

// WithSet returns a context under which Inject calls the handlers of set.
func WithSet(ctx context.Context, set *Set) context.Context {
	hasSets.Store(true)
	return context.WithValue(ctx, setKey{}, set)
}

// Inject marks the failpoint name, such as "storage.commit-applied". It returns nil unless a test has enabled it.
func Inject(ctx context.Context, name string, arguments ...any) error {
	if !isControllable && !hasSets.Load() {
		return nil
	}
	set, _ := ctx.Value(setKey{}).(*Set)
	if set == nil {
		return callController(ctx, name, arguments)
	}
	if handler, isEnabled := set.handlers.Load(name); isEnabled {
		return cmp.Or((*handler.(*Handler))(ctx, fmt.Sprint(arguments...)), ctx.Err())
	}
	return nil
}

// Reach marks a failpoint in code that has no context and cannot fail. A test can block or crash only another process there.
func Reach(name string) {
	_ = callController(context.Background(), name, nil) // The caller has no error path.
}
