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
	// FromTar is a tar archive to read instead, plain or compressed with gzip or zstd.
	FromTar io.Reader
	// Profile is as in ConfigurationUpdate.
	Profile string
	// RequestID makes a repeat of the call return the first result.
	RequestID string
}

// CreateResult describes a new workspace.
type CreateResult struct {
	Workspace  string        `json:"workspace"`
	Generation uint64        `json:"generation"`
	Skipped    []SkippedPath `json:"skipped"`
	// Replayed says that this is the result of an earlier call with the same RequestID.
	Replayed bool `json:"replayed"`
	// GenerationID is as in CommitResult.
	GenerationID string `json:"generation_id"`
}

func convertCreateResult(response *pb.CreateResponse) CreateResult {
	return CreateResult{
		response.GetWorkspace(), response.GetGeneration(), convertAll(response.GetSkipped(), convertSkipped), response.GetReplayed(),
		hex.EncodeToString(response.GetGenerationId()),
	}
}

// Create creates a workspace at generation 1.
func (c *Client) Create(ctx context.Context, workspace string, options CreateOptions) (CreateResult, error) {
	if options.FromTar != nil {
		return c.createFromTar(ctx, workspace, options)
	}
	request := &pb.CreateRequest{Workspace: workspace, RequestKey: options.RequestID, Profile: options.Profile}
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
	// TTL, unless it is 0, deletes the fork after this duration, or once its last mount has ended.
	TTL time.Duration
	// RequestID makes a repeat of the call return the first result.
	RequestID string
}

// Fork creates workspace from a generation of source. It copies no file data.
func (c *Client) Fork(ctx context.Context, source, workspace string, options ForkOptions) (CreateResult, error) {
	response, err := mutate(ctx, c, c.service.Fork,
		&pb.ForkRequest{Source: source, Workspace: workspace, Generation: options.Generation, RequestKey: options.RequestID, TtlNs: int64(options.TTL)})
	if err == nil && options.TTL != 0 && response.GetExpiresNs() == 0 {
		err = newError(ErrInvalidArgument,
			"fork %q exists without a TTL: the request ID was first used without one", workspace)
	}
	return convertCreateResult(response), err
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
	Manifest string `json:"manifest"`
	Author   string `json:"author"`
	// Subject is that of the token that made the generation, or empty. Unlike Author, a caller cannot choose it.
	Subject    string    `json:"subject"`
	Message    string    `json:"message"`
	Time       time.Time `json:"time"`
	RequestID  string    `json:"request_id"`
	EntryCount int64     `json:"entry_count"`
	TotalBytes int64     `json:"total_bytes"`
	Tags       []string  `json:"tags"`
	// Labels are those of the mount that committed the generation.
	Labels map[string]string `json:"labels"`
	// GenerationID is as in CommitResult.
	GenerationID string `json:"generation_id"`
	// Source and SourceGeneration are as in Workspace, for generation 1.
	Source           string `json:"source,omitempty"`
	SourceGeneration uint64 `json:"source_generation,omitempty"`
}

func convertGeneration(info *pb.GenerationInfo) Generation {
	return Generation{
		Generation: info.GetGeneration(), BaseGeneration: info.GetBaseGeneration(), Manifest: hex.EncodeToString(info.GetDigest()),
		Author: info.GetAuthor(), Message: info.GetMessage(), Time: time.Unix(0, info.GetTimeNs()).UTC(), RequestID: info.GetRequestKey(),
		EntryCount: info.GetEntryCount(), TotalBytes: info.GetTotalBytes(), Tags: append([]string{}, info.GetTags()...),
		Labels: convertLabels(info.GetLabels()), GenerationID: hex.EncodeToString(info.GetGenerationId()), Subject: info.GetSubject(),
		Source: info.GetSource(), SourceGeneration: info.GetSourceGeneration(),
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
	result, err := c.RestoreWithResult(ctx, workspace, generation, options)
	return result.Generation, err
}

// RestoreResult is the result of RestoreWithResult.
type RestoreResult struct {
	Generation uint64 `json:"generation"`
	// Replayed says that this is the result of an earlier call with the same RequestID.
	Replayed bool `json:"replayed"`
	// GenerationID is as in CommitResult.
	GenerationID string `json:"generation_id"`
}

// RestoreWithResult is Restore for a caller that must recognize a repeat.
func (c *Client) RestoreWithResult(ctx context.Context, workspace string, generation uint64, options RestoreOptions) (RestoreResult, error) {
	response, err := mutate(ctx, c, c.service.Restore, &pb.RestoreRequest{Workspace: workspace, Generation: generation, RequestKey: options.RequestID})
	return RestoreResult{response.GetGeneration(), response.GetReplayed(), hex.EncodeToString(response.GetGenerationId())}, err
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

// PathRules holds the globs that a workspace adds to the default rules.
type PathRules struct {
	// Atomic paths conflict as a group and are never merged as text.
	Atomic []string `json:"atomic"`
	// Regenerable paths take upstream's version in a merge.
	Regenerable []string `json:"regenerable"`
	// Exclude matches new paths that are never saved.
	Exclude []string `json:"exclude"`
	// Merge says how paths are merged, with or without a merge option. The last matching rule applies.
	Merge []MergeRule `json:"merge"`
	// TrackReads is as in MountOptions, for every new mount. Only ConfigurationUpdate.TrackReads sets it.
	TrackReads []string `json:"track_reads,omitempty"`
	// GitCheckout is "private", or "shared" or empty. A private checkout of another branch saves its refs and objects, and not its HEAD, index and files.
	// Only ConfigurationUpdate sets this field and the next two.
	GitCheckout string `json:"git_checkout,omitempty"`
	// GitShared paths are saved from the work tree of a private checkout too.
	GitShared []string `json:"git_shared,omitempty"`
	// RegenerableIfIgnored paths are regenerable if a .gitignore of the mount's base ignores them, and Git tracks nothing there.
	RegenerableIfIgnored []string `json:"regenerable_if_ignored,omitempty"`
	// Labels are those of UpdateLabels. SetRules ignores them.
	Labels map[string]string `json:"labels"`
	// MaxBytes is the limit of SetMaxBytes, or 0. SetRules ignores it.
	MaxBytes int64 `json:"max_bytes"`
}

// MergeRule sets the merge mode of the paths that match a glob.
type MergeRule struct {
	Glob string `json:"glob"`
	// Mode is "text", "union", "json", "json-unordered" or "none".
	Mode string `json:"mode"`
}

func convertRules(message *pb.PathRules) PathRules {
	rules := PathRules{
		Atomic: append([]string{}, message.GetAtomic()...), Regenerable: append([]string{}, message.GetRegenerable()...),
		Exclude: append([]string{}, message.GetExclude()...), Merge: []MergeRule{}, MaxBytes: message.GetMaxBytes(),
		Labels: convertLabels(message.GetLabels()), TrackReads: message.GetTrackReads(),
		GitCheckout: message.GetGitCheckout(), GitShared: message.GetGitShared(), RegenerableIfIgnored: message.GetRegenerableIfIgnored(),
	}
	for _, rule := range message.GetMerge() {
		rules.Merge = append(rules.Merge, MergeRule{Glob: rule.GetGlob(), Mode: rule.GetMode()})
	}
	return rules
}

// GetRules returns the workspace's path rules.
func (c *Client) GetRules(ctx context.Context, workspace string) (PathRules, error) {
	rules, err := query(ctx, c, c.service.Configure, &pb.ConfigureRequest{Workspace: workspace})
	return convertRules(rules), err
}

// SetRules replaces all of the workspace's path rules, and returns them. After GetRules it can undo a concurrent change: use UpdateRules.
func (c *Client) SetRules(ctx context.Context, workspace string, rules PathRules) (PathRules, error) {
	stored, err := mutate(ctx, c, c.service.Configure, &pb.ConfigureRequest{Workspace: workspace, Rules: encodeRules(rules)})
	return convertRules(stored), err
}

// UpdateRules replaces the kinds of rule that are not nil in rules, in one step, and returns all of them. An empty slice clears its kind.
func (c *Client) UpdateRules(ctx context.Context, workspace string, rules PathRules) (PathRules, error) {
	kept := &pb.RuleKinds{Atomic: rules.Atomic == nil, Regenerable: rules.Regenerable == nil, Exclude: rules.Exclude == nil, Merge: rules.Merge == nil}
	stored, err := mutate(ctx, c, c.service.UpdateRules, &pb.UpdateRulesRequest{Workspace: workspace, Rules: encodeRules(rules), KeptKinds: kept})
	return convertRules(stored), err
}

// ConfigurationUpdate is the argument of UpdateConfiguration. A nil field keeps its setting.
type ConfigurationUpdate struct {
	// Rules is as in UpdateRules, MaxBytes as in SetMaxBytes, and Labels as in UpdateLabels.
	Rules    PathRules
	MaxBytes *int64
	Labels   map[string]string
	// These replace the fields of PathRules. An empty slice clears its field, and an empty GitCheckout keeps it.
	TrackReads, GitShared, RegenerableIfIgnored []string
	GitCheckout                                 string
	// Profile is "agent" or empty. It adds a set of rules to the workspace's, before the other fields replace any.
	Profile string
}

// UpdateConfiguration applies all of update or none of it, and returns the workspace's configuration.
func (c *Client) UpdateConfiguration(ctx context.Context, workspace string, update ConfigurationUpdate) (PathRules, error) {
	rules := update.Rules
	replaced := &pb.RuleKinds{Atomic: rules.Atomic != nil, Regenerable: rules.Regenerable != nil, Exclude: rules.Exclude != nil, Merge: rules.Merge != nil}
	encoded := encodeRules(rules)
	encoded.TrackReads, replaced.TrackReads = update.TrackReads, update.TrackReads != nil
	encoded.GitCheckout, replaced.GitCheckout = update.GitCheckout, update.GitCheckout != ""
	encoded.GitShared, replaced.GitShared = update.GitShared, update.GitShared != nil
	encoded.RegenerableIfIgnored, replaced.RegenerableIfIgnored = update.RegenerableIfIgnored, update.RegenerableIfIgnored != nil
	stored, err := mutate(ctx, c, c.service.UpdateConfiguration, &pb.UpdateConfigurationRequest{
		Workspace: workspace, Rules: encoded, ReplacedKinds: replaced, MaxBytes: update.MaxBytes, Labels: update.Labels, Profile: update.Profile,
	})
	return convertRules(stored), err
}

func encodeRules(rules PathRules) *pb.PathRules {
	message := &pb.PathRules{Atomic: rules.Atomic, Regenerable: rules.Regenerable, Exclude: rules.Exclude}
	for _, rule := range rules.Merge {
		message.Merge = append(message.Merge, &pb.MergeRule{Glob: rule.Glob, Mode: rule.Mode})
	}
	return message
}

// Export writes a generation (0 for the newest) to output as a tar stream. After an error the stream is incomplete.
func (c *Client) Export(ctx context.Context, workspace string, generation uint64, output io.Writer) error {
	return c.ExportWithOptions(ctx, workspace, output, ExportOptions{Generation: generation})
}

// ExportOptions configures ExportWithOptions.
type ExportOptions struct {
	// Generation is 0 for the newest.
	Generation uint64
	// PreserveSetuid keeps the set-user-ID and set-group-ID bits of files, which any run can set.
	PreserveSetuid bool
	// Checkpoint is as in ListOptions.
	Checkpoint string
}

// ExportWithOptions is Export with more options.
func (c *Client) ExportWithOptions(ctx context.Context, workspace string, output io.Writer, options ExportOptions) error {
	request := &pb.ExportRequest{
		Workspace: workspace, Generation: encodeReadGeneration(options.Generation, options.Checkpoint), Checkpoint: options.Checkpoint,
		PreserveSetuid: options.PreserveSetuid,
	}
	return copyStream(ctx, c, c.service.Export, request, output, (*pb.ExportResponse).GetData)
}
