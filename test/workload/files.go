package workload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/history"
)

// This file drives the calls that need no mount.

var putPaths = []string{history.PutDirectory + "/a", history.PutDirectory + "/d/b", history.PutDirectory + "/d/\xff"}

func (d *Driver) newFileOperation(kind history.Kind, workspace string, call history.FileCall) *history.Operation {
	return &history.Operation{Kind: kind, Workspace: workspace, Executor: d.Executor.Name, File: &call}
}

func isCollected(err error) bool {
	return errors.Is(err, client.ErrNotFound) && strings.Contains(err.Error(), "was collected")
}

// runFileRead records an ls or a cat. An error about its path is an answer, which the checker judges.
func (d *Driver) runFileRead(ctx context.Context, operation *history.Operation, request func(context.Context) error) {
	call, err := operation.File, d.runCall(ctx, operation, request)
	call.IsMissing, call.IsNotFile = errors.Is(err, client.ErrNotFound) && !isCollected(err), errors.Is(err, client.ErrInvalidArgument)
	if call.IsMissing || call.IsNotFile {
		err = nil
	}
	d.finishRequest(operation, classifyError(err), err, call.RequestedGeneration != 0)
}

// listFiles returns the zero Listing after a failure.
func (d *Driver) listFiles(ctx context.Context, workspace string, call history.FileCall) (listing client.Listing) {
	operation := d.newFileOperation(history.List, workspace, call)
	d.runFileRead(ctx, operation, func(ctx context.Context) (err error) {
		listing, err = d.Executor.Client.ListFiles(ctx, workspace, call.Path, client.ListOptions{Generation: call.RequestedGeneration, Recursive: call.IsRecursive})
		operation.Generation = listing.Generation
		for _, info := range listing.Entries {
			operation.File.Entries = append(operation.File.Entries, convertFileInfo(info))
		}
		return err
	})
	return listing
}

func convertFileInfo(info client.FileInfo) tree.Entry {
	entry := tree.Entry{Path: info.Path, Mode: fs.FileMode(info.Mode & 0o777), ModifiedNanos: info.ModifiedTime.UnixNano(), Target: info.Target}
	for bit, mode := range map[uint32]fs.FileMode{0o1000: fs.ModeSticky, 0o2000: fs.ModeSetgid, 0o4000: fs.ModeSetuid} {
		if info.Mode&bit != 0 {
			entry.Mode |= mode
		}
	}
	switch info.Type {
	case "directory":
		entry.Mode, entry.ModifiedNanos = entry.Mode|fs.ModeDir, 0
	case "symlink":
		entry.Mode = fs.ModeSymlink
	default:
		entry.Size = info.Size
	}
	return entry
}

func (d *Driver) readFile(ctx context.Context, workspace string, call history.FileCall) {
	operation := d.newFileOperation(history.Read, workspace, call)
	d.runFileRead(ctx, operation, func(ctx context.Context) error {
		var content bytes.Buffer
		result, err := d.Executor.Client.ReadFile(ctx, workspace, call.Path, &content, client.ReadOptions{Generation: call.RequestedGeneration})
		operation.Generation, operation.File.File = result.Generation, describeContent(call.Path, content.Bytes())
		return err
	})
}

func describeContent(filePath string, content []byte) tree.Entry {
	return tree.Entry{Path: filePath, Size: int64(len(content)), Hash: sha256.Sum256(content)}
}

// drawContent is unique, and sometimes more than a commit carries inline.
func (d *Driver) drawContent() tree.Content {
	return tree.Content{Seed: d.Random.Uint64(), Size: chooseOne[int64](d.Random, 5000, 5000, 5000, 700_000)}
}

// PlayFileCalls lists the workspace, reads some of its paths, and sometimes edits a file as a back end would: without a mount.
func (d *Driver) PlayFileCalls(ctx context.Context, workspace string) {
	listing := d.listFiles(ctx, workspace, history.FileCall{IsRecursive: true})
	if len(listing.Entries) == 0 {
		time.Sleep(retryInterval)
		return
	}
	for range 3 {
		call := history.FileCall{Path: chooseOne(d.Random, listing.Entries...).Path, RequestedGeneration: chooseOne(d.Random, 0, listing.Generation)}
		if call.Path = chooseOne(d.Random, call.Path, call.Path, history.JournalPath, chooseOne(d.Random, putPaths...)); d.Random.IntN(3) == 0 {
			d.listFiles(ctx, workspace, call)
		} else {
			d.readFile(ctx, workspace, call)
		}
	}
	d.sleepBriefly()
	put := history.Put{Path: chooseOne(d.Random, putPaths...), BaseGeneration: listing.Generation}
	var content bytes.Buffer
	if !slices.ContainsFunc(listing.Entries, func(info client.FileInfo) bool { return info.Path == put.Path }) || d.Random.IntN(4) != 0 {
		_, _ = d.drawContent().WriteTo(&content) // A buffer takes everything.
		put.File = describeContent(put.Path, content.Bytes())
	}
	if d.putFile(ctx, workspace, put, listing.GenerationID, content.Bytes()) {
		d.readFile(ctx, workspace, history.FileCall{Path: put.Path})
	}
}

// putFile reports whether the put was accepted.
func (d *Driver) putFile(ctx context.Context, workspace string, put history.Put, generationID string, content []byte) bool {
	token := "put-" + filepath.Base(d.NewPath())
	operation := &history.Operation{Kind: history.Commit, Workspace: workspace, Executor: d.Executor.Name, MountPath: token, Token: token, Put: &put}
	options := client.PutOptions{BaseGeneration: put.BaseGeneration, GenerationID: generationID, Delete: !put.File.Exists(), Message: token, RequestID: token}
	err := d.resolveCall(ctx, operation, isNeverLost, func(ctx context.Context) error {
		result, err := d.Executor.Client.Put(ctx, workspace, put.Path, bytes.NewReader(content), options)
		operation.Generation = result.Generation
		return err
	})
	isAccepted := err == nil
	if errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrBaseExpired) {
		err = nil
	}
	d.finishRequest(operation, operation.Outcome, err, false)
	return isAccepted
}

// PlayPutDirectoryRun changes the files that puts write, from a mount.
func (d *Driver) PlayPutDirectoryRun(ctx context.Context, workspace string) {
	s := d.OpenSession(ctx, workspace, client.MountOptions{Lazy: true})
	if s == nil {
		time.Sleep(retryInterval)
		return
	}
	defer s.Close(ctx)
	file := tree.File{Path: chooseOne(d.Random, putPaths...), Mode: 0o600, Modified: time.Unix(1, 0), Content: d.drawContent()}
	edit := removePath(path.Dir(file.Path))
	if info, err := os.Stat(filepath.Join(s.reference, path.Dir(file.Path))); err == nil && info.IsDir() && d.Random.IntN(3) != 0 {
		edit = WriteFile(file)
	}
	if d.sleepBriefly(); s.ApplyEdit(edit) {
		s.Commit(ctx, client.CommitOptions{})
	}
}

// PlayWatch records the events of one watch, which ends at the driver's call timeout or after maxEventCount.
func (d *Driver) PlayWatch(ctx context.Context, workspace string) {
	const maxEventCount = 40
	var call history.FileCall
	var options client.WatchOptions
	if d.Random.IntN(3) != 0 {
		call.After, call.Path = new(d.chooseOldGeneration(ctx, workspace)), chooseOne(d.Random, "", "", "a", history.PutDirectory)
		if *call.After == 0 {
			return
		}
		listing := d.listFiles(ctx, workspace, history.FileCall{RequestedGeneration: *call.After})
		if listing.GenerationID == "" {
			return
		}
		// With the workspace's ID, the watch also starts if that generation is collected first.
		options = client.WatchOptions{After: call.After, GenerationID: listing.GenerationID, WorkspaceID: listing.WorkspaceID, Path: call.Path}
	}
	operation := d.newFileOperation(history.Watch, workspace, call)
	err := d.runCall(ctx, operation, func(ctx context.Context) error {
		for event, err := range d.Executor.Client.Watch(ctx, workspace, options) {
			if err != nil || len(operation.File.Events) == maxEventCount {
				return err
			}
			operation.Generation, operation.File.Events = max(operation.Generation, event.Generation), append(operation.File.Events, event)
		}
		return errors.New("the watch ended without an error")
	})
	d.finishRequest(operation, history.Succeeded, err, isCollected(err))
	time.Sleep(retryInterval)
}
