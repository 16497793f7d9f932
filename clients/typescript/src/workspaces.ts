// The calls that need no mount, which a gateway and an executor both serve.

import { type CallOptions, Connection, type ConnectionOptions, type Invocation } from "./connection.js";
import {
  decodeId,
  decodeTime,
  encodeDuration,
  encodeId,
  encodeInteger,
  encodeOptionalInteger,
  encodePath,
} from "./encoding.js";
import { SnapwsError } from "./errors.js";
import { ReplayedChanges } from "./generated/executor_pb.js";
import { MergeMode } from "./generated/files_pb.js";
import { FailedUploads } from "./remainder.js";
import * as results from "./results.js";
import { type Content, type UploadPart, upload, validateContent } from "./upload.js";

/** A write creates missing directories. Its mode defaults to that of the existing file, else 0o644. */
export type FileChange =
  | { path: string; content: Content; mode?: number; acceptPipe?: boolean; delete?: false }
  | { path: string; delete: true; recursive?: boolean };

export interface RepeatableOptions extends CallOptions {
  /** A repeat with the same ID returns the first result. Only that resolves "outcome_unknown". */
  requestId?: string;
}

export interface GenerationOptions extends CallOptions {
  /** The default is the newest. */
  generation?: number;
}

export interface CommitOptions extends RepeatableOptions {
  message?: string;
  author?: string;
  /** Merges the files that another commit changed too. The workspace's merge rules apply in any case. */
  merge?: "text" | "union";
  /** Paths or globs that no other commit may have changed. */
  requireUnchanged?: string[];
  requireHead?: boolean;
}

/** The options that the commit of a mount and merge share. */
export interface ChangeOptions extends CommitOptions {
  /** Save only the changes at or below these paths. */
  paths?: string[];
  /** Paths to save although an exclude or regenerable rule covers them. */
  save?: string[];
  /** Moves from or to these paths are saved as deletions. */
  omit?: string[];
  acceptTornFiles?: boolean;
  acceptSuperseded?: boolean;
  /** Commit although another commit has changed a tracked read. */
  acceptStaleReads?: boolean;
  /** What to do with the changes that a replayed commit left unsaved. The default is "refuse". */
  replayedChanges?: "refuse" | "skip" | "save";
}

export interface MergeOptions extends ChangeOptions {
  /** The ID of the checkpoint whose changes are committed. */
  checkpoint?: string;
  /** In place of checkpoint, a fork of the workspace, whose changes since its last merge are committed. */
  fork?: string;
  /** Give the result or the error, and commit nothing. */
  dryRun?: boolean;
}

export interface ContentOptions extends GenerationOptions {
  /** The ID of a checkpoint to read, without its excluded paths. The result has its base as generation, and no generationId. */
  checkpoint?: string;
}

export interface CommitFilesOptions extends CommitOptions {
  /** The generation that the changes were made to, such as the result of readFile. */
  base: results.Version;
}

export interface ListOptions extends CallOptions {
  prefix?: string;
  /** Every one must match. An empty value matches a workspace without that key. */
  labels?: Record<string, string>;
  after?: string;
  limit?: number;
}

export interface ReadOptions extends ContentOptions {
  offset?: number;
  length?: number;
}

const MERGE_MODES = new Map([
  [undefined, MergeMode.NONE],
  ["text", MergeMode.TEXT],
  ["union", MergeMode.UNION],
]);
const REPLAYED_CHANGES = new Map([
  ["refuse", ReplayedChanges.REFUSE],
  ["skip", ReplayedChanges.SKIP],
  ["save", ReplayedChanges.SAVE],
]);
const MAX_PAGE_LENGTH = 1000;

export function encodeCommitOptions(options: CommitOptions) {
  const { message, author, requireHead, requestId: requestKey } = options;
  const merge = MERGE_MODES.get(options.merge);
  if (merge === undefined) {
    throw new SnapwsError("invalid_argument", `merge is ${JSON.stringify(options.merge)}, expected "text" or "union"`);
  }
  const requireUnchanged = options.requireUnchanged?.map((path) => encodePath(path));
  return { message, author, merge, requireUnchanged, requireHead, requestKey };
}

export function encodeChangeOptions(options: ChangeOptions) {
  const { acceptTornFiles, acceptSuperseded, acceptStaleReads } = options;
  const replayedChanges = REPLAYED_CHANGES.get(options.replayedChanges ?? "refuse");
  if (replayedChanges === undefined) {
    throw new SnapwsError(
      "invalid_argument",
      `replayedChanges is "${options.replayedChanges}", expected "refuse", "skip" or "save"`,
    );
  }
  if (options.paths?.length === 0) {
    throw new SnapwsError("invalid_argument", "paths is empty; omit it to commit every change");
  }
  const [paths, savedPaths, omittedPaths] = [options.paths, options.save, options.omit].map((list) =>
    list?.map((path) => encodePath(path)),
  );
  return {
    ...encodeCommitOptions(options),
    paths,
    savedPaths,
    omittedPaths,
    acceptTornFiles,
    acceptSuperseded,
    acceptStaleReads,
    replayedChanges,
  };
}

function encodeContentOptions({ generation, checkpoint }: ContentOptions) {
  if (checkpoint === "") {
    throw new SnapwsError("invalid_argument", "checkpoint is empty; omit it to read a generation");
  }
  return { generation: encodeInteger("generation", generation), checkpoint };
}

function encodeChange(change: FileChange): UploadPart {
  const path = encodePath(change.path);
  if (change.delete && "content" in change) {
    throw new SnapwsError("invalid_argument", `the deletion of ${JSON.stringify(change.path)} takes no content`);
  }
  return change.delete
    ? { message: { file: { path, delete: true, recursive: change.recursive } } }
    : { message: { file: { path, mode: change.mode } }, content: validateContent(change.content, change.acceptPipe) };
}

function getLimit(limit: number | undefined): number {
  return Number(encodeInteger("limit", limit)) || Infinity;
}

export class WorkspaceClient {
  readonly #connection: Connection;
  readonly #failedUploads = new FailedUploads();

  /** It connects on first use. */
  constructor(options: ConnectionOptions = {}) {
    this.#connection = new Connection(options);
  }

  /** Closes the connections, which ends the running calls. Mounts are not affected. */
  close(): void {
    this.#connection.close();
  }

  /** Makes any generated call that changes nothing. A lost reply is "unavailable". */
  query<Result>(invoke: Invocation<Promise<Result>>, options: CallOptions = {}): Promise<Result> {
    return this.#connection.call(options, () => false, invoke);
  }

  /** Makes any generated call that may change something. A lost reply is "outcome_unknown". */
  mutate<Result>(invoke: Invocation<Promise<Result>>, options: CallOptions = {}): Promise<Result> {
    return this.#connection.call(options, () => true, invoke);
  }

  /** Makes any generated call that streams its responses. */
  stream<Message>(invoke: Invocation<AsyncIterable<Message>>, options: CallOptions = {}): AsyncGenerator<Message> {
    return this.#connection.stream(options, invoke);
  }

  /** Creates a workspace at generation 1: empty, or from a tar archive that is plain, gzip or zstd. */
  async create(
    workspace: string,
    options: RepeatableOptions & { fromTar?: Content; profile?: "agent" } = {},
  ): Promise<results.CreateResult> {
    const request = { workspace, requestKey: options.requestId, profile: options.profile };
    const createFromTar = (archive: Content) => {
      // An archive has its own end marker, so a pipe cannot truncate it unnoticed.
      const content = validateContent(archive, true);
      const parts: UploadPart[] = [{ message: { request: { case: "create", value: request } }, content }];
      return upload(this.#connection, (api) => api.createFromTar, parts, options);
    };
    const response = await (options.fromTar === undefined
      ? this.mutate((api, wire) => api.create(request, wire), options)
      : createFromTar(options.fromTar));
    return results.decodeCreated(response);
  }

  /** Creates workspace from a generation of source, and copies no file data. With ttlMs, it is deleted after that time. */
  async fork(
    source: string,
    workspace: string,
    options: RepeatableOptions & GenerationOptions & { ttlMs?: number } = {},
  ): Promise<results.CreateResult> {
    const generation = encodeInteger("generation", options.generation);
    const ttlNs = encodeDuration("ttlMs", options.ttlMs);
    const request = { source, workspace, generation, ttlNs, requestKey: options.requestId };
    return results.decodeCreated(await this.mutate((api, wire) => api.fork(request, wire), options));
  }

  /** Applies changes to the base in order, and commits them all or none. */
  async commitFiles(
    workspace: string,
    changes: FileChange[],
    options: CommitFilesOptions,
  ): Promise<results.CommitResult> {
    const value = {
      workspace,
      baseGeneration: encodeInteger("base.generation", options?.base?.generation),
      generationId: encodeId("base.generationId", options?.base?.generationId),
      ...encodeCommitOptions(options ?? {}),
    };
    const header: UploadPart = { message: { request: { case: "commitFiles", value } } };
    const fileParts = changes.map(encodeChange);
    const paths = changes.map(({ path }) => path);
    const response = await this.#failedUploads.trackUpload(workspace, paths, (records) => {
      const parts = [header, ...fileParts.map((part, index) => ({ ...part, record: records[index] }))];
      return upload(this.#connection, (api) => api.commitFiles, parts, options ?? {});
    });
    return results.decodeCommit(response);
  }

  /** commitFiles for one write. */
  put(
    workspace: string,
    path: string,
    content: Content,
    options: CommitFilesOptions & { acceptPipe?: boolean },
  ): Promise<results.CommitResult> {
    return this.commitFiles(workspace, [{ path, content, acceptPipe: options?.acceptPipe }], options);
  }

  /** Lists a directory in path order, or the one entry of a file or link. */
  async listFiles(
    workspace: string,
    path = "",
    options: ContentOptions & { recursive?: boolean } = {},
  ): Promise<results.Listing> {
    const request = {
      workspace,
      path: encodePath(path),
      ...encodeContentOptions(options),
      recursive: options.recursive,
    };
    const listing: results.Listing = { generation: 0, generationId: "", entries: [] };
    for await (const page of this.stream((api, wire) => api.listFiles(request, wire), options)) {
      Object.assign(listing, results.decodeVersion(page));
      for (const entry of page.entries) {
        listing.entries.push(results.decodeFile(entry));
      }
    }
    return listing;
  }

  /** Yields a file, or a range of it, in at least one part. No symbolic link is followed. */
  async *streamFile(workspace: string, path: string, options: ReadOptions = {}): AsyncGenerator<results.FileContent> {
    const request = {
      workspace,
      path: encodePath(path),
      ...encodeContentOptions(options),
      offset: encodeInteger("offset", options.offset),
      length: encodeOptionalInteger("length", options.length),
    };
    for await (const part of this.stream((api, wire) => api.readFile(request, wire), options)) {
      const data = Buffer.from(part.data.buffer, part.data.byteOffset, part.data.length);
      yield { ...results.decodeVersion(part), data, fileSize: Number(part.fileSize) };
    }
  }

  /** streamFile into memory. */
  async readFile(workspace: string, path: string, options: ReadOptions = {}): Promise<results.FileContent> {
    const parts: results.FileContent[] = [];
    for await (const part of this.streamFile(workspace, path, options)) {
      parts.push(part);
    }
    return { ...(parts[0] as results.FileContent), data: Buffer.concat(parts.map((part) => part.data)) };
  }

  /**
   * Yields each generation that follows after, once and in order. The default is the newest at the first iteration, and
   * 0 starts at generation 1. It ends only with an error: start it again with the last event as after.
   */
  async *watch(
    workspace: string,
    options: CallOptions & { after?: results.Version | 0; path?: string } = {},
  ): AsyncGenerator<results.WatchEvent> {
    const after = options.after === 0 ? { generation: 0, generationId: "" } : options.after;
    if (after !== undefined && after?.generation === undefined) {
      throw new SnapwsError(
        "invalid_argument",
        `after is ${after}, expected 0 or a result with generation and generationId`,
      );
    }
    const request = {
      workspace,
      path: encodePath(options.path),
      afterGeneration: encodeOptionalInteger("after.generation", after?.generation),
      generationId: encodeId("after.generationId", after?.generationId),
    };
    for await (const { info, generationId, changes } of this.stream((api, wire) => api.watch(request, wire), options)) {
      if (info) {
        yield { ...results.decodeGeneration({ ...info, generationId }), changes: changes.map(results.decodeChange) };
      }
    }
  }

  /** Yields the retained generations, newest first: with path, those that changed it. */
  async *readLog(
    workspace: string,
    options: CallOptions & { limit?: number; path?: string } = {},
  ): AsyncGenerator<results.Generation> {
    const request = { workspace, path: encodePath(options.path), beforeGeneration: 0n, limit: 0 };
    let remainingCount = getLimit(options.limit);
    do {
      request.limit = Math.min(remainingCount, MAX_PAGE_LENGTH);
      const page = await this.query((api, wire) => api.readLog(request, wire), options);
      yield* page.generations.map(results.decodeGeneration);
      remainingCount -= page.generations.length;
      request.beforeGeneration = page.nextGeneration;
    } while (request.beforeGeneration > 0n && remainingCount > 0);
  }

  /** Returns the changes that turn one generation into another. */
  async diff(workspace: string, from: number, to: number, options: CallOptions = {}): Promise<results.Change[]> {
    const request = { workspace, fromGeneration: encodeInteger("from", from), toGeneration: encodeInteger("to", to) };
    return (await this.query((api, wire) => api.diff(request, wire), options)).changes.map(results.decodeChange);
  }

  /** Yields diff in Git's unified format. */
  async *readPatch(workspace: string, from: number, to: number, options: CallOptions = {}): AsyncGenerator<Uint8Array> {
    const request = { workspace, fromGeneration: encodeInteger("from", from), toGeneration: encodeInteger("to", to) };
    for await (const { data } of this.stream((api, wire) => api.readPatch(request, wire), options)) {
      yield data;
    }
  }

  /** Yields a generation as a tar stream. After an error the stream is incomplete. */
  async *export(
    workspace: string,
    options: ContentOptions & { preserveSetuid?: boolean } = {},
  ): AsyncGenerator<Uint8Array> {
    const request = { workspace, ...encodeContentOptions(options), preserveSetuid: options.preserveSetuid };
    for await (const { data } of this.stream((api, wire) => api.export(request, wire), options)) {
      yield data;
    }
  }

  /** Commits a new generation with the content of an earlier one. */
  async restore(
    workspace: string,
    generation: number,
    options: RepeatableOptions = {},
  ): Promise<results.Version & { replayed: boolean }> {
    const request = { workspace, generation: encodeInteger("generation", generation), requestKey: options.requestId };
    const response = await this.mutate((api, wire) => api.restore(request, wire), options);
    return { ...results.decodeVersion(response), replayed: response.replayed };
  }

  /** Names a generation, which is then never collected, or removes that name. Returns the generation. */
  async tag(workspace: string, name: string, options: GenerationOptions & { delete?: boolean } = {}): Promise<number> {
    const request = {
      workspace,
      name,
      generation: encodeInteger("generation", options.generation),
      delete: options.delete,
    };
    return Number((await this.mutate((api, wire) => api.tag(request, wire), options)).generation);
  }

  /** Yields the selected workspaces by name, and holds one page at a time. */
  async *listWorkspaces(options: ListOptions = {}): AsyncGenerator<results.Workspace> {
    const request = { prefix: options.prefix, labels: options.labels, after: options.after, limit: 0 };
    for (let remainingCount = getLimit(options.limit); remainingCount > 0;) {
      request.limit = Math.min(remainingCount, MAX_PAGE_LENGTH);
      const page = await this.query((api, wire) => api.listWorkspaces(request, wire), options);
      // Storage of release 53cc2b5 ignores labels and limit.
      const selected = page.workspaces.filter(({ labels }) =>
        Object.entries(options.labels ?? {}).every(
          ([key, value]) => (Object.hasOwn(labels, key) ? labels[key] : "") === value,
        ),
      );
      yield* selected.slice(0, remainingCount).map(results.decodeWorkspace);
      remainingCount = page.more ? remainingCount - selected.length : 0;
      request.after = page.nextAfter || page.workspaces.at(-1)?.name;
    }
  }

  /** Yields the workspaces that undelete can recover, by ID. */
  async *listDeletedWorkspaces(
    options: CallOptions & { prefix?: string } = {},
  ): AsyncGenerator<results.DeletedWorkspace> {
    let afterId: Uint8Array | undefined;
    do {
      const request = { deleted: true, prefix: options.prefix, afterId };
      const page = await this.query((api, wire) => api.listWorkspaces(request, wire), options);
      for (const { name, id, generation, deletedNs } of page.workspaces) {
        yield { workspace: name, id: decodeId(id), generation: Number(generation), deletedTime: decodeTime(deletedNs) };
      }
      afterId = page.more ? page.workspaces.at(-1)?.id : undefined;
    } while (afterId);
  }

  /** Deletes a workspace, which undelete recovers within the retention. It is "busy" while the workspace is mounted. */
  async delete(workspace: string, options: CallOptions = {}): Promise<void> {
    await this.mutate((api, wire) => api.delete({ workspace }, wire), options);
  }

  /** Recovers the workspace with id, by default the one of this name that was deleted last. */
  async undelete(workspace: string, options: CallOptions & { id?: string; newName?: string } = {}): Promise<void> {
    const request = { workspace, workspaceId: encodeId("id", options.id), newName: options.newName };
    await this.mutate((api, wire) => api.undelete(request, wire), options);
  }

  /** Drops the generations below before, or with delete the whole workspace, and starts to erase them. */
  async purge(
    workspace: string,
    options: CallOptions & { before?: number; delete?: boolean },
  ): Promise<results.PurgeResult> {
    const request = { workspace, beforeGeneration: encodeInteger("before", options.before), delete: options.delete };
    const response = await this.mutate((api, wire) => api.purge(request, wire), options);
    return {
      purgedGenerations: Number(response.purgedGenerations),
      remaining: response.remaining.map(({ kind, name }) => ({ kind, name })),
      unknownName: response.isUnknownName,
    };
  }

  async getConfiguration(workspace: string, options: CallOptions = {}): Promise<results.Configuration> {
    return results.decodeConfiguration(await this.query((api, wire) => api.configure({ workspace }, wire), options));
  }

  /** Replaces the given kinds of path rule in one step, and keeps the others. */
  async updateRules(
    workspace: string,
    rules: Partial<results.Rules>,
    options: CallOptions = {},
  ): Promise<results.Configuration> {
    const { atomic, regenerable, exclude, merge } = rules;
    const keptKinds = { atomic: !atomic, regenerable: !regenerable, exclude: !exclude, merge: !merge };
    const request = { workspace, rules: { atomic, regenerable, exclude, merge }, keptKinds };
    return results.decodeConfiguration(await this.mutate((api, wire) => api.updateRules(request, wire), options));
  }

  /**
   * Applies updateRules, setMaxBytes and updateLabels together or not at all. An unset field keeps its setting.
   * A profile adds its rules to the workspace's, before the other fields replace any.
   */
  async updateConfiguration(
    workspace: string,
    update: Partial<results.Configuration> & { profile?: "agent" },
    options: CallOptions = {},
  ): Promise<results.Configuration> {
    const { atomic, regenerable, exclude, merge, trackReads, gitCheckout, gitShared, regenerableIfIgnored } = update;
    const request = {
      workspace,
      rules: { atomic, regenerable, exclude, merge, trackReads, gitCheckout, gitShared, regenerableIfIgnored },
      replacedKinds: {
        atomic: !!atomic,
        regenerable: !!regenerable,
        exclude: !!exclude,
        merge: !!merge,
        trackReads: !!trackReads,
        gitCheckout: !!gitCheckout,
        gitShared: !!gitShared,
        regenerableIfIgnored: !!regenerableIfIgnored,
      },
      maxBytes: encodeOptionalInteger("maxBytes", update.maxBytes),
      labels: update.labels,
      profile: update.profile,
    };
    const response = await this.mutate((api, wire) => api.updateConfiguration(request, wire), options);
    return results.decodeConfiguration(response);
  }

  /** Sets these labels in one step, and keeps the others. An empty value removes its key. */
  async updateLabels(
    workspace: string,
    labels: Record<string, string>,
    options: CallOptions = {},
  ): Promise<results.Configuration> {
    return results.decodeConfiguration(
      await this.mutate((api, wire) => api.updateLabels({ workspace, labels }, wire), options),
    );
  }

  /** Limits the sum of the file sizes. 0 removes the limit. */
  async setMaxBytes(workspace: string, maxBytes: number, options: CallOptions = {}): Promise<results.Configuration> {
    const request = { workspace, maxBytes: encodeInteger("maxBytes", maxBytes) };
    return results.decodeConfiguration(await this.mutate((api, wire) => api.configure(request, wire), options));
  }

  /** Yields the size of one workspace, or of each one under prefix. */
  async *listUsage(options: CallOptions & { workspace?: string; prefix?: string } = {}): AsyncGenerator<results.Usage> {
    let after: string | undefined;
    do {
      const request = { workspace: options.workspace, prefix: options.prefix, after };
      const page = await this.query((api, wire) => api.listUsage(request, wire), options);
      yield* page.workspaces.map((usage) => ({
        workspace: usage.workspace,
        entryCount: Number(usage.entryCount),
        logicalBytes: Number(usage.logicalBytes),
        storedBytes: Number(usage.storedBytes),
        checkpointBytes: Number(usage.checkpointBytes),
        metadataBytes: Number(usage.metadataBytes),
      }));
      after = page.more ? page.workspaces.at(-1)?.workspace : undefined;
    } while (after);
  }

  /** Limits the workspaces under prefix, which ends in a slash. An unset limit stays, and 0 removes one. No token permits it. */
  async setQuota(
    prefix: string,
    options: CallOptions & { storedBytes?: number; workspaces?: number },
  ): Promise<results.Quota> {
    const maxStoredBytes = encodeOptionalInteger("storedBytes", options.storedBytes);
    const request = { prefix, maxStoredBytes, maxWorkspaces: encodeOptionalInteger("workspaces", options.workspaces) };
    return results.decodeQuota(await this.mutate((api, wire) => api.setQuota(request, wire), options));
  }

  async *listQuotas(options: CallOptions & { prefix?: string } = {}): AsyncGenerator<results.Quota> {
    let after: string | undefined;
    do {
      const page = await this.query((api, wire) => api.listQuotas({ prefix: options.prefix, after }, wire), options);
      yield* page.quotas.map(results.decodeQuota);
      after = page.more ? page.quotas.at(-1)?.prefix : undefined;
    } while (after);
  }

  /** Assigns a namespace to a cell for good: by default, to the one that has the fewest. No token permits it. */
  async createNamespace(name: string, options: CallOptions & { cell?: number } = {}): Promise<results.Namespace> {
    const request = { name, cell: options.cell };
    return results.decodeNamespace(await this.mutate((api, wire) => api.createNamespace(request, wire), options));
  }

  /** Yields the namespaces that have a cell, by name. No token permits it. */
  async *listNamespaces(options: CallOptions = {}): AsyncGenerator<results.Namespace> {
    let after: string | undefined;
    do {
      const page = await this.query((api, wire) => api.listNamespaces({ after }, wire), options);
      yield* page.namespaces.map(results.decodeNamespace);
      after = page.more ? page.namespaces.at(-1)?.name : undefined;
    } while (after);
  }

  /** Yields a workspace's checkpoints, by ID. */
  async *listCheckpoints(workspace: string, options: CallOptions = {}): AsyncGenerator<results.Checkpoint> {
    let after: Uint8Array | undefined;
    do {
      const page = await this.query((api, wire) => api.listCheckpoints({ workspace, after }, wire), options);
      yield* page.checkpoints.map(results.decodeCheckpoint);
      after = page.more ? page.checkpoints.at(-1)?.id : undefined;
    } while (after);
  }

  /** Returns the uncommitted changes of a checkpoint, without its excluded paths. */
  async diffCheckpoint(workspace: string, checkpoint: string, options: CallOptions = {}): Promise<results.Change[]> {
    const { changes } = await this.query((api, wire) => api.diff({ workspace, checkpoint }, wire), options);
    return changes.map(results.decodeChange);
  }

  /** Yields diffCheckpoint in Git's unified format. */
  async *readCheckpointPatch(
    workspace: string,
    checkpoint: string,
    options: CallOptions = {},
  ): AsyncGenerator<Uint8Array> {
    for await (const { data } of this.stream((api, wire) => api.readPatch({ workspace, checkpoint }, wire), options)) {
      yield data;
    }
  }

  /** Commits the changes of a checkpoint or a fork as a mount with them would, and then deletes a proposal. */
  async merge(workspace: string, options: MergeOptions): Promise<results.CommitResult> {
    const { checkpoint, fork, dryRun } = options;
    const request = { workspace, checkpoint, fork, dryRun, options: encodeChangeOptions(options) };
    return results.decodeCommit(
      await this[dryRun ? "query" : "mutate"]((api, wire) => api.merge(request, wire), options),
    );
  }

  async deleteCheckpoint(checkpoint: string, options: CallOptions = {}): Promise<void> {
    await this.mutate((api, wire) => api.deleteCheckpoint({ checkpoint }, wire), options);
  }
}
