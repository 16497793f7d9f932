// What test/conformance does not cover: the other methods, and what only this client has. It needs $SNAPWS_TEST_BINARY.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createReadStream, mkdtempSync, openAsBlob, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { createServer, request } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Readable } from "node:stream";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { Client } from "snapws";

const directory = mkdtempSync(join(tmpdir(), "snapws-typescript-"));
/** Its socket's path is too long for sockaddr_un. */
const clusterDirectory = join(directory, "long".repeat(30));
const shortSocketPath = join(directory, "socket");
const runCommand = (...words) => JSON.parse(execFileSync(process.env.SNAPWS_TEST_BINARY, [...words, "--json"]));

let gateway;
let executor;
let issueToken;

before(() => {
  const flags = ["--storage=1", "--executors=1", "--gateways=1", "--detach", "--dir", clusterDirectory];
  const { socket } = runCommand("dev", "up", ...flags);
  const { nodes } = JSON.parse(readFileSync(join(clusterDirectory, "cluster.json")));
  const node = nodes.find(({ role }) => role === "gateway");
  issueToken = (prefix) => {
    const grant = ["--subject=back-end", `--prefix=${prefix}`, "--allow=read,write,admin", "--ttl=1h"];
    return runCommand("token", "issue", "--signing-key-file", node.signing_key_file, ...grant).token;
  };
  const token = issueToken("acme/");
  gateway = new Client({ endpoint: node.url, caFile: node.ca_file, token: async () => token, timeoutMs: 120_000 });
  executor = new Client({ socket, timeoutMs: 120_000 });
  symlinkSync(socket, shortSocketPath);
});

after(() => {
  gateway?.close();
  executor?.close();
  runCommand("dev", "down", "--dir", clusterDirectory);
  rmSync(directory, { recursive: true });
});

async function collectItems(items) {
  const collected = [];
  for await (const item of items) {
    collected.push(item);
  }
  return collected;
}

async function commitWithoutAcknowledgement(path, requestKey) {
  const call = request({
    socketPath: shortSocketPath,
    method: "POST",
    path: "/snapws.v1.ExecutorService/Commit",
    headers: { "content-type": "application/json" },
  });
  call.end(JSON.stringify({ directory: btoa(path), requestKey, acknowledgementId: path }));
  const [response] = await once(call, "response");
  assert.equal(response.statusCode, 200, (await buffer(response)).toString());
}

test("a back end reads, commits three files, gets a conflict and watches", async () => {
  const base = await gateway.create("acme/notes");
  const events = gateway.watch("acme/notes", { after: base, path: "docs" });
  const firstEvent = events.next();
  const changes = ["docs/a", "docs/b", "c"].map((path) => ({ path, content: `${path}\n`, mode: 0o755 }));
  const committed = await gateway.commitFiles("acme/notes", changes, { base, message: "Add three files" });
  const { value: event } = await firstEvent;
  assert.deepEqual(
    [event.generationId, event.subject, event.message],
    [committed.generationId, "back-end", "Add three files"],
  );
  assert.deepEqual(
    event.changes.map(({ path }) => path),
    ["docs", "docs/a", "docs/b"],
  );
  await events.return();

  const file = await gateway.readFile("acme/notes", "docs/a", { offset: 2, length: 2 });
  assert.deepEqual([file.data.toString(), file.fileSize, file.generation], ["cs", 7, 2]);
  await gateway.put("acme/notes", "docs/a", "edited\n", { base: file });
  await assert.rejects(
    gateway.commitFiles("acme/notes", [{ path: "docs", delete: true, recursive: true }], { base: file }),
    (error) => {
      assert.deepEqual([error.code, error.conflicts[0].path, error.conflicts[0].generation], ["conflict", "docs/a", 3]);
      return true;
    },
  );
  const [entry] = (await gateway.listFiles("acme/notes", "docs")).entries;
  assert.deepEqual([entry.path, entry.type, entry.mode], ["docs/a", "file", 0o755]);
  assert.ok(entry.modifiedTime instanceof Date);
});

test("history, archives and deletion", async () => {
  const base = await gateway.create("acme/history");
  await gateway.put("acme/history", "a", "1\n", { base });
  assert.equal(await gateway.tag("acme/history", "v1"), 2);
  assert.deepEqual(await gateway.diff("acme/history", 1, 2), [{ path: "a", kind: "added" }]);
  assert.match((await buffer(gateway.readPatch("acme/history", 1, 2))).toString(), /^\+1$/m);
  await gateway.create("acme/copy", { fromTar: gateway.export("acme/history") });
  assert.equal((await gateway.readFile("acme/copy", "a")).data.toString(), "1\n");
  assert.equal((await gateway.restore("acme/history", 1)).generation, 3);
  const log = await collectItems(gateway.readLog("acme/history", { limit: 2 }));
  assert.deepEqual(
    log.map(({ generation, tags }) => [generation, tags]),
    [
      [3, []],
      [2, ["v1"]],
    ],
  );
  await gateway.tag("acme/history", "v1", { delete: true });

  await gateway.fork("acme/history", "acme/fork", { generation: 2, ttlMs: 3_600_000 });
  const [fork] = await collectItems(gateway.listWorkspaces({ prefix: "acme/fork" }));
  assert.equal(fork.expiresTime - fork.createdTime, 3_600_000);
  await gateway.delete("acme/fork");
  const [deleted] = await collectItems(gateway.listDeletedWorkspaces({ prefix: "acme/fork" }));
  await gateway.undelete("acme/fork", { id: deleted.id, newName: "acme/recovered" });
  assert.equal((await gateway.purge("acme/recovered", { delete: true })).purgedGenerations, 1);
});

test("configuration, usage and quotas", async () => {
  await gateway.put("acme/config", "a", "12", { base: await gateway.create("acme/config") });
  await gateway.updateRules("acme/config", { exclude: ["*.tmp"] });
  await gateway.updateRules("acme/config", { merge: [{ glob: "*.md", mode: "union" }] });
  await gateway.setMaxBytes("acme/config", 100);
  await gateway.updateLabels("acme/config", { plan: "pro" });
  const { exclude, merge, maxBytes, labels } = await gateway.getConfiguration("acme/config");
  assert.deepEqual(
    [exclude, merge, maxBytes, labels],
    [["*.tmp"], [{ glob: "*.md", mode: "union" }], 100, { plan: "pro" }],
  );
  const [usage] = await collectItems(gateway.listUsage({ workspace: "acme/config" }));
  assert.equal(usage.logicalBytes, 2);
  // The usage of "acme/" still falls while the previous test's purge is erased.
  await gateway.create("acme/limited/notes");
  const quota = await executor.setQuota("acme/limited/", { storedBytes: 2 ** 40 });
  assert.deepEqual(await collectItems(gateway.listQuotas()), [quota]);
  assert.deepEqual(await executor.createNamespace("zenith", { cell: 0 }), { name: "zenith", cell: 0 });
  assert.deepEqual((await collectItems(executor.listNamespaces())).at(-1), { name: "zenith", cell: 0 });
  assert.equal((await executor.query((api, wire) => api.getClusterStatus({}, wire))).nodes.length, 1);
});

test("a call's token replaces the client's", async () => {
  await assert.rejects(gateway.create("other/notes"), { code: "permission_denied" });
  await gateway.create("other/notes", { token: issueToken("other/") });
  for (const token of ["", undefined, null]) {
    await assert.rejects(gateway.listFiles("acme/notes", "", { token }), { code: "permission_denied" });
  }
});

test("a repeat cannot commit the rest of a stream, and a pipe needs a flag", async () => {
  const base = await gateway.create("acme/streams");
  const path = join(directory, "content");
  writeFileSync(path, Buffer.alloc(700_000, "x"));
  const [stream, blob] = [createReadStream(path), await openAsBlob(path)];
  await gateway.put("acme/streams", "stream", stream, { base });
  await assert.rejects(gateway.put("acme/streams", "again", stream, { base }), { code: "invalid_argument" });
  for (const name of ["blob", "again"]) {
    await gateway.put("acme/streams", name, blob, { base });
  }
  const missing = createReadStream(join(directory, "missing"));
  await assert.rejects(gateway.put("acme/streams", "missing", missing, { base }), { code: "invalid_argument" });
  const child = spawn("echo", ["-n", "piped"]);
  await assert.rejects(gateway.put("acme/streams", "pipe", child.stdout, { base }), { code: "invalid_argument" });
  await once(child, "close"); // Node discards the output that nobody reads.
  const options = { base, acceptPipe: true };
  await assert.rejects(gateway.put("acme/streams", "pipe", child.stdout, options), { code: "invalid_argument" });
  await gateway.put("acme/streams", "pipe", spawn("echo", ["-n", "piped"]).stdout, options);
  const { entries } = await gateway.listFiles("acme/streams");
  assert.deepEqual(
    entries.map(({ size }) => size),
    [700_000, 700_000, 5, 700_000],
  );
});

test("a repeat cannot commit the remainder of a stream through a new wrapper", async () => {
  const first = await gateway.create("acme/wrappers");
  const base = await gateway.put("acme/wrappers", "file", "other", { base: first });
  async function* wrapSource(blocks, controller) {
    while (blocks.length > 0) {
      yield blocks.shift();
      if (controller) {
        controller.abort();
        await new Promise(() => {});
      }
    }
  }
  const put = (blocks, options, controller) =>
    gateway.put("acme/wrappers", "file", wrapSource(blocks, controller), { ...options, signal: controller?.signal });
  let source = ["first", "second"];
  await assert.rejects(put(source, { base: first }), { code: "conflict" });
  await assert.rejects(put(source, { base }), { code: "invalid_argument", message: /is empty/ });
  source = ["first", "second"];
  await assert.rejects(put(source, { base }, new AbortController()));
  await assert.rejects(put(source, { base }), { code: "unavailable", message: /may be the remainder/ });
  await assert.rejects(put(source, { base }), { code: "invalid_argument", message: /is empty/ });
  await assert.rejects(put(["first", "second"], { base }, new AbortController()));
  const saved = await put(["first", "second"], { base });
  assert.equal((await put([], { base: saved })).generation, 4);
});

// An expected failure: journal/bugs/typescript-saves-the-output-of-a-failed-pipe.md. Once put rejects, assert that instead.
test("known bug: the partial output of a pipe behind a web stream is saved", async () => {
  const base = await gateway.create("acme/hidden-pipe");
  const child = spawn("sh", ["-c", "printf partial; exit 1"]);
  await gateway.put("acme/hidden-pipe", "output", Readable.toWeb(child.stdout), { base });
  const { entries } = await gateway.listFiles("acme/hidden-pipe");
  assert.equal(entries[0].size, "partial".length);
});

test("a named pipe needs a flag, and a web stream that was read is refused", async () => {
  const base = await gateway.create("acme/pipes");
  const path = join(directory, "fifo");
  execFileSync("mkfifo", [path]);
  const openPipe = () => {
    const writer = spawn("sh", ["-c", 'printf partial > "$0"', path]);
    return [createReadStream(path), once(writer, "close")];
  };
  const [refused, writerExit] = openPipe();
  await assert.rejects(gateway.put("acme/pipes", "pipe", refused, { base }), {
    code: "invalid_argument",
    message: /pipe/,
  });
  await writerExit;
  if (!refused.closed) {
    await new Promise((resolve) => refused.on("close", resolve));
  }
  const [read, cancelled] = [new Response("content"), new Response("content")];
  const reader = read.body.getReader();
  await reader.read();
  reader.releaseLock();
  await cancelled.body.cancel();
  for (const { body } of [read, cancelled]) {
    await assert.rejects(gateway.put("acme/pipes", "web", body, { base }), { code: "invalid_argument" });
  }
  await gateway.put("acme/pipes", "web", new Response("content").body, { base });
  const { generation } = await gateway.put("acme/pipes", "pipe", openPipe()[0], { base, acceptPipe: true });
  const { entries } = await gateway.listFiles("acme/pipes");
  assert.deepEqual([generation, ...entries.map(({ size }) => size)], [3, 7, 7]);
});

/** Returns a client of a mock executor, which passes each request to handleRequest. */
async function startMock(context, handleRequest, options = {}) {
  const socket = join(mkdtempSync(join(directory, "mock-")), "socket");
  const server = createServer(handleRequest).listen(socket);
  await once(server, "listening");
  const client = new Client({ socket, ...options });
  context.after(() => {
    client.close();
    server.close();
  });
  return client;
}

test("calls with one request ID each have their own outcome", async (context) => {
  const requests = [];
  const client = await startMock(context, (request) => {
    if (requests.push(request) === 2) {
      for (const { socket } of requests) {
        socket.destroy();
      }
    }
  });
  const options = { headers: { "snapws-request-id": "shared" } };
  await Promise.all(
    ["a", "b"].map((name) => assert.rejects(client.delete(name, options), { code: "outcome_unknown" })),
  );
  assert.deepEqual(
    requests.map(({ headers }) => [headers["snapws-request-id"], headers["snapws-exchange"]]),
    Array(2).fill(["shared", undefined]),
  );
});

test("timeoutMs and signal bound the token function, whose failure is unavailable", async () => {
  const socket = join(directory, "absent");
  const expected = { name: "SnapwsError", code: "unavailable", message: /token function/ };
  const blocked = new Client({ socket, token: () => new Promise(() => {}) });
  await assert.rejects(blocked.delete("a", { timeoutMs: 1 }), expected);
  const controller = new AbortController();
  const pendingCall = blocked.delete("a", { signal: controller.signal });
  controller.abort();
  await assert.rejects(pendingCall, expected);
  for (const token of [() => Promise.reject(new Error("down")), () => assert.fail("down")]) {
    await assert.rejects(new Client({ socket, token }).delete("a"), expected);
  }
});

test("the repeat of a lost acknowledgement ends with its call's signal", async (context) => {
  const methods = [];
  const client = await startMock(context, (request, response) => {
    if (methods.push(request.url.split("/").at(-1)) === 1) {
      response.setHeader("Content-Type", "application/json").end('{"needsAcknowledgement": true}');
    } else {
      request.socket.destroy();
    }
  });
  await client.commit("/mount");
  await assert.rejects(client.getStatus("/mount", { signal: AbortSignal.abort() }), { code: "unavailable" });
  assert.deepEqual(methods, ["Commit", "AcknowledgeCommit"]);
});

test("only a bulk call with fields that every release knows is binary", async (context) => {
  const contentTypes = [];
  const client = await startMock(context, (request) => {
    contentTypes.push(request.headers["content-type"]);
    request.socket.destroy();
  });
  for (const invoke of [
    () => client.readFile("a", "file"),
    () => client.readFile("a", "file", { checkpoint: "id" }),
    () => client.create("a", { fromTar: "" }),
    () => client.create("a", { fromTar: "", profile: "agent" }),
    () => client.query((api, wire) => api.locate({ workspace: "a" }, wire)),
  ]) {
    await assert.rejects(invoke);
  }
  assert.deepEqual(
    contentTypes.map((type) => type.split(/[/+]/).at(-1)),
    ["proto", "json", "proto", "json", "json"],
  );
});

test("a signal ends a watch, and a call that it precedes is never sent", async () => {
  await gateway.create("acme/signals");
  const controller = new AbortController();
  const events = gateway.watch("acme/signals", { after: 0, signal: controller.signal });
  assert.equal((await events.next()).value.generation, 1);
  const pendingEvent = events.next();
  controller.abort();
  await assert.rejects(pendingEvent, { code: "unavailable" });
  await assert.rejects(gateway.delete("acme/signals", { signal: controller.signal }), { code: "unavailable" });
  await gateway.delete("acme/signals");
});

test("invalid arguments are invalid_argument", async () => {
  const base = await gateway.create("acme/invalid");
  for (const invoke of [
    () => gateway.put("acme/invalid", "a", "1"),
    () => gateway.put("acme/invalid", "a", undefined, { base }),
    () => gateway.put("acme/invalid", "\ud800", "1", { base }),
    () => gateway.put("acme/invalid", "a", "1", { base, merge: "json" }),
    () => gateway.put("acme/invalid", "a", "1", { base: { ...base, generationId: "xyz" } }),
    () => gateway.commitFiles("acme/invalid", [{ path: "a", content: "1", mode: -1 }], { base }),
    () => gateway.readFile("acme/invalid", "a", { generation: 1.5 }),
    () => gateway.watch("acme/invalid", { after: 1 }).next(),
    () => executor.mount("acme/invalid", join(directory, "invalid"), { owner: { uid: -1, gid: 0 } }),
    () => gateway.listFiles("acme/invalid", "", { timeoutMs: 0 }),
    async () => new Client({ endpoint: "http://127.0.0.1" }),
  ]) {
    await assert.rejects(invoke, { name: "SnapwsError", code: "invalid_argument" }, String(invoke));
  }
});

test("a mount is checkpointed, resumed, rebased and committed", async () => {
  const base = await executor.create("mounted");
  const original = await executor.mount("mounted", join(directory, "original"), {
    labels: { task: "1" },
    ttlMs: 3_600_000,
  });
  writeFileSync(join(original.path, "a"), "1");
  await executor.renew(original, { ttlMs: 0 });
  const { checkpoint } = await executor.checkpoint(original);
  assert.deepEqual((await collectItems(executor.listCheckpoints("mounted")))[0].labels, { task: "1" });
  await executor.unmount(original, { discard: true });

  const resumed = await executor.mount("mounted", original.path, { checkpoint });
  await assert.rejects(executor.getStatus(original), { code: "not_found" });
  assert.deepEqual(
    (await executor.listMounts()).map(({ mountId }) => mountId),
    [resumed.mountId],
  );
  await executor.put("mounted", "b", "2", { base });
  assert.equal((await executor.rebase(resumed)).generation, 2);
  assert.deepEqual((await executor.getStatus(resumed)).changes, [{ path: "a", kind: "added" }]);
  assert.equal((await executor.commit(resumed, { paths: ["a"], requireHead: true })).generation, 3);
  assert.equal(await executor.abortCommit(resumed), false);
  assert.equal(await executor.unmount(resumed), undefined);
  await executor.deleteCheckpoint(checkpoint);
});

test("unmount says that an unreported commit was a replay", async () => {
  const requestId = "job";
  await executor.create("replayed");
  const [first, second] = await Promise.all(
    ["first-run", "second-run"].map((name) => executor.mount("replayed", join(directory, name))),
  );
  for (const mount of [first, second]) {
    writeFileSync(join(mount.path, "result"), mount.path);
    await commitWithoutAcknowledgement(mount.path, requestId);
  }
  const expected = { requestId, workspace: "replayed", generation: 2 };
  assert.deepEqual(await executor.unmount(first), { ...expected, replayed: false });
  assert.deepEqual(await executor.unmount(second, { discard: true }), { ...expected, replayed: true });
});

test("updateConfiguration is atomic", async () => {
  await gateway.create("acme/atomic");
  const update = { exclude: ["*.tmp"], maxBytes: 10 };
  await assert.rejects(gateway.updateConfiguration("acme/atomic", { ...update, labels: { "a=b": "c" } }), {
    code: "invalid_argument",
  });
  assert.deepEqual((await gateway.getConfiguration("acme/atomic")).exclude, []);
  const { exclude, maxBytes } = await gateway.updateConfiguration("acme/atomic", update);
  assert.deepEqual({ exclude, maxBytes }, update);
});

test("a back end reviews and merges a proposal", async () => {
  await gateway.create("acme/review");
  const mount = await executor.mount("acme/review", join(directory, "review"));
  writeFileSync(join(mount.path, "plan"), "proposed\n");
  const { checkpoint, proposal } = await executor.checkpoint(mount, { propose: true });
  await executor.unmount(mount, { discard: true });
  assert.equal(proposal, true);

  assert.deepEqual(await gateway.diffCheckpoint("acme/review", checkpoint), [{ path: "plan", kind: "added" }]);
  assert.match((await buffer(gateway.readCheckpointPatch("acme/review", checkpoint))).toString(), /^\+proposed$/m);
  assert.equal((await gateway.listFiles("acme/review", "", { checkpoint })).entries[0].path, "plan");
  assert.equal((await gateway.readFile("acme/review", "plan", { checkpoint })).data.toString(), "proposed\n");
  assert.ok((await buffer(gateway.export("acme/review", { checkpoint }))).includes("proposed"));

  assert.equal((await gateway.merge("acme/review", { checkpoint, dryRun: true })).generation, 1);
  const options = { checkpoint, requestId: "review-1" };
  assert.equal((await gateway.merge("acme/review", options)).generation, 2);
  assert.equal((await gateway.merge("acme/review", options)).replayed, true);
  assert.deepEqual(await collectItems(gateway.listCheckpoints("acme/review")), []);
});

test("a back end merges a fork", async () => {
  await gateway.create("acme/trunk");
  const base = await gateway.fork("acme/trunk", "acme/trial");
  const [{ source, sourceGeneration }] = await collectItems(gateway.listWorkspaces({ prefix: "acme/trial" }));
  assert.deepEqual([source, sourceGeneration], ["acme/trunk", 1]);
  assert.equal((await collectItems(gateway.readLog("acme/trial")))[0].source, "acme/trunk");
  await gateway.put("acme/trial", "plan", "forked\n", { base });
  assert.equal((await gateway.merge("acme/trunk", { fork: "acme/trial" })).generation, 2);
  assert.equal((await gateway.readFile("acme/trunk", "plan")).data.toString(), "forked\n");
});

test("a stale read refuses check and commit", async () => {
  const base = await gateway.put("acme/reads", "limit", "500", { base: await gateway.create("acme/reads") });
  assert.deepEqual((await gateway.updateConfiguration("acme/reads", { trackReads: ["policy/"] })).trackReads, [
    "policy/",
  ]);
  const mount = await executor.mount("acme/reads", join(directory, "reads"), { trackReads: ["limit"] });
  writeFileSync(join(mount.path, "refund"), readFileSync(join(mount.path, "limit")));
  assert.equal(await executor.check(mount, { paths: ["other"] }), 2);
  await gateway.put("acme/reads", "limit", "50", { base });
  await assert.rejects(executor.check(mount), { code: "conflict" });
  await assert.rejects(executor.commit(mount), { code: "conflict" });
  assert.equal((await executor.commit(mount, { acceptStaleReads: true })).generation, 4);
  await executor.unmount(mount);
});

test("a profile adds rules that other fields replace", async () => {
  await gateway.create("acme/profile", { profile: "agent" });
  const created = await gateway.getConfiguration("acme/profile");
  assert.deepEqual([created.gitCheckout, created.gitShared], ["private", ["/memory/"]]);
  const update = { gitCheckout: "shared", gitShared: [], regenerableIfIgnored: ["out/"] };
  assert.deepEqual(await gateway.updateConfiguration("acme/profile", update), { ...created, ...update });
  const added = await gateway.updateConfiguration("acme/profile", { profile: "agent" });
  assert.deepEqual(added, { ...created, regenerableIfIgnored: ["out/", ...created.regenerableIfIgnored] });
});
