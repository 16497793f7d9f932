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
	// Checkpoint is the ID of a checkpoint to read, without its excluded paths. The result has its base as Generation, and no GenerationID.
	Checkpoint string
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
	request := &pb.ListFilesRequest{
		Workspace: workspace, Generation: encodeReadGeneration(options.Generation, options.Checkpoint), Checkpoint: options.Checkpoint,
		Path: []byte(path), Recursive: options.Recursive,
	}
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
	// Checkpoint is as in ListOptions.
	Checkpoint string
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
	request := &pb.ReadFileRequest{
		Workspace: workspace, Generation: encodeReadGeneration(options.Generation, options.Checkpoint), Checkpoint: options.Checkpoint,
		Path: []byte(path), Offset: options.Offset, Length: options.Length,
	}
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

// parseGenerationID leaves the check of the length to the executor.
func parseGenerationID(generation uint64, text string) ([]byte, error) {
	if generation > 0 && text == "" {
		return nil, newError(ErrInvalidArgument, "GenerationID is empty, expected that of the result that gave generation %d", generation)
	}
	generationID, err := hex.DecodeString(text)
	if err != nil {
		return nil, newError(ErrInvalidArgument, "generation ID is %q, expected pairs of hexadecimal digits", text)
	}
	return generationID, nil
}

func (c *Client) createFromTar(ctx context.Context, workspace string, options CreateOptions) (CreateResult, error) {
	if options.From != "" {
		return CreateResult{}, newError(ErrInvalidArgument, "From and FromTar are both set, expected at most one")
	}
	request := &pb.CreateFromTarRequest{Workspace: workspace, RequestKey: options.RequestID, Profile: options.Profile}
	response, err := upload(ctx, c, c.service.CreateFromTar, uploadPart{&pb.UploadRequest{Request: &pb.UploadRequest_Create{Create: request}}, options.FromTar})
	return convertCreateResult(response), err
}
