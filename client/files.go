package client

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"io"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// ListOptions configures ListFiles.
type ListOptions struct {
	// Generation is 0 for the newest.
	Generation uint64
	Recursive  bool
}

// FileInfo describes one path of a generation.
type FileInfo struct {
	Path string `json:"path"`
	// Type is "file", "directory" or "symlink".
	Type string `json:"type"`
	// Size is 0 for a directory, and the length of Target for a symbolic link.
	Size int64 `json:"size"`
	// Mode holds the Unix permission bits.
	Mode         uint32    `json:"mode"`
	ModifiedTime time.Time `json:"modified_time"`
	Target       string    `json:"target"`
}

// MarshalJSON adds path_base64 if Path is not UTF-8, and target_base64 if Target is not.
func (f FileInfo) MarshalJSON() ([]byte, error) {
	type fields FileInfo
	return json.Marshal(struct {
		fields
		rawPath
		TargetBase64 []byte `json:"target_base64,omitempty"`
	}{fields(f), newRawPath(f.Path), newRawPath(f.Target).PathBase64})
}

func convertFileInfo(info *pb.FileInfo) FileInfo {
	return FileInfo{string(info.GetPath()), info.GetType(), info.GetSize(), info.GetMode(), time.Unix(0, info.GetModifiedNs()).UTC(), string(info.GetTarget())}
}

// Listing is the result of ListFiles.
type Listing struct {
	Generation uint64     `json:"generation"`
	Entries    []FileInfo `json:"entries"`
	// WorkspaceID identifies the workspace of Generation among those that had its name.
	WorkspaceID string `json:"workspace_id"`
	// GenerationID identifies Generation among those that had its number.
	GenerationID string `json:"generation_id"`
}

// ListFiles returns the entries of the directory at path ("" for the root) in path order, or the one entry of a file or symbolic link.
func (c *Client) ListFiles(ctx context.Context, workspace, path string, options ListOptions) (Listing, error) {
	listing := Listing{Entries: []FileInfo{}}
	request := &pb.ListFilesRequest{Workspace: workspace, Generation: options.Generation, Path: []byte(path), Recursive: options.Recursive}
	if err := receiveStream(ctx, c, c.service.ListFiles, request, func(page *pb.ListFilesResponse) bool {
		listing.Generation, listing.Entries = page.GetGeneration(), append(listing.Entries, convertAll(page.GetEntries(), convertFileInfo)...)
		listing.WorkspaceID, listing.GenerationID = hex.EncodeToString(page.GetWorkspaceId()), hex.EncodeToString(page.GetGenerationId())
		return true
	}); err != nil {
		return Listing{}, err
	}
	return listing, nil
}

// ReadOptions configures ReadFile.
type ReadOptions struct {
	// Generation is 0 for the newest.
	Generation uint64
	Offset     int64
	// Length is nil for the rest of the file.
	Length *int64
}

// ReadResult is the result of ReadFile.
type ReadResult struct {
	Generation uint64 `json:"generation"`
	// Size is the number of bytes written, and FileSize the size of the whole file.
	Size     int64 `json:"size"`
	FileSize int64 `json:"file_size"`
	// WorkspaceID identifies the workspace of Generation among those that had its name.
	WorkspaceID string `json:"workspace_id"`
	// GenerationID identifies Generation among those that had its number.
	GenerationID string `json:"generation_id"`
}

// ReadFile writes a file, or a range of it, to output. It follows no symbolic link. After an error output may have a prefix of the bytes.
func (c *Client) ReadFile(ctx context.Context, workspace, path string, output io.Writer, options ReadOptions) (ReadResult, error) {
	var result ReadResult
	request := &pb.ReadFileRequest{Workspace: workspace, Generation: options.Generation, Path: []byte(path), Offset: options.Offset, Length: options.Length}
	err := copyStream(ctx, c, c.service.ReadFile, request, output, func(message *pb.ReadFileResponse) []byte {
		result = ReadResult{
			message.GetGeneration(), result.Size + int64(len(message.GetData())), message.GetFileSize(),
			hex.EncodeToString(message.GetWorkspaceId()), hex.EncodeToString(message.GetGenerationId()),
		}
		return message.GetData()
	})
	return result, err
}

// ReadPatch writes the difference of two generations to output, in Git's unified format. After an error the patch is incomplete.
func (c *Client) ReadPatch(ctx context.Context, workspace string, from, to uint64, output io.Writer) error {
	request := &pb.DiffRequest{Workspace: workspace, FromGeneration: from, ToGeneration: to}
	return copyStream(ctx, c, c.service.ReadPatch, request, output, (*pb.ReadPatchResponse).GetData)
}

// PutOptions configures Put.
type PutOptions struct {
	// BaseGeneration is required. The put conflicts if a later generation changed the path or its atomic group.
	BaseGeneration uint64
	// Delete removes the file or symbolic link. Put then ignores its content.
	Delete bool
	// Message, Author and RequestID are as in CommitOptions. Only a repeat with the RequestID resolves ErrOutcomeUnknown.
	Message, Author, RequestID string
	// WorkspaceID is that of the result that gave BaseGeneration. If it is set and another workspace has the name, the error is ErrNotFound.
	WorkspaceID string
	// GenerationID is from the same result. If it is set and another commit has the number BaseGeneration, as after a restore, the error is ErrBaseExpired.
	GenerationID string
}

// parseGenerationID leaves the check of the length to the executor.
func parseGenerationID(text string) ([]byte, error) {
	generationID, err := hex.DecodeString(text)
	if err != nil {
		return nil, newError(ErrInvalidArgument, "generation ID is %q, expected pairs of hexadecimal digits", text)
	}
	return generationID, nil
}

// Put commits content as the file at path. It creates missing directories, and keeps the mode of an existing file.
func (c *Client) Put(ctx context.Context, workspace, path string, content io.Reader, options PutOptions) (CommitResult, error) {
	workspaceID, err := parseWorkspaceID(options.WorkspaceID)
	if err != nil {
		return CommitResult{}, err
	}
	generationID, err := parseGenerationID(options.GenerationID)
	if err != nil {
		return CommitResult{}, err
	}
	if options.Delete {
		content = nil
	}
	response, err := upload(ctx, c, c.service.Put, content, &pb.UploadRequest{Request: &pb.UploadRequest_Put{Put: &pb.PutRequest{
		Workspace: workspace, Path: []byte(path), BaseGeneration: options.BaseGeneration, Delete: options.Delete,
		Message: options.Message, Author: options.Author, RequestKey: options.RequestID, WorkspaceId: workspaceID, GenerationId: generationID,
	}}})
	return convertCommitResult(response), err
}

func (c *Client) createFromTar(ctx context.Context, workspace string, options CreateOptions) (CreateResult, error) {
	if options.From != "" {
		return CreateResult{}, newError(ErrInvalidArgument, "From and FromTar are both set, expected at most one")
	}
	request := &pb.CreateFromTarRequest{Workspace: workspace, RequestKey: options.RequestID}
	response, err := upload(ctx, c, c.service.CreateFromTar, options.FromTar, &pb.UploadRequest{Request: &pb.UploadRequest_Create{Create: request}})
	return convertCreateResult(response), err
}
