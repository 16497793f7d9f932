package client

import (
	"context"
	"encoding/hex"
	"io"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// CreateOptions configures Create.
type CreateOptions struct {
	// From is a directory to copy. Without it the workspace is empty.
	From string
	// RequestID makes a repeat of the call return the first result.
	RequestID string
}

// CreateResult describes a new workspace.
type CreateResult struct {
	Workspace  string        `json:"workspace"`
	Generation uint64        `json:"generation"`
	Skipped    []SkippedPath `json:"skipped"`
}

func convertCreateResult(response *pb.CreateResponse) CreateResult {
	return CreateResult{response.GetWorkspace(), response.GetGeneration(), convertAll(response.GetSkipped(), convertSkipped)}
}

// Create creates a workspace at generation 1.
func (c *Client) Create(ctx context.Context, workspace string, options CreateOptions) (CreateResult, error) {
	request := &pb.CreateRequest{Workspace: workspace, RequestKey: options.RequestID}
	if options.From != "" {
		var err error
		if request.SourceDirectory, err = encodeDirectory(options.From); err != nil {
			return CreateResult{}, err
		}
	}
	response, err := mutate(ctx, c, c.service.Create, request)
	return convertCreateResult(response), err
}

// ForkOptions configures Fork.
type ForkOptions struct {
	// Generation is 0 for the newest.
	Generation uint64
	// RequestID makes a repeat of the call return the first result.
	RequestID string
}

// Fork creates workspace from a generation of source. It copies no file data.
func (c *Client) Fork(ctx context.Context, source, workspace string, options ForkOptions) (CreateResult, error) {
	response, err := mutate(ctx, c, c.service.Fork,
		&pb.ForkRequest{Source: source, Workspace: workspace, Generation: options.Generation, RequestKey: options.RequestID})
	return convertCreateResult(response), err
}

// Workspace is a workspace and its newest generation.
type Workspace struct {
	Name       string `json:"workspace"`
	Generation uint64 `json:"generation"`
}

func convertWorkspace(info *pb.WorkspaceInfo) Workspace {
	return Workspace{info.GetName(), info.GetGeneration()}
}

// ListWorkspaces returns the cluster's workspaces, sorted by name.
func (c *Client) ListWorkspaces(ctx context.Context) ([]Workspace, error) {
	workspaces := []Workspace{}
	for request := (&pb.ListWorkspacesRequest{}); ; request.After = workspaces[len(workspaces)-1].Name {
		response, err := query(ctx, c, c.service.ListWorkspaces, request)
		if err != nil {
			return nil, err
		}
		workspaces = append(workspaces, convertAll(response.GetWorkspaces(), convertWorkspace)...)
		if !response.GetMore() || len(response.GetWorkspaces()) == 0 {
			return workspaces, nil
		}
	}
}

// LogOptions configures ReadLog.
type LogOptions struct {
	// Limit is 0 for all retained generations.
	Limit int
	// Path selects the generations that changed it or a descendant of it.
	Path string
}

// Generation describes one committed generation.
type Generation struct {
	Generation     uint64 `json:"generation"`
	BaseGeneration uint64 `json:"base_generation"`
	// Manifest is the manifest's digest, in hexadecimal.
	Manifest   string    `json:"manifest"`
	Author     string    `json:"author"`
	Message    string    `json:"message"`
	Time       time.Time `json:"time"`
	RequestID  string    `json:"request_id"`
	EntryCount int64     `json:"entry_count"`
	TotalBytes int64     `json:"total_bytes"`
	Tags       []string  `json:"tags"`
}

func convertGeneration(info *pb.GenerationInfo) Generation {
	return Generation{
		Generation: info.GetGeneration(), BaseGeneration: info.GetBaseGeneration(), Manifest: hex.EncodeToString(info.GetDigest()),
		Author: info.GetAuthor(), Message: info.GetMessage(), Time: time.Unix(0, info.GetTimeNs()).UTC(), RequestID: info.GetRequestKey(),
		EntryCount: info.GetEntryCount(), TotalBytes: info.GetTotalBytes(), Tags: append([]string{}, info.GetTags()...),
	}
}

// ReadLog returns the workspace's retained generations, newest first.
func (c *Client) ReadLog(ctx context.Context, workspace string, options LogOptions) ([]Generation, error) {
	if options.Limit < 0 {
		return nil, newError(ErrInvalidArgument, "limit is %d, expected 0 or more", options.Limit)
	}
	generations := []Generation{}
	request := &pb.ReadLogRequest{Workspace: workspace, Path: []byte(options.Path)}
	for {
		if options.Limit > 0 {
			request.Limit = uint32(min(options.Limit-len(generations), 1<<30))
		}
		response, err := query(ctx, c, c.service.ReadLog, request)
		if err != nil {
			return nil, err
		}
		generations = append(generations, convertAll(response.GetGenerations(), convertGeneration)...)
		request.BeforeGeneration = response.GetNextGeneration()
		if request.BeforeGeneration == 0 || options.Limit > 0 && len(generations) >= options.Limit {
			return generations, nil
		}
	}
}

// Diff returns the changes that turn generation from into generation to.
func (c *Client) Diff(ctx context.Context, workspace string, from, to uint64) ([]Change, error) {
	response, err := query(ctx, c, c.service.Diff, &pb.DiffRequest{Workspace: workspace, FromGeneration: from, ToGeneration: to})
	return convertAll(response.GetChanges(), convertChange), err
}

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// RequestID makes a repeat of the call return the first result.
	RequestID string
}

// Restore commits a new generation with the content of an earlier one, and returns its number.
func (c *Client) Restore(ctx context.Context, workspace string, generation uint64, options RestoreOptions) (uint64, error) {
	response, err := mutate(ctx, c, c.service.Restore, &pb.RestoreRequest{Workspace: workspace, Generation: generation, RequestKey: options.RequestID})
	return response.GetGeneration(), err
}

// Tag names a generation (0 for the newest), which is then never collected. It returns the generation.
func (c *Client) Tag(ctx context.Context, workspace, name string, generation uint64) (uint64, error) {
	response, err := mutate(ctx, c, c.service.Tag, &pb.TagRequest{Workspace: workspace, Name: name, Generation: generation})
	return response.GetGeneration(), err
}

// DeleteTag removes a tag, and returns the generation that it named.
func (c *Client) DeleteTag(ctx context.Context, workspace, name string) (uint64, error) {
	response, err := mutate(ctx, c, c.service.Tag, &pb.TagRequest{Workspace: workspace, Name: name, Delete: true})
	return response.GetGeneration(), err
}

// Delete deletes a workspace, which Undelete recovers within the retention period. It gives ErrBusy while the workspace is mounted.
func (c *Client) Delete(ctx context.Context, workspace string) (Workspace, error) {
	info, err := mutate(ctx, c, c.service.Delete, &pb.WorkspaceRequest{Workspace: workspace})
	return convertWorkspace(info), err
}

// Undelete recovers a deleted workspace.
func (c *Client) Undelete(ctx context.Context, workspace string) (Workspace, error) {
	info, err := mutate(ctx, c, c.service.Undelete, &pb.WorkspaceRequest{Workspace: workspace})
	return convertWorkspace(info), err
}

// PathRules holds the globs that a workspace adds to the default rules.
type PathRules struct {
	// Atomic paths conflict as a group and are never merged as text.
	Atomic []string `json:"atomic"`
	// Regenerable paths take upstream's version in a merge.
	Regenerable []string `json:"regenerable"`
	// Exclude matches new paths that are never saved.
	Exclude []string `json:"exclude"`
}

func convertRules(rules *pb.PathRules) PathRules {
	return PathRules{append([]string{}, rules.GetAtomic()...), append([]string{}, rules.GetRegenerable()...), append([]string{}, rules.GetExclude()...)}
}

// GetRules returns the workspace's path rules.
func (c *Client) GetRules(ctx context.Context, workspace string) (PathRules, error) {
	rules, err := query(ctx, c, c.service.Configure, &pb.ConfigureRequest{Workspace: workspace})
	return convertRules(rules), err
}

// SetRules replaces the workspace's path rules, and returns them.
func (c *Client) SetRules(ctx context.Context, workspace string, rules PathRules) (PathRules, error) {
	stored, err := mutate(ctx, c, c.service.Configure, &pb.ConfigureRequest{
		Workspace: workspace, Rules: &pb.PathRules{Atomic: rules.Atomic, Regenerable: rules.Regenerable, Exclude: rules.Exclude},
	})
	return convertRules(stored), err
}

// Export writes a generation (0 for the newest) to output as a tar stream. After an error the stream is incomplete.
func (c *Client) Export(ctx context.Context, workspace string, generation uint64, output io.Writer) error {
	var writeErr error
	_, err := query(ctx, c, func(ctx context.Context, request *pb.ExportRequest) (struct{}, error) {
		ctx, cancel := context.WithCancel(ctx)
		stream, err := c.service.Export(ctx, request)
		if err != nil {
			cancel()
			return struct{}{}, err
		}
		defer stream.Close()
		defer cancel() // Close would otherwise read the rest of the stream.
		for writeErr == nil && stream.Receive() {
			_, writeErr = output.Write(stream.Msg().GetData())
		}
		return struct{}{}, stream.Err()
	}, &pb.ExportRequest{Workspace: workspace, Generation: generation})
	if writeErr != nil {
		return newError(ErrInternal, "write the tar stream: %w", writeErr)
	}
	return err
}
