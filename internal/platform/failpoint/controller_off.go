//go:build !failpoints

package failpoint

import "context"

const isControllable = false

func callController(context.Context, string, []any) error { return nil }

// Override returns value. With -tags failpoints, a test can replace it for the lifetime of a process.
func Override[T ~int | ~int64](_ string, value T) T { return value }
