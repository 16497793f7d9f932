// Package demo shows the main job on a temporary cluster, and checks each answer.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/dev/devcluster"
)

const (
	workspace          = "demo"
	concurrentRunCount = 20
)

// Result summarizes a demo whose checks all passed.
type Result struct {
	OK         bool   `json:"ok"`
	Backend    string `json:"backend"`
	Generation uint64 `json:"generation"`
	Runs       int    `json:"runs"`
	KilledNode string `json:"killed_node"`
}

type demo struct {
	directory string
	source    string
	print     func(line string)
	cluster   *devcluster.Cluster
	executors []*client.Client
	// sourceListing is what the import must hold.
	sourceListing tree.Listing
	// notes is the directory that the runs write to. The source does not have it.
	notes       string
	commitCount int
	result      Result
}

// Run runs the demo on a copy of source, or on a generated tree if source is "". It narrates through printLine.
func Run(ctx context.Context, source string, printLine func(string)) (_ Result, err error) {
	d := &demo{source: source, print: printLine}
	if d.directory, err = os.MkdirTemp("", "snapws-demo-"); err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, d.cleanUp(context.WithoutCancel(ctx))) }()
	for _, step := range []func(context.Context) error{
		d.scanSource, d.startCluster, d.importSource, d.showConcurrentRuns, d.showMerge, d.showConflict, d.showNodeFailure, d.checkResult,
	} {
		if err := step(ctx); err != nil {
			return Result{}, err
		}
	}
	d.result.OK = true
	return d.result, nil
}

func (d *demo) printStep(format string, arguments ...any) {
	d.print("")
	d.print(fmt.Sprintf(format, arguments...))
}

func (d *demo) printDetail(format string, arguments ...any) {
	d.print("  " + fmt.Sprintf(format, arguments...))
}

func measureSince(start time.Time) time.Duration { return time.Since(start).Round(time.Millisecond) }

func (d *demo) scanSource(context.Context) (err error) {
	if d.source == "" {
		d.source = filepath.Join(d.directory, "source")
		if err := tree.Generate(d.source, tree.NewSpec(1, 500, 10<<20)); err != nil {
			return err
		}
	}
	if d.sourceListing, err = tree.Scan(d.source); err != nil {
		return apierror.New(apierror.InvalidArgument, "read %q: %w", d.source, err)
	}
	for d.notes = "demo-notes"; d.sourceListing[d.notes].Exists(); {
		d.notes += "-new"
	}
	return nil
}

func (d *demo) startCluster(ctx context.Context) (err error) {
	d.print("Start 5 storage nodes and 5 executors, each its own process, in three zones")
	start := time.Now()
	if d.cluster, err = devcluster.Up(ctx, devcluster.Config{Directory: filepath.Join(d.directory, "cluster"), KillOnExit: true}); err != nil {
		return err
	}
	for _, node := range d.cluster.GetNodes(identity.Executor) {
		d.executors = append(d.executors, client.New(node.Socket))
	}
	d.printDetail("ready in %s", measureSince(start))
	return nil
}

func (d *demo) importSource(ctx context.Context) error {
	d.printStep("Import %q as workspace %q", d.source, workspace)
	start := time.Now()
	created, err := d.executors[0].Create(ctx, workspace, client.CreateOptions{From: d.source})
	if err != nil {
		return err
	}
	for _, skipped := range created.Skipped {
		delete(d.sourceListing, skipped.Path)
		d.printDetail("skipped %q (%s)", skipped.Path, skipped.Reason)
	}
	var totalBytes int64
	for _, entry := range d.sourceListing {
		totalBytes += entry.Size
	}
	d.printDetail("generation %d: %d paths, %s, in %s", created.Generation, len(d.sourceListing), humanize.Bytes(uint64(totalBytes)), measureSince(start))
	d.commitCount += 2
	_, err = d.executors[0].Run(ctx, workspace, client.RunOptions{ScratchDirectory: d.directory}, func(_ context.Context, mount client.Mount) error {
		d.result.Backend = mount.Backend
		d.printDetail("snapshots use the %s backend", mount.Backend)
		return errors.Join(os.Mkdir(d.getPath(mount, ""), 0o755), d.writeNote(mount, "log.txt", ""), d.writeNote(mount, "plan.txt", formatPlan("nobody", "draft")))
	})
	return err
}

func formatPlan(owner, state string) string {
	return fmt.Sprintf("owner: %s\n\ngoal: show snapws\n\nstate: %s\n", owner, state)
}

func formatRecord(run int) string { return fmt.Sprintf("run %02d was here\n", run) }

func formatNoteName(run int) string { return fmt.Sprintf("run-%02d.txt", run) }

func (d *demo) getPath(mount client.Mount, name string) string {
	return filepath.Join(mount.Path, d.notes, name)
}

func (d *demo) writeNote(mount client.Mount, name, content string) error {
	return os.WriteFile(d.getPath(mount, name), []byte(content), 0o644)
}

// runConcurrently starts runs on all executors. Each writes its own note, and appends to the shared log.
func (d *demo) runConcurrently(ctx context.Context) error {
	start := time.Now()
	var group errgroup.Group
	for run := d.result.Runs; run < d.result.Runs+concurrentRunCount; run++ {
		group.Go(func() error {
			options := client.RunOptions{ScratchDirectory: d.directory, Commit: client.CommitOptions{Merge: client.MergeUnion}}
			_, err := d.executors[run%len(d.executors)].Run(ctx, workspace, options, func(_ context.Context, mount client.Mount) error {
				log, err := os.ReadFile(d.getPath(mount, "log.txt"))
				return errors.Join(err, d.writeNote(mount, "log.txt", string(log)+formatRecord(run)), d.writeNote(mount, formatNoteName(run), formatRecord(run)))
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	d.printDetail("%d runs mounted, wrote and committed in %s: generations %d to %d",
		concurrentRunCount, measureSince(start), d.commitCount+1, d.commitCount+concurrentRunCount)
	d.result.Runs += concurrentRunCount
	d.commitCount += concurrentRunCount
	return nil
}

func (d *demo) showConcurrentRuns(ctx context.Context) error {
	d.printStep("Start %d runs at once; each writes its own file and appends to a shared log (--merge union)", concurrentRunCount)
	return d.runConcurrently(ctx)
}

// racePlans has two runs write plan.txt from one base. The first commits before the second, whose result is returned.
func (d *demo) racePlans(ctx context.Context, firstPlan, secondPlan string) (client.RunResult, error) {
	options := client.RunOptions{ScratchDirectory: d.directory, Commit: client.CommitOptions{Merge: client.MergeText}}
	return d.executors[1].Run(ctx, workspace, options, func(ctx context.Context, second client.Mount) error {
		first, err := d.executors[2].Run(ctx, workspace, options, func(_ context.Context, first client.Mount) error {
			return d.writeNote(first, "plan.txt", firstPlan)
		})
		if err != nil {
			return err
		}
		d.commitCount++
		d.printDetail("the first commits generation %d", first.Generation)
		return d.writeNote(second, "plan.txt", secondPlan)
	})
}

func (d *demo) showMerge(ctx context.Context) error {
	d.printStep("Two runs edit different lines of one file (--merge text)")
	second, err := d.racePlans(ctx, formatPlan("run A", "draft"), formatPlan("nobody", "review"))
	if err != nil {
		return err
	}
	d.commitCount++
	d.printDetail("the second, based on generation %d, is merged as generation %d", second.BaseGeneration, second.Generation)
	return nil
}

func (d *demo) showConflict(ctx context.Context) error {
	d.printStep("Two runs edit the same line")
	refusedPlan := formatPlan("run A", "rejected")
	second, err := d.racePlans(ctx, formatPlan("run A", "approved"), refusedPlan)
	refusal, ok := errors.AsType[*client.Error](err)
	if !ok || refusal.Code != client.ErrConflict {
		return errors.Join(errors.New("check failed: the second commit must be refused with a conflict"), err)
	}
	for _, conflict := range refusal.Conflicts {
		d.printDetail("the second is refused: %s was changed by %s in generation %d", conflict.Path, conflict.Author, conflict.Generation)
	}
	if err := d.checkNote(client.Mount{Path: second.KeptPath}, "plan.txt", refusedPlan); err != nil {
		return err
	}
	d.printDetail("its mount still has its edit")
	return d.executors[1].Unmount(ctx, second.KeptPath, client.UnmountOptions{Discard: true})
}

func (d *demo) showNodeFailure(ctx context.Context) error {
	status, err := d.executors[0].GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	// During an election any node will do.
	victim := d.cluster.Nodes[max(0, slices.IndexFunc(d.cluster.Nodes, func(node *devcluster.Node) bool { return node.Name == status.Leader }))]
	d.result.KilledNode = victim.Name
	d.printStep("Kill the leader, %s, with SIGKILL, and start %d more runs", victim.Name, concurrentRunCount)
	if err := victim.Kill(ctx); err != nil {
		return err
	}
	return d.runConcurrently(ctx)
}

func (d *demo) checkNote(mount client.Mount, name, expected string) error {
	content, err := os.ReadFile(d.getPath(mount, name))
	if err == nil && string(content) != expected {
		return fmt.Errorf("check failed: %s holds %q, expected %q", name, content, expected)
	}
	return err
}

func (d *demo) checkResult(ctx context.Context) error {
	d.printStep("Check a fresh mount")
	options := client.RunOptions{ScratchDirectory: d.directory, Mount: client.MountOptions{ReadOnly: true}}
	_, err := d.executors[len(d.executors)-1].Run(ctx, workspace, options, func(_ context.Context, mount client.Mount) error {
		if d.result.Generation = mount.Generation; mount.Generation != uint64(d.commitCount) {
			return fmt.Errorf("check failed: %d commits were accepted, and the mount is at generation %d", d.commitCount, mount.Generation)
		}
		d.printDetail("it is at generation %d, one for each accepted commit", mount.Generation)
		return errors.Join(d.checkImportedPaths(mount), d.checkNotes(mount))
	})
	return err
}

func (d *demo) checkImportedPaths(mount client.Mount) error {
	listing, err := tree.Scan(mount.Path)
	if err != nil {
		return err
	}
	for path := range listing {
		if path == d.notes || strings.HasPrefix(path, d.notes+"/") {
			delete(listing, path)
		}
	}
	if err := tree.CompareListings(d.sourceListing, listing); err != nil {
		return fmt.Errorf("check failed: the mount differs from the source: %w", err)
	}
	d.printDetail("all %d imported paths have their content, mode and modification time", len(listing))
	return nil
}

func (d *demo) checkNotes(mount client.Mount) error {
	log, err := os.ReadFile(d.getPath(mount, "log.txt"))
	err = errors.Join(err, d.checkNote(mount, "plan.txt", formatPlan("run A", "approved")))
	var expectedRecords []string
	for run := range d.result.Runs {
		expectedRecords = append(expectedRecords, formatRecord(run))
		err = errors.Join(err, d.checkNote(mount, formatNoteName(run), formatRecord(run)))
	}
	if err != nil {
		return err
	}
	if !slices.Equal(slices.Sorted(strings.Lines(string(log))), expectedRecords) {
		return fmt.Errorf("check failed: log.txt must hold one record of each of %d runs, and holds %q", d.result.Runs, log)
	}
	d.printDetail("each of the %d runs has its file, and exactly one line in the log", d.result.Runs)
	d.printDetail("the plan has the merged edits, and not the refused one")
	return nil
}

func (d *demo) cleanUp(ctx context.Context) error {
	if d.cluster != nil {
		if _, err := d.cluster.Down(ctx); err != nil {
			return fmt.Errorf("stop the cluster in %q: %w", d.directory, err)
		}
	}
	// A copy of a read-only directory must be made writable first. RemoveAll reports what this misses.
	_ = filepath.WalkDir(d.directory, func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.IsDir() {
			_ = os.Chmod(path, 0o700)
		}
		return nil
	})
	return os.RemoveAll(d.directory)
}
