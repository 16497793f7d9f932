// The calls whose request is a stream. The server changes nothing without the last message.

import { fstatSync, ReadStream } from "node:fs";
import { Socket } from "node:net";
import { Readable } from "node:stream";
import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import type { CallOptions, Connection, Service } from "./connection.js";
import { describeError, SnapwsError } from "./errors.js";
import { UploadRequestSchema } from "./generated/files_pb.js";
import type { ReadRecord } from "./remainder.js";

/**
 * A string is sent as UTF-8. A Blob, such as that of fs.openAsBlob, is streamed, and can be sent again.
 * An iterable, such as a Node or web stream, can be sent once, and must throw if its producer fails.
 */
export type Content = string | Uint8Array | Blob | AsyncIterable<Uint8Array | string>;

export type UploadMessage = MessageInitShape<typeof UploadRequestSchema>;

/** A message, and the content that follows it. */
export interface UploadPart {
  message: UploadMessage;
  content?: Content;
  /** It is used only for an iterable. */
  record?: ReadRecord;
}

const MESSAGE_BYTES = 256 << 10;
/** Its bytes are gone after a first upload, so a repeat would commit a truncated file. */
const consumedStreams = new WeakSet<object>();

const PIPE_MESSAGE =
  "content is a pipe, which also ends if its writer fails: pass its bytes, or acceptPipe to commit whatever arrives";

/** A web stream does not tell whether it has ended, so any read or cancellation counts, as it does for the body of fetch. */
function isExhausted(stream: object): boolean {
  return stream instanceof Readable
    ? stream.readableEnded
    : stream instanceof ReadableStream && Readable.isDisturbed(stream as unknown as Readable);
}

/** Makes stream fail in place of its first read if its file, which it may not have opened yet, is a pipe. */
function rejectPipe(stream: ReadStream & { fd?: unknown }): void {
  const checkDescriptor = () => {
    try {
      const status = fstatSync(stream.fd as number);
      if (status.isFIFO() || status.isSocket()) {
        stream.destroy(new Error(PIPE_MESSAGE));
      }
    } catch {
      // The stream is closed, which its first read reports, or has its own implementation of fs.
    }
  };
  stream.on("error", () => {});
  if (stream.pending) {
    stream.once("open", checkDescriptor);
  } else {
    checkDescriptor();
  }
}

export function validateContent(content: unknown, acceptPipe = false): Content {
  if (typeof content === "string" || content instanceof Uint8Array || content instanceof Blob) {
    return content;
  }
  if (typeof content !== "object" || content === null || !(Symbol.asyncIterator in content)) {
    throw new SnapwsError("invalid_argument", "content must be a string, a Uint8Array, a Blob or an async iterable");
  }
  if (consumedStreams.has(content) || isExhausted(content)) {
    throw new SnapwsError("invalid_argument", "content is a stream that has been read: open it again");
  }
  if (content instanceof Socket && !acceptPipe) {
    throw new SnapwsError("invalid_argument", PIPE_MESSAGE);
  }
  if (content instanceof ReadStream && !acceptPipe) {
    rejectPipe(content);
  }
  if (content instanceof Readable) {
    // Without listeners until its turn, an error would end the process, and the exit of a child would discard its output.
    content.on("error", () => {}).on("readable", () => {});
  }
  return content as Content;
}

async function* splitContent(content: Content = ""): AsyncGenerator<Uint8Array> {
  let blocks: AsyncIterable<Uint8Array | string> | (Uint8Array | string)[];
  if (typeof content === "string" || content instanceof Uint8Array) {
    blocks = [content];
  } else if (content instanceof Blob) {
    blocks = content.stream();
  } else if (consumedStreams.has(content)) {
    throw new Error("another change or call has read the same stream: give each its own");
  } else {
    consumedStreams.add(content);
    blocks = content;
  }
  for await (const block of blocks) {
    const bytes = typeof block === "string" ? Buffer.from(block) : block;
    if (!(bytes instanceof Uint8Array)) {
      throw new TypeError(`a block of the content is of type ${typeof block}, expected bytes or a string`);
    }
    for (let offset = 0; offset < bytes.length; offset += MESSAGE_BYTES) {
      yield bytes.subarray(offset, offset + MESSAGE_BYTES);
    }
  }
}

/** Only a failure after the last message leaves the outcome unknown. */
export async function upload<Response>(
  connection: Connection,
  selectMethod: (
    service: Service,
  ) => (messages: AsyncIterable<UploadMessage>, wireOptions: object) => Promise<Response>,
  parts: UploadPart[],
  options: CallOptions,
): Promise<Response> {
  try {
    for (const { message } of parts) {
      toBinary(UploadRequestSchema, create(UploadRequestSchema, message)); // In the stream, this failure would pass for the transport's.
    }
  } catch (cause) {
    throw new SnapwsError("invalid_argument", `the request is invalid: ${describeError(cause)}`, { cause });
  }
  let isComplete = false;
  let hasEnded = false;
  let inputError: SnapwsError | undefined;
  async function* readContent(part: UploadPart): AsyncGenerator<Uint8Array> {
    const record = typeof part.content === "object" && Symbol.asyncIterator in part.content ? part.record : undefined;
    try {
      for await (const block of splitContent(part.content)) {
        record?.addBlock(block);
        yield block;
      }
      inputError = record?.checkRemainder();
    } catch (cause) {
      inputError = new SnapwsError("invalid_argument", `read the input: ${describeError(cause)}`, { cause });
    }
    if (record) {
      record.hasEnded = true;
    }
    if (inputError) {
      throw inputError;
    }
  }
  async function* generateMessages(): AsyncGenerator<UploadMessage> {
    for (const part of parts) {
      yield part.message;
      for await (const data of readContent(part)) {
        yield { data };
      }
    }
    if (!hasEnded) {
      isComplete = true;
      yield { isLast: true };
    }
  }
  try {
    return await connection.call(
      options,
      () => isComplete,
      (api, wire) => selectMethod(api)(generateMessages(), wire),
    );
  } catch (error) {
    throw inputError ?? error;
  } finally {
    hasEnded = true;
  }
}
