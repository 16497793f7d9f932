// The calls on mounts, which need an executor's socket. docs/api.md describes the calls of one commit.

import { randomUUID } from "node:crypto";
import { isAbsolute } from "node:path";
import { type CallOptions, REQUEST_ID_HEADER } from "./connection.js";
import { encodeDuration, encodeInteger, encodePath } from "./encoding.js";
import { SnapwsError } from "./errors.js";
import type { CheckpointInfo } from "./generated/checkpoint_pb.js";
import * as results from "./results.js";
import {
  type ChangeOptions,
  encodeChangeOptions,
  encodeCommitOptions,
  type GenerationOptions,
  type RepeatableOptions,
  WorkspaceClient,
} from "./workspaces.js";

/** A directory, or a result of mount. With the latter, a call is "not_found" if the directory has another mount. */
export type MountReference = string | { path: string; mountId: string };

export interface MountOptions extends RepeatableOptions, GenerationOptions {
  readOnly?: boolean;
  /** Return only when every byte is local. By default, content arrives on demand where the executor can make that safe. */
  complete?: boolean;
  /** Read on demand on any kernel, through the device server until the unmount. */
  lazy?: boolean;
  labels?: Record<string, string>;
  owner?: { uid: number; gid: number };
  sizeLimit?: number;
  /** The ID of a checkpoint to resume. */
  checkpoint?: string;
  /** Globs. Each match that the run reads or lists is a precondition of the mount's commits. */
  trackReads?: string[];
  /** The mount ends unless it is renewed within this time, and its changes become a checkpoint. */
  ttlMs?: number;
}

export interface MountCommitOptions extends ChangeOptions {
  /** Save the mount as this new workspace. */
  toFork?: string;
  allowOpenFiles?: boolean;
}

export interface RebaseOptions extends CallOptions {
  merge?: "text" | "union";
  ours?: string[];
  theirs?: string[];
}

/** A mount's last commit, whose result no caller had received. If generation is 0, it will never be applied. */
export interface UnreportedCommit {
  requestId: string;
  workspace: string;
  generation: number;
  /** Another commit had used requestId and made generation, so this mount's changes were not saved. */
  replayed: boolean;
}

/** Ends a commit's request: it acknowledges the reply, or cancels a request that got none. */
interface FinalCall {
  method: "acknowledgeCommit" | "cancelCommit";
  acknowledgementId: string;
}

const MOUNT_ID_HEADER = "Snapws-Mount-Id";
/** Bounds a call that cleans up after another, also once that has timed out or was aborted. */
const CLEANUP_TIMEOUT_MS = 5000;

function addHeader(options: CallOptions, name: string, value: string): CallOptions {
  // Headers would join the values of two names that differ only in case.
  const others = Object.entries(options.headers ?? {}).filter(([other]) => other.toLowerCase() !== name.toLowerCase());
  return { ...options, headers: Object.fromEntries([...others, [name, value]]) };
}

function getCleanupOptions(options: CallOptions): CallOptions {
  return { ...options, signal: undefined, timeoutMs: CLEANUP_TIMEOUT_MS };
}

/** It removes no "..", whose meaning depends on symbolic links. */
function encodeDirectory(directory: string): Buffer {
  if (!directory) {
    throw new SnapwsError("invalid_argument", "directory is empty");
  }
  return Buffer.from(encodePath(isAbsolute(directory) ? directory : `${process.cwd()}/${directory}`));
}

/** A client of a gateway or of an executor. Every call takes CallOptions, and fails with a SnapwsError. */
export class Client extends WorkspaceClient {
  /** By directory. Until one succeeds, another client's commit reports its reply again or inherits its options. */
  readonly #failedFinalCalls = new Map<string, FinalCall>();

  /** Shows a private snapshot of workspace at directory, which is empty or does not exist. */
  async mount(workspace: string, directory: string, options: MountOptions = {}): Promise<results.Mount> {
    const { readOnly, complete, lazy, labels, owner, checkpoint, trackReads, requestId: requestKey } = options;
    const request = {
      workspace,
      directory: encodeDirectory(directory),
      generation: encodeInteger("generation", options.generation),
      sizeLimit: encodeInteger("sizeLimit", options.sizeLimit),
      ttlNs: encodeDuration("ttlMs", options.ttlMs),
      readOnly,
      lazy,
      prefersOnDemand: !complete,
      labels,
      owner,
      checkpoint,
      trackReads,
      requestKey,
    };
    const cancellation = { directory: request.directory, requestId: randomUUID() };
    let isAbandoned = false;
    try {
      const info = await this.mutate(
        (api, wire) => {
          wire.signal.addEventListener("abort", () => {
            isAbandoned = true;
          });
          return api.mount(request, wire);
        },
        addHeader(options, REQUEST_ID_HEADER, cancellation.requestId),
      );
      return results.decodeMount(info);
    } catch (cause) {
      if (!isAbandoned || (cause as SnapwsError).code !== "outcome_unknown") {
        throw cause;
      }
      const isCancelled = await this.mutate(
        (api, wire) => api.cancelMount(cancellation, wire),
        getCleanupOptions(options),
      ).then(
        () => true,
        () => false,
      );
      // An earlier call with requestId may have made the mount.
      throw isCancelled && !requestKey
        ? new SnapwsError("unavailable", `nothing is mounted at "${directory}"`, { cause })
        : cause;
    }
  }

  /** Saves the mount's changes as a new generation. After "outcome_unknown", a repeat with the same options gets the result. */
  async commit(mount: MountReference, options: MountCommitOptions = {}): Promise<results.CommitResult> {
    const { toFork, allowOpenFiles } = options;
    const shared = encodeChangeOptions(options);
    let { directory, callOptions } = await this.#prepareCall(mount, options);
    const acknowledgementId = randomUUID();
    const request = { ...shared, directory, acknowledgementId, toFork, allowOpenFiles };
    // A later commit without options inherits these, so the executor stores them before the outcome can be unknown.
    const isStored = [
      toFork,
      shared.requireUnchanged?.length,
      shared.requireHead,
      shared.requestKey,
      shared.merge,
      shared.message,
      shared.author,
      shared.savedPaths?.length,
      shared.omittedPaths?.length,
    ].some(Boolean);
    let method: FinalCall["method"] | undefined;
    try {
      if (isStored) {
        const { mountId } = await this.query((api, wire) => api.beginCommit(request, wire), callOptions);
        callOptions = addHeader(callOptions, MOUNT_ID_HEADER, mountId);
      }
      const response = await this.mutate(
        (api, wire) => api[shared.paths ? "commitPaths" : "commit"](request, wire),
        callOptions,
      );
      method = response.needsAcknowledgement ? "acknowledgeCommit" : undefined;
      return results.decodeCommit(response);
    } catch (error) {
      if (error instanceof SnapwsError && error.detail?.needsAcknowledgement) {
        method = "acknowledgeCommit";
      } else if (error instanceof SnapwsError && error.retryable && isStored) {
        method = "cancelCommit";
      }
      throw error;
    } finally {
      if (method) {
        // The result holds in any case.
        await this.#sendFinalCall(directory, { method, acknowledgementId }, getCleanupOptions(callOptions));
      }
    }
  }

  /** Drops the commit that ended with "outcome_unknown", and returns whether there was one. If it was applied, the error is "already_exists". */
  async abortCommit(mount: MountReference, options: CallOptions = {}): Promise<boolean> {
    const { directory, callOptions } = await this.#prepareCall(mount, options);
    return (await this.mutate((api, wire) => api.abortCommit({ directory }, wire), callOptions)).aborted;
  }

  async getStatus(
    mount: MountReference,
    options: CallOptions = {},
  ): Promise<{ generation: number; changes: results.Change[]; skipped: results.SkippedPath[] }> {
    const { directory, callOptions } = await this.#prepareCall(mount, options);
    const { generation, changes, skipped } = await this.query(
      (api, wire) => api.getStatus({ directory }, wire),
      callOptions,
    );
    return {
      generation: Number(generation),
      changes: changes.map(results.decodeChange),
      skipped: skipped.map(results.decodeSkipped),
    };
  }

  /**
   * Fails with "conflict" if another commit has changed one of paths, a tracked read, or a path that the mount has changed.
   * It commits nothing, and returns the generation in which all were current.
   */
  async check(mount: MountReference, options: CallOptions & { paths?: string[] } = {}): Promise<number> {
    const paths = options.paths?.map((path) => encodePath(path));
    const { directory, callOptions } = await this.#prepareCall(mount, options);
    return Number((await this.query((api, wire) => api.check({ directory, paths }, wire), callOptions)).generation);
  }

  /** Moves the mount to the newest generation, and keeps its changes. */
  async rebase(
    mount: MountReference,
    options: RebaseOptions = {},
  ): Promise<results.Version & { skipped: results.SkippedPath[] }> {
    const { merge } = encodeCommitOptions({ merge: options.merge });
    const [ours, theirs] = [options.ours, options.theirs].map((paths) => paths?.map((path) => encodePath(path)));
    const { directory, callOptions } = await this.#prepareCall(mount, options);
    const response = await this.mutate(
      (api, wire) => api.rebase({ directory, merge, ours, theirs }, wire),
      callOptions,
    );
    return { ...results.decodeVersion(response), skipped: response.skipped.map(results.decodeSkipped) };
  }

  /**
   * Stores the mount's uncommitted state, which mount can resume on any executor. ttlMs defaults to the retention.
   * propose makes a proposal, which by default lasts until it is merged or deleted.
   */
  async checkpoint(
    mount: MountReference,
    options: CallOptions & { ttlMs?: number; propose?: boolean } = {},
  ): Promise<results.Checkpoint> {
    const ttlNs = encodeDuration("ttlMs", options.ttlMs);
    const { directory, callOptions } = await this.#prepareCall(mount, options);
    const response = await this.mutate(
      (api, wire) => api.checkpoint({ directory, ttlNs, isProposal: options.propose }, wire),
      callOptions,
    );
    return results.decodeCheckpoint(response.checkpoint as CheckpointInfo);
  }

  /** Restarts the mount's TTL. ttlMs replaces it, and 0 removes it. */
  async renew(mount: MountReference, options: CallOptions & { ttlMs?: number } = {}): Promise<results.Mount> {
    const ttlNs = options.ttlMs === undefined ? undefined : encodeDuration("ttlMs", options.ttlMs);
    const { directory, callOptions } = await this.#prepareCall(mount, options);
    return results.decodeMount(await this.mutate((api, wire) => api.renew({ directory, ttlNs }, wire), callOptions));
  }

  /** Removes the mount. With changes the error is "uncommitted_changes", unless discard is set. */
  async unmount(
    mount: MountReference,
    options: CallOptions & { discard?: boolean } = {},
  ): Promise<UnreportedCommit | undefined> {
    const { directory, callOptions } = await this.#prepareCall(mount, options);
    const request = { directory, discard: options.discard };
    const { unreportedCommit: commit } = await this.mutate((api, wire) => api.unmount(request, wire), callOptions);
    return (
      commit && {
        requestId: commit.requestKey,
        workspace: commit.workspace,
        generation: Number(commit.generation),
        replayed: commit.replayed,
      }
    );
  }

  async listMounts(options: CallOptions = {}): Promise<results.Mount[]> {
    return (await this.query((api, wire) => api.listMounts({}, wire), options)).mounts.map(results.decodeMount);
  }

  /** Resolves mount, and first repeats its last final call if that failed. */
  async #prepareCall(mount: MountReference, options: CallOptions) {
    const directory = encodeDirectory(typeof mount === "string" ? mount : mount.path);
    const callOptions = typeof mount === "string" ? options : addHeader(options, MOUNT_ID_HEADER, mount.mountId);
    const finalCall = this.#failedFinalCalls.get(directory.toString("hex"));
    const cause = finalCall && (await this.#sendFinalCall(directory, finalCall, callOptions));
    if (cause) {
      throw new SnapwsError("unavailable", `end the previous commit of "${directory}": ${cause.message}`, { cause });
    }
    return { directory, callOptions };
  }

  /** Returns an error only if the executor may not have received the call, and then retains that for #prepareCall. */
  async #sendFinalCall(directory: Buffer, call: FinalCall, options: CallOptions): Promise<SnapwsError | undefined> {
    const request = { directory, acknowledgementId: call.acknowledgementId };
    this.#failedFinalCalls.delete(directory.toString("hex"));
    try {
      await this.query((api, wire) => api[call.method](request, wire), options);
    } catch (error) {
      if (error instanceof SnapwsError && ["unavailable", "busy", "outcome_unknown"].includes(error.code)) {
        this.#failedFinalCalls.set(directory.toString("hex"), call);
        return error;
      }
    }
    return undefined;
  }
}
