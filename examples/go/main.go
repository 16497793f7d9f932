// This example increments a counter from concurrent runs, and loses no increment.
//
// Usage: go run ./examples/go SOCKET WORKSPACE
package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
)

const runCount = 10

func main() {
	if len(os.Args) != 3 {
		log.Fatalf("usage: %s SOCKET WORKSPACE", os.Args[0])
	}
	if err := incrementConcurrently(context.Background(), os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func incrementConcurrently(ctx context.Context, socket, workspace string) error {
	executor := client.New(socket)
	defer executor.Close()
	if _, err := executor.Create(ctx, workspace, client.CreateOptions{}); err != nil && !errors.Is(err, client.ErrAlreadyExists) {
		return err
	}
	var group errgroup.Group
	for range runCount {
		group.Go(func() error {
			// After a conflict, Run waits for a reservation and calls the function again on a new snapshot.
			result, err := executor.Run(ctx, workspace, client.RunOptions{Retries: 3}, incrementCounter)
			if err != nil {
				return fmt.Errorf("run (kept mount %q): %w", result.KeptPath, err)
			}
			fmt.Printf("committed generation %d in execution %d\n", result.Generation, result.Executions)
			return nil
		})
	}
	return group.Wait()
}

func incrementCounter(_ context.Context, mount client.Mount) error {
	path := filepath.Join(mount.Path, "counter")
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte("0")
	} else if err != nil {
		return err
	}
	count, err := strconv.Atoi(string(content))
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(strconv.Itoa(count+1)), 0o644)
}
