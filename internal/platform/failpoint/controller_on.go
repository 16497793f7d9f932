//go:build failpoints

package failpoint

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"

	"github.com/quillfern/snapws/internal/apierror"
)

const isControllable = true

// callController runs the handler that a test passed to Serve, and performs its action.
func callController(ctx context.Context, name string, arguments []any) error {
	directory := os.Getenv(DirectoryVariable)
	if directory == "" {
		return nil
	}
	connection, err := net.Dial("unix", getSocketPath(directory, name))
	if err != nil {
		return nil //nolint:nilerr // A failpoint without a listener is disabled.
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	var result action
	if json.NewEncoder(connection).Encode(fmt.Sprint(arguments...)) != nil || json.NewDecoder(connection).Decode(&result) != nil {
		return ctx.Err() // It is nil if the test has disabled the failpoint.
	}
	switch {
	case result.Crashes:
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // A process may always signal itself.
		select {}
	case result.Panics:
		panic(result.Message)
	case result.Code != "":
		return apierror.New(result.Code, "%s", result.Message)
	case result.Message != "":
		return errors.New(result.Message)
	}
	return nil
}

var loadOverrides = sync.OnceValue(func() (overrides map[string]int64) {
	if text := os.Getenv(OverridesVariable); text != "" {
		if err := json.Unmarshal([]byte(text), &overrides); err != nil {
			panic(fmt.Errorf("parse %s=%q: %w", OverridesVariable, text, err))
		}
	}
	return overrides
})

// Override returns value, unless OverridesVariable replaces it.
func Override[T ~int | ~int64](name string, value T) T {
	if override, isSet := loadOverrides()[name]; isSet {
		return T(override)
	}
	return value
}
