// The results of the calls, which have the fields of the command line's JSON in camel case.

import { decodeId, decodeOptionalTime, decodePath, decodeTime } from "./encoding.js";
import type { CheckpointInfo } from "./generated/checkpoint_pb.js";
import type * as common from "./generated/common_pb.js";
import type * as executor from "./generated/executor_pb.js";
import type * as files from "./generated/files_pb.js";
import type { Quota as QuotaMessage } from "./generated/quota_pb.js";

/** Names one generation. Every result that has these fields can be the base of a commit, or the start of a watch. */
export interface Version {
  generation: number;
  /** Tells it from other generations that had its number, in another workspace or before a loss. */
  generationId: string;
}

export interface SkippedPath {
  path: string;
  reason: string;
}

export interface Change {
  path: string;
  kind: "added" | "modified" | "deleted" | "touched";
}

export interface CreateResult extends Version {
  workspace: string;
  skipped: SkippedPath[];
  /** This is the result of an earlier call with the same requestId. */
  replayed: boolean;
}

export interface CommitResult extends CreateResult {
  changed: boolean;
  attempts: number;
  /** The sent files whose saved content may have another commit's changes. Read them again before the next edit. */
  mergedPaths: string[];
  /** Effects that the caller may not expect, such as a move of the workspace to another Git branch. */
  warnings: string[];
  /** This call saved nothing, and reports the mount's previous commit, whose caller may have that result too. */
  repeated: boolean;
}

export interface Workspace {
  workspace: string;
  generation: number;
  labels: Record<string, string>;
  /** Unset if generation 1 was collected before format version 4. */
  createdTime?: Date;
  commitTime?: Date;
  /** Set for a fork with a TTL. */
  expiresTime?: Date;
  /** What fork made it from, under the name of that time. Unset before format version 4. */
  source?: string;
  sourceGeneration?: number;
}

export interface DeletedWorkspace {
  workspace: string;
  id: string;
  generation: number;
  deletedTime: Date;
}

export interface Generation extends Version {
  baseGeneration: number;
  author: string;
  /** The subject of the token that committed it, which a caller cannot choose. */
  subject: string;
  message: string;
  time: Date;
  requestId: string;
  entryCount: number;
  totalBytes: number;
  tags: string[];
  /** As in Workspace, for generation 1. */
  source?: string;
  sourceGeneration?: number;
  labels: Record<string, string>;
}

export interface WatchEvent extends Generation {
  changes: Change[];
}

export interface FileInfo {
  path: string;
  type: "file" | "directory" | "symlink";
  size: number;
  /** The permission bits. */
  mode: number;
  modifiedTime: Date;
  target: string;
}

export interface Listing extends Version {
  entries: FileInfo[];
}

export interface FileContent extends Version {
  data: Buffer;
  /** The size of the whole file. */
  fileSize: number;
}

export interface Rules {
  atomic: string[];
  regenerable: string[];
  exclude: string[];
  /** The last rule that matches a path applies. docs/conflicts.md lists the modes. */
  merge: { glob: string; mode: string }[];
}

export interface Configuration extends Rules {
  /** As in MountOptions, for every new mount. */
  trackReads: string[];
  /** A private checkout of another branch saves its refs and objects, and not its HEAD, index and tracked files. */
  gitCheckout: "shared" | "private";
  /** These paths are saved from the work tree of a private checkout too. */
  gitShared: string[];
  /** A match is regenerable if a .gitignore of the mount's base ignores it, and Git tracks nothing there. */
  regenerableIfIgnored: string[];
  maxBytes: number;
  labels: Record<string, string>;
}

/** The part of a workspace's name before the first slash, with the cell that stores its workspaces. */
export interface Namespace {
  name: string;
  cell: number;
}

/** A limit of 0 is none. */
export interface Quota {
  prefix: string;
  maxStoredBytes: number;
  maxWorkspaces: number;
  storedBytes: number;
  workspaceCount: number;
}

export interface Usage {
  workspace: string;
  entryCount: number;
  logicalBytes: number;
  storedBytes: number;
  checkpointBytes: number;
  metadataBytes: number;
}

export interface PurgeResult {
  purgedGenerations: number;
  /** Who may still hold the content. A repeat of the call gives the current list. */
  remaining: { kind: string; name: string }[];
  unknownName: boolean;
}

export interface Mount extends Version {
  mountId: string;
  path: string;
  workspace: string;
  labels: Record<string, string>;
  /** Why the mount needs attention, or "". */
  problem: string;
  /** "all" says that every tracked path counts as read. It is "" if the mount tracks none. */
  readTracking: "" | "exact" | "all";
  replayed: boolean;
}

export interface Checkpoint {
  checkpoint: string;
  workspace: string;
  generation: number;
  labels: Record<string, string>;
  createdTime: Date;
  expiresTime: Date;
  /** Its merge deletes it. */
  proposal: boolean;
}

export function decodeVersion(message: { generation: bigint; generationId: Uint8Array }): Version {
  return { generation: Number(message.generation), generationId: decodeId(message.generationId) };
}

export function decodeSkipped({ path, reason }: executor.SkippedPath): SkippedPath {
  return { path: decodePath(path), reason };
}

export function decodeChange({ path, kind }: common.PathChange): Change {
  return { path: decodePath(path), kind: kind as Change["kind"] };
}

export function decodeCreated(message: executor.CreateResponse | executor.CommitResponse): CreateResult {
  const { workspace, replayed } = message;
  return { workspace, ...decodeVersion(message), skipped: message.skipped.map(decodeSkipped), replayed };
}

export function decodeCommit(message: executor.CommitResponse): CommitResult {
  const { changed, attempts, warnings, repeated } = message;
  return {
    ...decodeCreated(message),
    changed,
    attempts,
    warnings,
    repeated,
    mergedPaths: message.mergedPaths.map(decodePath),
  };
}

export function decodeWorkspace(info: common.WorkspaceInfo): Workspace {
  return {
    workspace: info.name,
    generation: Number(info.generation),
    labels: info.labels,
    createdTime: decodeOptionalTime(info.createdNs),
    commitTime: decodeOptionalTime(info.committedNs),
    expiresTime: decodeOptionalTime(info.expiresNs),
    ...(info.forkSource && { source: info.forkSource.workspace, sourceGeneration: Number(info.forkSource.generation) }),
  };
}

export function decodeGeneration(info: common.GenerationInfo): Generation {
  const { author, subject, message, tags, labels } = info;
  return {
    ...decodeVersion(info),
    baseGeneration: Number(info.baseGeneration),
    author,
    subject,
    message,
    time: decodeTime(info.timeNs),
    requestId: info.requestKey,
    entryCount: Number(info.entryCount),
    totalBytes: Number(info.totalBytes),
    ...(info.source && { source: info.source, sourceGeneration: Number(info.sourceGeneration) }),
    tags,
    labels,
  };
}

export function decodeFile(info: files.FileInfo): FileInfo {
  return {
    path: decodePath(info.path),
    type: info.type as FileInfo["type"],
    size: Number(info.size),
    mode: info.mode,
    modifiedTime: decodeTime(info.modifiedNs),
    target: decodePath(info.target),
  };
}

export function decodeConfiguration(rules: common.PathRules): Configuration {
  const { atomic, regenerable, exclude, trackReads, gitShared, regenerableIfIgnored, labels } = rules;
  const merge = rules.merge.map(({ glob, mode }) => ({ glob, mode }));
  return {
    atomic,
    regenerable,
    exclude,
    merge,
    trackReads,
    gitCheckout: rules.gitCheckout === "private" ? "private" : "shared",
    gitShared,
    regenerableIfIgnored,
    maxBytes: Number(rules.maxBytes),
    labels,
  };
}

export function decodeNamespace({ name, cell }: Namespace): Namespace {
  return { name, cell };
}

export function decodeQuota(quota: QuotaMessage): Quota {
  return {
    prefix: quota.prefix,
    maxStoredBytes: Number(quota.maxStoredBytes),
    maxWorkspaces: Number(quota.maxWorkspaces),
    storedBytes: Number(quota.storedBytes),
    workspaceCount: Number(quota.workspaceCount),
  };
}

export function decodeMount(info: executor.MountInfo): Mount {
  const { mountId, workspace, labels, problem, replayed } = info;
  const readTracking = info.readTracking as Mount["readTracking"];
  return {
    mountId,
    path: decodePath(info.directory),
    workspace,
    ...decodeVersion(info),
    labels,
    problem,
    readTracking,
    replayed,
  };
}

export function decodeCheckpoint(info: CheckpointInfo): Checkpoint {
  return {
    checkpoint: decodeId(info.id),
    workspace: info.workspace,
    generation: Number(info.generation),
    labels: info.labels,
    createdTime: decodeTime(info.createdNs),
    expiresTime: decodeTime(info.expiresNs),
    proposal: info.isProposal,
  };
}
