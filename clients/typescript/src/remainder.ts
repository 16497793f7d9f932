// A new wrapper hides that a failed upload has consumed its source, so its remainder is recognized by its bytes.

import { SnapwsError } from "./errors.js";

const MAX_FAILED_UPLOAD_COUNT = 1024;
const MAX_RECORDED_BYTES = 4096;

/** What an upload has read from an iterable. */
export class ReadRecord {
  prefix = Buffer.alloc(0);
  size = 0;
  hasEnded = false;

  /** previous is the record of the last failed upload of path. */
  constructor(
    readonly path: string,
    public previous: ReadRecord | undefined,
  ) {}

  addBlock(block: Uint8Array): void {
    if (this.prefix.length < MAX_RECORDED_BYTES) {
      this.prefix = Buffer.concat([this.prefix, block.subarray(0, MAX_RECORDED_BYTES - this.prefix.length)]);
    }
    this.size += block.length;
  }

  /** Returns an error if the complete content may be the remainder of the previous one. */
  checkRemainder(): SnapwsError | undefined {
    const { previous } = this;
    const content = `the content of ${JSON.stringify(this.path)}`;
    const advice = "nothing was changed: repeat this call with a new stream of the whole content";
    if (previous === undefined) {
      return undefined;
    }
    if (this.size === 0) {
      const cause = `${content} is empty, and a failed call has read ${previous.size} bytes for that path from a stream`;
      return new SnapwsError("invalid_argument", `${cause}; ${advice}, or with "" for an empty file`);
    }
    const hasPrefix = this.prefix.subarray(0, previous.prefix.length).equals(previous.prefix);
    if (!previous.hasEnded && (this.size < previous.size || !hasPrefix)) {
      const cause = `${content} does not start with the ${previous.size} bytes that an interrupted call has read for that path`;
      return new SnapwsError("unavailable", `${cause}, so it may be the remainder; ${advice}`);
    }
    return undefined;
  }
}

/** The record of the last failed upload of each file. */
export class FailedUploads {
  readonly #records = new Map<string, ReadRecord>();

  /** Passes send a record for each of paths, and retains those if it fails. */
  async trackUpload<Result>(
    workspace: string,
    paths: string[],
    send: (records: ReadRecord[]) => Promise<Result>,
  ): Promise<Result> {
    const getKey = (path: string) => JSON.stringify([workspace, path]);
    const records = paths.map((path) => new ReadRecord(path, this.#records.get(getKey(path))));
    try {
      const result = await send(records);
      for (const path of paths) {
        this.#records.delete(getKey(path));
      }
      return result;
    } catch (error) {
      for (const record of records.filter(({ size }) => size > 0)) {
        record.previous = undefined;
        this.#records.set(getKey(record.path), record);
      }
      for (const key of [...this.#records.keys()].slice(0, -MAX_FAILED_UPLOAD_COUNT)) {
        this.#records.delete(key);
      }
      throw error;
    }
  }
}
