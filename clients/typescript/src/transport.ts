// Chooses the encoding of each call, so that a server of an earlier release ignores no field of its request.
// A server drops an unknown field of a binary request, and refuses that of a JSON request before it changes anything.

import { create, type DescMessage, type MessageInitShape } from "@bufbuild/protobuf";
import { type ReflectMessage, reflect } from "@bufbuild/protobuf/reflect";
import type { Transport } from "@connectrpc/connect";
import { type ConnectTransportOptions, createConnectTransport } from "@connectrpc/connect-node";

/**
 * The fields of the calls that carry much data, which is faster in binary. Every release that has the call knows them.
 * A request with any other field is JSON, so a new field is safe without a change here.
 */
const BINARY_FIELDS: Record<string, string[]> = {
  CommitFilesRequest: [
    "workspace",
    "base_generation",
    "generation_id",
    "message",
    "author",
    "request_key",
    "merge",
    "require_unchanged",
    "require_head",
  ],
  CreateFromTarRequest: ["workspace", "request_key"],
  DiffRequest: ["workspace", "from_generation", "to_generation"],
  ExportRequest: ["workspace", "generation", "preserve_setuid"],
  ListFilesRequest: ["workspace", "generation", "path", "recursive"],
  ReadFileRequest: ["workspace", "generation", "path", "offset", "length"],
  UploadRequest: ["commit_files", "create"],
};

function hasOnlyBinaryFields(message: ReflectMessage): boolean {
  const names = BINARY_FIELDS[message.desc.name];
  return (
    names !== undefined &&
    message.fields
      .filter((field) => message.isSet(field))
      .every(
        (field) =>
          names.includes(field.name) && (field.fieldKind !== "message" || hasOnlyBinaryFields(message.get(field))),
      )
  );
}

export function createStrictTransport(options: ConnectTransportOptions): Transport {
  const binary = createConnectTransport(options);
  const json = createConnectTransport({ ...options, useBinaryFormat: false });
  const selectTransport = <Schema extends DescMessage>(schema: Schema, request: MessageInitShape<Schema>) =>
    hasOnlyBinaryFields(reflect(schema, create(schema, request))) ? binary : json;
  return {
    unary: (method, signal, timeoutMs, header, request, values) =>
      selectTransport(method.input, request).unary(method, signal, timeoutMs, header, request, values),
    // The first message of a stream has its options.
    async stream(method, signal, timeoutMs, header, input, values) {
      const messages = input[Symbol.asyncIterator]();
      const first = await messages.next();
      async function* generateMessages() {
        if (!first.done) {
          yield first.value;
          yield* { [Symbol.asyncIterator]: () => messages };
        }
      }
      const transport = first.done ? json : selectTransport(method.input, first.value);
      return transport.stream(method, signal, timeoutMs, header, generateMessages(), values);
    },
  };
}

/** Returns the field for which a server has refused a JSON request with errorMessage, if that is the cause. */
export function findUnknownField(errorMessage: string): string | undefined {
  return /^the JSON is not a valid \w+: proto:\s\(line \d+:\d+\): unknown field "(\w+)"$/.exec(errorMessage)?.[1];
}
