import { decodePath } from "./encoding.js";
import type { Error as ErrorDetail } from "./generated/common_pb.js";

/** docs/api.md says what to do after each. A newer server may add codes. */
export type ErrorCode =
  | "not_found"
  | "already_exists"
  | "invalid_argument"
  | "limit_exceeded"
  | "permission_denied"
  | "uncommitted_changes"
  | "base_expired"
  | "base_damaged"
  | "base_read_failed"
  | "superseded"
  | "history_lost"
  | "internal"
  | "conflict"
  | "unavailable"
  | "busy"
  | "no_space"
  | "outcome_unknown";

/** A path that another commit changed. */
export interface Conflict {
  path: string;
  generation: number;
  author: string;
  labels: Record<string, string>;
}

/** The error of every call. Unless code is "outcome_unknown", nothing was committed or discarded. */
export class SnapwsError extends Error {
  override readonly name = "SnapwsError";
  readonly code: ErrorCode;
  /** The request will never be applied, and a new one can succeed. */
  readonly retryable: boolean;
  readonly conflicts: Conflict[];
  /** 0, unless a mount's commit found an earlier one that was applied, and whose result no caller had received. */
  readonly committedGeneration: number;
  /** Set if the server sent the error, and unset for a failure of the transport or of the client. */
  readonly detail: ErrorDetail | undefined;

  constructor(code: ErrorCode, message: string, options: { cause?: unknown; detail?: ErrorDetail } = {}) {
    super(message, options);
    this.code = code;
    this.retryable = code === "unavailable" || code === "busy" || code === "no_space";
    this.conflicts = (options.detail?.conflicts ?? []).map(({ path, generation, author, labels }) => ({
      path: decodePath(path),
      generation: Number(generation),
      author,
      labels,
    }));
    this.committedGeneration = Number(options.detail?.committedGeneration ?? 0);
    this.detail = options.detail;
    Object.defineProperty(this, "detail", { enumerable: false });
  }
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message || error.name : String(error);
}
