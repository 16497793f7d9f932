export {
  Client,
  type MountCommitOptions,
  type MountOptions,
  type MountReference,
  type RebaseOptions,
  type UnreportedCommit,
} from "./client.js";
export type { CallOptions, ConnectionOptions, Invocation, Service } from "./connection.js";
export { decodePath, encodePath } from "./encoding.js";
export { type Conflict, type ErrorCode, SnapwsError } from "./errors.js";
export type {
  Change,
  Checkpoint,
  CommitResult,
  Configuration,
  CreateResult,
  DeletedWorkspace,
  FileContent,
  FileInfo,
  Generation,
  Listing,
  Mount,
  Namespace,
  PurgeResult,
  Quota,
  Rules,
  SkippedPath,
  Usage,
  Version,
  WatchEvent,
  Workspace,
} from "./results.js";
export type { Content } from "./upload.js";
export type {
  ChangeOptions,
  CommitFilesOptions,
  CommitOptions,
  ContentOptions,
  FileChange,
  GenerationOptions,
  ListOptions,
  MergeOptions,
  ReadOptions,
  RepeatableOptions,
} from "./workspaces.js";
