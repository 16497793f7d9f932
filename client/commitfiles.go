package client

import (
	"context"
	"io"
	"os"

	"github.com/quillfern/snapws/proto/pb"
)

// FileChange is one write or deletion of CommitFiles. A write creates missing directories.
type FileChange struct {
	Path string
	// Content is nil for a deletion or an empty file.
	Content io.Reader
	// Mode has the permission bits of a write. 0 keeps those of the existing file, and gives a new one 0644.
	Mode uint32
	// Delete removes a file or a symbolic link, and with Recursive also a directory.
	Delete, Recursive bool
}

// CommitFilesOptions configures CommitFiles.
type CommitFilesOptions struct {
	// BaseGeneration is required. It is the generation that the changes were made to.
	BaseGeneration uint64
	// GenerationID is required, and is from the result that gave BaseGeneration. If another commit has that number, the error is ErrBaseExpired.
	GenerationID string
	// WorkspaceID is from the same result. If it is set and another workspace has the name, the error is ErrNotFound.
	WorkspaceID string
	// AcceptPipe allows a content to be an *os.File of a pipe or socket, whose end does not tell whether its writer succeeded.
	AcceptPipe bool
	// The remaining fields are as in CommitOptions. Only a repeat with the RequestID resolves ErrOutcomeUnknown.
	Message, Author, RequestID string
	Merge                      MergeMode
	RequireUnchanged           []string
	RequireHead                bool
}

// PutOptions configures Put. Its other fields are as in CommitFilesOptions.
type PutOptions struct {
	// Delete removes the file or symbolic link. Put then ignores its content.
	Delete bool

	BaseGeneration             uint64
	GenerationID, WorkspaceID  string
	AcceptPipe                 bool
	Message, Author, RequestID string
	Merge                      MergeMode
	RequireUnchanged           []string
	RequireHead                bool
}

// CommitFiles applies changes to the base in order, and commits all or none, as a mount of that generation would.
// After an error it rewinds each content that can seek.
func (c *Client) CommitFiles(ctx context.Context, workspace string, changes []FileChange, options CommitFilesOptions) (CommitResult, error) {
	parts, err := encodeFileCommit(workspace, changes, options)
	if err != nil {
		return CommitResult{}, err
	}
	return convertFileCommit(upload(ctx, c, c.service.CommitFiles, parts...))
}

// Put is CommitFiles for one change.
func (c *Client) Put(ctx context.Context, workspace, path string, content io.Reader, options PutOptions) (CommitResult, error) {
	if options.Delete {
		content = nil
	}
	parts, err := encodeFileCommit(workspace, []FileChange{{Path: path, Content: content, Delete: options.Delete}}, CommitFilesOptions{
		options.BaseGeneration, options.GenerationID, options.WorkspaceID, options.AcceptPipe,
		options.Message, options.Author, options.RequestID, options.Merge, options.RequireUnchanged, options.RequireHead,
	})
	if err != nil {
		return CommitResult{}, err
	}
	if options.Merge != MergeNone || len(options.RequireUnchanged) > 0 || options.RequireHead {
		return convertFileCommit(upload(ctx, c, c.service.CommitFiles, parts...))
	}
	// An executor of release 53cc2b5 serves this form too.
	request := parts[0].message.GetCommitFiles()
	return convertFileCommit(upload(ctx, c, c.service.Put, uploadPart{&pb.UploadRequest{Request: &pb.UploadRequest_Put{Put: &pb.PutRequest{
		Workspace: workspace, Path: []byte(path), BaseGeneration: options.BaseGeneration, Delete: options.Delete, Message: options.Message,
		Author: options.Author, RequestKey: options.RequestID, WorkspaceId: request.GetWorkspaceId(), GenerationId: request.GetGenerationId(),
	}}}, content}))
}

func encodeFileCommit(workspace string, changes []FileChange, options CommitFilesOptions) (parts []uploadPart, err error) {
	request := &pb.CommitFilesRequest{
		Workspace: workspace, BaseGeneration: options.BaseGeneration, Message: options.Message, Author: options.Author, RequestKey: options.RequestID,
		RequireUnchanged: encodePaths(options.RequireUnchanged), RequireHead: options.RequireHead,
	}
	if request.WorkspaceId, err = parseWorkspaceID(options.WorkspaceID); err != nil {
		return nil, err
	}
	if request.GenerationId, err = parseGenerationID(options.BaseGeneration, options.GenerationID); err != nil {
		return nil, err
	}
	if request.Merge, err = options.Merge.encode(); err != nil {
		return nil, err
	}
	parts = []uploadPart{{message: &pb.UploadRequest{Request: &pb.UploadRequest_CommitFiles{CommitFiles: request}}}}
	for _, change := range changes {
		if file, ok := change.Content.(*os.File); ok && !options.AcceptPipe {
			if info, err := file.Stat(); err == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0 {
				return nil, newError(ErrInvalidArgument, "the content is a pipe, which also ends if its writer fails: "+
					"use a file or `put WS PATH -- CMD`, or pass --accept-pipe to commit whatever arrives")
			}
		}
		message := &pb.FileChange{Path: []byte(change.Path), Delete: change.Delete, Recursive: change.Recursive}
		if change.Mode != 0 {
			message.Mode = &change.Mode
		}
		parts = append(parts, uploadPart{&pb.UploadRequest{File: message}, change.Content})
	}
	return parts, nil
}

func convertFileCommit(response *pb.CommitResponse, err error) (CommitResult, error) {
	result := convertCommitResult(response)
	for _, path := range response.GetMergedPaths() {
		result.MergedPaths = append(result.MergedPaths, string(path))
	}
	return result, err
}
