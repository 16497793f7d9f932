// The driver for test/conformance, whose driver_test.go describes the calls and the replies.

import { createInterface } from "node:readline";
import { Readable } from "node:stream";
import { Client, decodePath, encodePath, SnapwsError } from "snapws";

const client = new Client();

const parsePath = (text) => decodePath(Buffer.from(text, "base64"));
const encodeNames = (names) => names.map((name) => Buffer.from(encodePath(name)).toString("base64"));
const encodeVersion = ({ generation, generationId }) => ({ generation, generation_id: generationId });

function encodeCommit(result) {
  const { changed, replayed, repeated, warnings, mergedPaths } = result;
  return { ...encodeVersion(result), changed, replayed, repeated, warnings, names: encodeNames(mergedPaths) };
}

async function* failAfter(content) {
  yield content;
  throw new Error("the producer failed");
}

function decodeChange(change, sharedReader) {
  const path = parsePath(change.path);
  if (change.shares_reader) {
    return { path, content: sharedReader };
  }
  const content = change.content.repeat(1 + change.repeat_count);
  return change.delete ? { path, delete: true } : { path, content: change.fails ? failAfter(content) : content };
}

async function dispatchCall(call) {
  const { workspace, directory, prefix, labels, after, limit } = call;
  const version = { generation: call.generation, generationId: call.generation_id };
  const options = { timeoutMs: call.timeout_ms, requestId: call.request_id, merge: call.merge || undefined };
  switch (call.operation) {
    case "create": {
      const result = await client.create(workspace, options);
      return { ...encodeVersion(result), replayed: result.replayed };
    }
    case "commit_files": {
      const commitOptions = { ...options, base: version, requireUnchanged: call.require_unchanged };
      const sharedReader = Readable.from(["shared"]);
      const changes = call.changes.map((change) => decodeChange(change, sharedReader));
      return encodeCommit(await client.commitFiles(workspace, changes, commitOptions));
    }
    case "read_file": {
      const file = await client.readFile(workspace, parsePath(call.path), { ...options, generation: call.generation });
      return { ...encodeVersion(file), data: file.data.toString("base64") };
    }
    case "list_files": {
      const listing = await client.listFiles(workspace, "", { ...options, recursive: true });
      return { ...encodeVersion(listing), names: encodeNames(listing.entries.map(({ path }) => path)) };
    }
    case "watch": {
      const events = [];
      for await (const event of client.watch(workspace, { ...options, after: version })) {
        if (events.push(event) === limit) {
          break;
        }
      }
      const paths = events.flatMap(({ changes }) => changes.map(({ path }) => path));
      return { ...encodeVersion(events.at(-1)), names: encodeNames(paths) };
    }
    case "list_workspaces": {
      const names = [];
      for await (const item of client.listWorkspaces({ ...options, prefix, labels, after, limit })) {
        names.push(item.workspace);
      }
      return { names: encodeNames(names) };
    }
    case "update_labels":
      await client.updateLabels(workspace, labels, options);
      return {};
    case "set_quota":
      await client.setQuota(prefix, { ...options, workspaces: limit });
      return {};
    case "mount":
      return { generation: (await client.mount(workspace, directory, options)).generation };
    case "commit":
      return encodeCommit(await client.commit(directory, { ...options, save: call.save }));
    case "unmount":
      await client.unmount(directory, options);
      return {};
    default:
      throw new Error(`operation "${call.operation}" is unknown`);
  }
}

function encodeError(error) {
  if (!(error instanceof SnapwsError)) {
    throw error;
  }
  const { code, message, retryable, conflicts } = error;
  return { code, message, retryable, names: encodeNames(conflicts.map(({ path }) => path)) };
}

// The client is not closed: its idle connections must not keep the process alive.
for await (const line of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify(await dispatchCall(JSON.parse(line)).catch(encodeError)));
}
