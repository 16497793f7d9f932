//go:build integration

package peers_test

import (
	"archive/tar"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// A shape is an unusual input. Its files are below the directory "d".
type shape struct {
	name string
	spec tree.Spec
	// depth is the number of directories above the files.
	depth int
	// fileBytes is the size of one more text file, which gets the appended line.
	fileBytes int64
	// newFileCount files are added by one commit, and generationCount commits follow.
	newFileCount, generationCount int
}

// BenchmarkShapes times every client command once on each shape, backend and interface.
func BenchmarkShapes(b *testing.B) {
	small := tree.NewSpec(*seed, 20, 100e3)
	for _, s := range []shape{
		{name: "small", spec: small},
		{name: "deep", spec: tree.NewSpec(*seed, 2000, 10e6), depth: 1000},
		{name: "flat-80000", spec: tree.Spec{Seed: *seed, FileCount: 80_000, TotalBytes: 80e6}},
		{name: "3GB-file", spec: small, fileBytes: 3e9},
		{name: "50000-new-files", spec: small, newFileCount: 50_000},
		{name: "100000-generations", spec: small, generationCount: 100_000},
		{name: "800000-files", spec: tree.NewSpec(*seed, 800_000, 200e6)},
	} {
		b.Run(s.name, func(b *testing.B) {
			source, top := b.TempDir(), strings.Repeat("d/", max(s.depth, 1))
			require.NoError(b, tree.Generate(filepath.Join(source, top), s.spec))
			file := tree.File{Path: top + "file", Mode: 0o644, Modified: time.Now(), Content: tree.Content{Seed: *seed, Size: max(s.fileBytes, 1000), IsText: true}}
			require.NoError(b, tree.WriteFile(source, file))
			listing, err := tree.Scan(source)
			require.NoError(b, err)
			for _, backend := range []string{testcluster.Overlay, testcluster.Copy} {
				for _, driver := range []string{commandLine, goClient} {
					b.Run(backend+"-"+driver, func(b *testing.B) {
						r := &shapeRun{commandTimer: startCommandTimer(b, backend, driver), shape: s, source: source, file: file.Path, listing: listing}
						r.first, r.second = r.cluster.NewPath(), r.cluster.NewPath()
						r.measureWrites()
						r.measureHistory()
						r.measureAdministration()
					})
				}
			}
		})
	}
}

// shapeRun takes one workspace through all commands.
type shapeRun struct {
	*commandTimer
	shape
	source, file, first, second string
	listing                     tree.Listing
}

func (r *shapeRun) measureWrites() {
	b := r.b
	r.timeCreate(r.source)
	r.timeMount("cold mount", r.first)
	checkDirectory(b, r.listing, r.first)
	r.timeMount("warm mount", r.second)

	require.NoError(b, appendToFile(filepath.Join(r.first, r.file), "line\n"))
	status := r.timeCommand("status", []string{"status", r.first}, func(ctx context.Context, c *client.Client) (any, error) { return c.GetStatus(ctx, r.first) })
	require.Equal(b, []client.Change{{Path: r.file, Kind: client.Modified}}, status.Changes)
	r.timeCommit("commit an append", r.first, 0)

	if r.newFileCount > 0 {
		require.NoError(b, tree.Generate(r.first+"/d/new", tree.NewSpec(*seed+1, r.newFileCount, 200e6)))
		added, err := tree.Scan(r.first + "/d/new")
		require.NoError(b, err)
		r.timeCommit("commit new files", r.first, len(added)+1)
	}
	require.NoError(b, appendToFile(filepath.Join(r.first, r.file+".new"), "line\n"))
	r.timeCommit("commit a new file", r.first, 1)

	r.addGenerations()
	require.NoError(b, appendToFile(r.second+"/note", "line\n"))
	r.timeCommit("commit on the old base", r.second, 1)
	rebased := r.timeCommand("rebase", []string{"rebase", r.second}, func(ctx context.Context, c *client.Client) (any, error) {
		return c.Rebase(ctx, r.second, client.RebaseOptions{})
	})
	require.Equal(b, r.head.Generation, rebased.Generation)
	require.Equal(b, "line\n", readFile(b, filepath.Join(r.second, r.file+".new")))
	r.timeCommand("commit --to-fork", []string{"commit", r.second, "--to-fork=saved"}, func(ctx context.Context, c *client.Client) (any, error) {
		return c.Commit(ctx, r.second, client.CommitOptions{ToFork: "saved"})
	})
	// The fork has the times that the rebase gave to upstream's files, so its digest is not the head's.
	shown, err := tree.Scan(r.second)
	require.NoError(b, err)
	saved := r.cluster.Mount(r.cluster.Executors[0], "saved", client.MountOptions{Complete: true})
	checkDirectory(b, shown, saved.Path)
	require.NoError(b, r.cluster.Executors[0].Client.Unmount(b.Context(), saved.Path, client.UnmountOptions{}))
	head := r.cluster.Mount(r.cluster.Executors[0], workspace, client.MountOptions{Complete: true})
	expected, err := tree.Scan(head.Path)
	require.NoError(b, err)
	require.Empty(b, tree.FindDifferences(expected, shown, tree.Entry.HasSameContent))
	require.NoError(b, r.cluster.Executors[0].Client.Unmount(b.Context(), head.Path, client.UnmountOptions{}))
	r.timeUnmount("unmount", r.second)

	r.timeCommand("run", []string{"run", workspace, "--", "touch", "ran"}, func(ctx context.Context, c *client.Client) (any, error) {
		return c.Run(ctx, workspace, client.RunOptions{}, func(_ context.Context, mount client.Mount) error { return appendToFile(mount.Path+"/ran", "") })
	})
	r.checkNextGeneration(1)
	require.NoError(b, os.Rename(r.first+"/d", r.first+"/renamed"))
	r.timeCommit("commit a rename", r.first, 0)
	require.NoError(b, appendToFile(r.first+"/later", "line\n"))
	r.timeCommit("commit after the rename", r.first, 1)
}

// addGenerations has 100 writers append to their own files.
func (r *shapeRun) addGenerations() {
	const writerCount = 100
	if r.generationCount == 0 {
		return
	}
	writers := &snapwsStore{b: r.b, cluster: r.cluster}
	writers.prepare(writerCount)
	require.NoError(r.b, runConcurrently(writerCount, func(writer int) (err error) {
		for step := 0; step < r.generationCount/writerCount && err == nil; step++ {
			_, err = writers.appendLine(writer, fmt.Sprint("writer", writer), "\n")
		}
		return err
	}))
	writers.prepare(0)
	expected := r.head.Generation + uint64(r.generationCount)
	r.head = r.readHead(workspace)
	require.Equal(r.b, expected, r.head.Generation)
}

func (r *shapeRun) measureHistory() {
	b, head := r.b, r.head
	diff := r.timeCommand("diff", []string{"diff", workspace, "1", fmt.Sprint(head.Generation)}, func(ctx context.Context, c *client.Client) (any, error) {
		changes, err := c.Diff(ctx, workspace, 1, head.Generation)
		return commandResult{Changes: changes}, err
	})
	require.Equal(b, len(r.listing)+int(head.EntryCount), len(diff.Changes), "every old path is deleted and every new one is added")
	timeLog := func(name, path string) []client.Generation {
		return r.timeCommand(name, []string{"log", workspace, "--path=" + path}, func(ctx context.Context, c *client.Client) (any, error) {
			generations, err := c.ReadLog(ctx, workspace, client.LogOptions{Path: path})
			return commandResult{Generations: generations}, err
		}).Generations
	}
	log := timeLog("log", "")
	require.Len(b, log, int(head.Generation))
	require.Len(b, timeLog("log --path", r.file), 3, "the file was created, changed and renamed")

	r.timeCommand("fork", []string{"fork", workspace, "copy"}, func(ctx context.Context, c *client.Client) (any, error) {
		return c.Fork(ctx, workspace, "copy", client.ForkOptions{})
	})
	require.Equal(b, head.Manifest, r.readHead("copy").Manifest)
	r.timeCommand("restore", []string{"restore", workspace, "1"}, func(ctx context.Context, c *client.Client) (any, error) {
		return wrapGeneration(c.Restore(ctx, workspace, 1, client.RestoreOptions{}))
	})
	r.checkNextGeneration(len(r.listing) - int(head.EntryCount))
	require.Equal(b, log[len(log)-1].Manifest, r.head.Manifest)

	var exportedBytes byteCounter
	r.timeOutput("export", []string{"export", workspace}, &exportedBytes, func(ctx context.Context, c *client.Client) error {
		return c.Export(ctx, workspace, 0, &exportedBytes)
	})
	r.checkExport(exportedBytes)
}

// checkExport repeats the export, because hashing it would slow the timed one.
func (r *shapeRun) checkExport(expectedBytes byteCounter) {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(r.executor.Client.Export(r.b.Context(), workspace, 0, writer)) }()
	var readBytes byteCounter
	archive := tar.NewReader(io.TeeReader(reader, &readBytes))
	for range len(r.listing) {
		header, err := archive.Next()
		require.NoError(r.b, err)
		expected, hash := r.listing[strings.TrimSuffix(header.Name, "/")], sha256.New()
		_, err = io.Copy(hash, archive)
		require.NoError(r.b, err)
		if !expected.Exists() || expected.Mode.Type() != header.FileInfo().Mode().Type() || expected.Target != header.Linkname ||
			expected.Mode.IsRegular() && expected.Hash != [sha256.Size]byte(hash.Sum(nil)) {
			r.b.Fatalf("the exported %q differs from %v", header.Name, expected)
		}
	}
	_, err := archive.Next()
	require.ErrorIs(r.b, err, io.EOF)
	require.Equal(r.b, expectedBytes, readBytes)
}

func (r *shapeRun) measureAdministration() {
	b := r.b
	require.Len(b, r.timeCommand("mounts", []string{"mounts"}, func(ctx context.Context, c *client.Client) (any, error) {
		mounts, err := c.ListMounts(ctx)
		return commandResult{Mounts: mounts}, err
	}).Mounts, 1)
	r.timeUnmount("unmount after the rename", r.first)
	require.Equal(b, r.head.Generation, r.timeCommand("prefetch", []string{"prefetch", workspace}, func(ctx context.Context, c *client.Client) (any, error) {
		return wrapGeneration(c.Prefetch(ctx, workspace))
	}).Generation)
	require.NotEmpty(b, r.timeCommand("locate", []string{"locate", workspace}, func(ctx context.Context, c *client.Client) (any, error) {
		executors, err := c.Locate(ctx, workspace)
		return commandResult{Executors: executors}, err
	}).Executors)
	require.Equal(b, r.head.Generation, r.timeCommand("tag", []string{"tag", workspace, "name"}, func(ctx context.Context, c *client.Client) (any, error) {
		return wrapGeneration(c.Tag(ctx, workspace, "name", 0))
	}).Generation)
	configArguments := []string{"config", workspace, "--exclude=*.tmp"}
	require.Equal(b, []string{"*.tmp"}, r.timeCommand("config", configArguments, func(ctx context.Context, c *client.Client) (any, error) {
		return c.SetRules(ctx, workspace, client.PathRules{Exclude: []string{"*.tmp"}})
	}).Exclude)
	r.timeCommand("delete", []string{"delete", "copy"}, func(ctx context.Context, c *client.Client) (any, error) { return c.Delete(ctx, "copy") })
	require.Len(b, r.timeCommand("list", []string{"list"}, func(ctx context.Context, c *client.Client) (any, error) {
		workspaces, err := c.ListWorkspaces(ctx)
		return commandResult{Workspaces: workspaces}, err
	}).Workspaces, 2)
	require.EqualValues(b, 1, r.timeCommand("undelete", []string{"undelete", "copy"}, func(ctx context.Context, c *client.Client) (any, error) {
		return c.Undelete(ctx, "copy")
	}).Generation)
	require.NotEmpty(b, r.timeCommand("cluster status", []string{"cluster", "status"}, func(ctx context.Context, c *client.Client) (any, error) {
		return c.GetClusterStatus(ctx)
	}).Leader)
	r.timeCollectAndVerify()
}

// BenchmarkNeighbor times one-file commits while another workspace, of 80,000 files, is idle or changes all its rows (I4).
func BenchmarkNeighbor(b *testing.B) {
	source, cluster := b.TempDir(), startSnapws(b, 2)
	require.NoError(b, tree.Generate(source+"/d", tree.NewSpec(*seed, 80_000, 80e6)))
	cluster.Create(workspace, "")
	cluster.Create("large", source)
	small, large := &snapwsStore{b: b, cluster: cluster}, cluster.Executors[readerSite]
	small.prepare(1)
	mount := cluster.Mount(large, "large", client.MountOptions{Complete: true}).Path
	measure := func(name string, work func() error) {
		syscall.Sync()
		var latencies []float64
		done := make(chan error, 1)
		go func() { done <- work() }()
		for len(done) == 0 {
			start := time.Now()
			_, err := small.appendLine(0, fmt.Sprint("file", len(latencies)%10), "line\n")
			require.NoError(b, err)
			latencies = append(latencies, getMillisecondsSince(start))
		}
		require.NoError(b, <-done)
		fmt.Printf("Neighbor, %-8s %5d commits: p50 %.1f, p99 %.1f, max %.1f ms\n",
			name, len(latencies), getQuantile(latencies, 0.5), getQuantile(latencies, 0.99), slices.Max(latencies))
	}
	measure("idle", func() error { time.Sleep(3 * time.Second); return nil })
	measure("renaming", func() error {
		renameErr := os.Rename(mount+"/d", mount+"/renamed")
		_, commitErr := large.Client.Commit(b.Context(), mount, client.CommitOptions{})
		_, restoreErr := large.Client.Restore(b.Context(), "large", 1, client.RestoreOptions{})
		return errors.Join(renameErr, commitErr, restoreErr)
	})
}

func checkDirectory(b *testing.B, expected tree.Listing, directory string) {
	actual, err := tree.Scan(directory)
	require.NoError(b, err)
	require.NoError(b, tree.CompareListings(expected, actual))
}
