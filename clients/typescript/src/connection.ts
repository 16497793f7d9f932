// The transport, and the rule that turns its failures into "unavailable" or "outcome_unknown". It never repeats a call.

import { randomUUID } from "node:crypto";
import { closeSync, constants, openSync, readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import type { Socket } from "node:net";
import { basename, dirname } from "node:path";
import { TLSSocket } from "node:tls";
import { Code, type Client as ConnectClient, ConnectError, createClient } from "@connectrpc/connect";
import { describeError, type ErrorCode, SnapwsError } from "./errors.js";
import { ErrorSchema } from "./generated/common_pb.js";
import { ExecutorService } from "./generated/executor_pb.js";
import { createStrictTransport, findUnknownField } from "./transport.js";

/** Says where a client connects, and as whom. */
export interface ConnectionOptions {
  /** The https URL of a gateway. The default is $SNAPWS_ENDPOINT, unless socket is set. */
  endpoint?: string;
  /** The path of an executor's socket. The default is $SNAPWS_SOCKET, else that of the system's executor. */
  socket?: string;
  /** The bearer token, or a function that returns it for each call. The default is $SNAPWS_TOKEN. */
  token?: string | (() => string | Promise<string>);
  /** A PEM file with the CAs of the gateway's certificate. The default is $SNAPWS_CA_FILE, else Node's CAs. */
  caFile?: string;
  /** The default of each call. Without it, a call waits for as long as storage is unreachable. */
  timeoutMs?: number;
}

/** The options that every call takes. */
export interface CallOptions {
  /** Bounds the call, with the server's retries. For a stream it bounds the whole iteration, and for a listing each page. */
  timeoutMs?: number;
  /** Ends the call. A mutation that was sent then has an unknown outcome. */
  signal?: AbortSignal;
  /** Replaces the client's token, also if it is undefined, so that one client can serve many tenants. */
  token?: string;
  /** Further headers, such as traceparent. */
  headers?: Record<string, string>;
}

/** The generated client, which has every call of proto/executor.proto. */
export type Service = ConnectClient<typeof ExecutorService>;
/** Makes one call of service, and passes wireOptions to it. */
export type Invocation<Result> = (service: Service, wireOptions: { headers: Headers; signal: AbortSignal }) => Result;

export const REQUEST_ID_HEADER = "Snapws-Request-Id";
/** Passes the key of a call's exchange to the agent, which removes it. A caller can give several calls one request ID. */
const EXCHANGE_HEADER = "Snapws-Exchange";
const SYSTEM_SOCKET = "/run/snapws/executor.sock";
const MAX_SOCKET_PATH_BYTES = 107;
/** Below that of the gateway and of common proxies, so no request is sent on a connection that they are closing. */
const IDLE_TIMEOUT_MS = 30_000;
/** The idle time after which TCP probes a gateway, whose machine may have restarted without closing the connection. */
const KEEPALIVE_DELAY_MS = 10_000;
/** The server's deadline precedes the caller's by a fifth of the timeout, and by at most this, so its verdict arrives in time. */
const MAX_REPLY_MARGIN_MS = 1000;
/** Node's timers fire at once for a longer delay. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

/** The transport state of one call. */
interface Exchange {
  /** A byte of the request may have reached the server. */
  isSent: boolean;
  socket?: Socket;
  hasResponse?: boolean;
}

/** The method by which Node hands a request to an agent, which its type declarations omit. */
interface RequestAcceptor {
  addRequest(request: http.ClientRequest, options: unknown): void;
}

export class Connection {
  /** Names the gateway or the executor in errors. */
  readonly #server: string;
  readonly #options: ConnectionOptions;
  readonly #agent: http.Agent;
  readonly #service: Service;
  /** The running calls, by the value of EXCHANGE_HEADER. */
  readonly #exchanges = new Map<string, Exchange>();
  /** Shortens a socket's path that sockaddr_un cannot hold. */
  #directoryDescriptor: number | undefined;

  constructor(options: ConnectionOptions) {
    if (options.endpoint && options.socket) {
      throw new SnapwsError("invalid_argument", "endpoint and socket are both set, expected at most one");
    }
    const endpoint = options.socket ? "" : options.endpoint || process.env.SNAPWS_ENDPOINT;
    const socket = options.socket || process.env.SNAPWS_SOCKET || SYSTEM_SOCKET;
    const agentOptions = { keepAlive: true, timeout: IDLE_TIMEOUT_MS };
    this.#options = { ...options, token: options.token ?? process.env.SNAPWS_TOKEN };
    this.#server = endpoint ? `gateway "${validateEndpoint(endpoint)}"` : `executor "${socket}"`;
    this.#agent = endpoint
      ? new https.Agent({ ...agentOptions, ca: readCaFile(options.caFile || process.env.SNAPWS_CA_FILE) })
      : new http.Agent(agentOptions);
    this.#trackRequests(this.#agent as http.Agent & RequestAcceptor);
    const transport = createStrictTransport({
      httpVersion: "1.1",
      baseUrl: endpoint || "http://executor",
      acceptCompression: [],
      nodeOptions: { agent: this.#agent, socketPath: endpoint ? undefined : this.#shortenPath(socket) },
    });
    this.#service = createClient(ExecutorService, transport);
  }

  close(): void {
    this.#agent.destroy();
    if (this.#directoryDescriptor !== undefined) {
      closeSync(this.#directoryDescriptor);
      this.#directoryDescriptor = undefined;
    }
  }

  /** Makes a call with one response. mayBeApplied says whether a request that was sent can have changed anything. */
  async call<Result>(options: CallOptions, mayBeApplied: () => boolean, invoke: Invocation<Promise<Result>>) {
    const { exchange, wireOptions, finish } = await this.#start(options);
    try {
      return await invoke(this.#service, wireOptions);
    } catch (error) {
      throw this.#classifyError(error, exchange, mayBeApplied());
    } finally {
      finish();
    }
  }

  /** Makes a call that changes nothing and streams its responses. The end of the iteration ends the call. */
  async *stream<Message>(options: CallOptions, invoke: Invocation<AsyncIterable<Message>>): AsyncGenerator<Message> {
    const { exchange, wireOptions, finish } = await this.#start(options);
    const cancellation = new AbortController();
    let isComplete = false;
    try {
      const signal = AbortSignal.any([wireOptions.signal, cancellation.signal]);
      yield* invoke(this.#service, { ...wireOptions, signal });
      isComplete = true;
    } catch (error) {
      throw this.#classifyError(error, exchange, false);
    } finally {
      finish();
      if (!isComplete) {
        cancellation.abort();
      }
    }
  }

  async #start(options: CallOptions) {
    const timeoutMs = options.timeoutMs ?? this.#options.timeoutMs ?? Infinity;
    if (!(timeoutMs > 0) || (timeoutMs > MAX_TIMEOUT_MS && timeoutMs !== Infinity)) {
      throw new SnapwsError(
        "invalid_argument",
        `timeoutMs is ${timeoutMs}, expected 1 to ${MAX_TIMEOUT_MS} or Infinity`,
      );
    }
    const headers = createHeaders(options.headers);
    const controller = new AbortController();
    const abort = () => controller.abort(options.signal?.reason);
    if (options.signal?.aborted) {
      throw new SnapwsError("unavailable", "the call was aborted before it was sent", { cause: options.signal.reason });
    }
    options.signal?.addEventListener("abort", abort);
    const deadline = performance.now() + timeoutMs;
    const timer =
      timeoutMs === Infinity
        ? undefined
        : setTimeout(() => controller.abort(new Error(`the timeout of ${timeoutMs} ms expired`)), timeoutMs);
    const exchangeKey = randomUUID();
    const exchange: Exchange = { isSent: false };
    this.#exchanges.set(exchangeKey, exchange);
    const finish = () => {
      clearTimeout(timer);
      options.signal?.removeEventListener("abort", abort);
      this.#exchanges.delete(exchangeKey);
    };
    try {
      const token = await resolveToken("token" in options ? options.token : this.#options.token, controller.signal);
      if (token) {
        headers.set("Authorization", `Bearer ${token}`);
      }
    } catch (error) {
      finish();
      throw error;
    }
    if (timer) {
      const remainingMs = deadline - performance.now();
      const serverTimeoutMs = remainingMs - Math.min(remainingMs / 5, MAX_REPLY_MARGIN_MS);
      headers.set("Connect-Timeout-Ms", String(Math.max(Math.ceil(serverTimeoutMs), 1)));
    }
    if (!headers.has(REQUEST_ID_HEADER)) {
      headers.set(REQUEST_ID_HEADER, exchangeKey);
    }
    headers.set(EXCHANGE_HEADER, exchangeKey);
    return { exchange, wireOptions: { headers, signal: controller.signal }, finish };
  }

  /** Marks an exchange as sent once its connection is established, which for TLS includes the check of the certificate. */
  #trackRequests(agent: RequestAcceptor): void {
    const addRequest = agent.addRequest.bind(agent);
    agent.addRequest = (request, options) => {
      const exchange = this.#exchanges.get(String(request.getHeader(EXCHANGE_HEADER))) ?? { isSent: false };
      request.removeHeader(EXCHANGE_HEADER);
      request.once("socket", (socket) => {
        exchange.socket = socket;
        exchange.isSent = request.reusedSocket || (!socket.connecting && !socket.destroyed);
        if (!exchange.isSent) {
          socket.once(socket instanceof TLSSocket ? "secureConnect" : "connect", () => {
            exchange.isSent = true;
            socket.setKeepAlive(true, KEEPALIVE_DELAY_MS); // The agent does that only when the socket's first call has ended.
          });
        }
      });
      request.once("response", () => {
        exchange.hasResponse = true;
      });
      addRequest(request, options);
    };
  }

  #shortenPath(socket: string): string {
    if (Buffer.byteLength(socket) <= MAX_SOCKET_PATH_BYTES) {
      return socket;
    }
    try {
      this.#directoryDescriptor = openSync(dirname(socket), constants.O_RDONLY | constants.O_DIRECTORY);
    } catch (cause) {
      throw new SnapwsError("unavailable", `${this.#server} is unreachable: ${describeError(cause)}`, { cause });
    }
    return `/proc/self/fd/${this.#directoryDescriptor}/${basename(socket)}`;
  }

  #classifyError(error: unknown, exchange: Exchange, mayBeApplied: boolean): SnapwsError {
    if (error instanceof SnapwsError) {
      return error;
    }
    const connectError = ConnectError.from(error);
    const [detail] = connectError.findDetails(ErrorSchema);
    const unknownField = detail && findUnknownField(detail.message);
    if (unknownField) {
      const message = `${this.#server} is too old to know ${unknownField}, and nothing was changed: upgrade it`;
      return new SnapwsError("invalid_argument", message, { detail });
    }
    if (detail) {
      return new SnapwsError(detail.code as ErrorCode, detail.message, { detail });
    }
    const fail = (code: ErrorCode, message: string) =>
      new SnapwsError(code, `${message}: ${connectError.rawMessage}`, { cause: connectError.cause ?? error });
    if (!exchange.socket && (!(error instanceof ConnectError) || error.code === Code.Internal)) {
      return fail("invalid_argument", "the request is invalid");
    }
    if (exchange.isSent) {
      if (connectError.code === Code.Unimplemented) {
        return fail("internal", `${this.#server} does not implement this call, so upgrade it`);
      }
      // Connect itself refuses a request above the server's size limit, before the server handles it.
      if (connectError.code === Code.ResourceExhausted && exchange.hasResponse) {
        return fail("limit_exceeded", "the request is too large");
      }
      return mayBeApplied
        ? fail("outcome_unknown", `no reply from ${this.#server}, so the request may be applied`)
        : fail("unavailable", `no reply from ${this.#server}`);
    }
    if (exchange.socket instanceof TLSSocket && exchange.socket.authorizationError) {
      return fail("permission_denied", `the certificate of ${this.#server} is not trusted; caFile names its CA`);
    }
    return (connectError.cause as NodeJS.ErrnoException | undefined)?.code === "EACCES"
      ? fail("permission_denied", `connect to ${this.#server}`)
      : fail("unavailable", `${this.#server} is unreachable`);
  }
}

function createHeaders(values: CallOptions["headers"]): Headers {
  try {
    return new Headers(values);
  } catch (cause) {
    throw new SnapwsError("invalid_argument", `headers is invalid: ${describeError(cause)}`, { cause });
  }
}

/** Returns the token of one call. signal ends the wait for a function. */
async function resolveToken(source: ConnectionOptions["token"], signal: AbortSignal): Promise<string> {
  let token: string;
  try {
    token = await new Promise<string>((resolve, reject) => {
      signal.addEventListener("abort", () => reject(signal.reason));
      Promise.resolve(typeof source === "function" ? source() : (source ?? "")).then(resolve, reject);
    });
  } catch (cause) {
    const message = `the token function gave no token, and nothing was sent: ${describeError(cause)}`;
    throw new SnapwsError("unavailable", message, { cause });
  }
  if (typeof token !== "string" || !/^[!-~]*$/.test(token.trim())) {
    throw new SnapwsError("permission_denied", "the token is invalid: expected a string of ASCII without spaces");
  }
  return token.trim();
}

function validateEndpoint(endpoint: string): string {
  if (!URL.canParse(endpoint) || !/^https:\/\/[^@?#/][^@?#]*$/.test(endpoint)) {
    throw new SnapwsError(
      "invalid_argument",
      `endpoint is ${JSON.stringify(endpoint)}, expected a URL of the form https://HOST[:PORT][/PATH]`,
    );
  }
  return endpoint;
}

function readCaFile(path: string | undefined): Buffer | undefined {
  try {
    return path ? readFileSync(path) : undefined;
  } catch (cause) {
    throw new SnapwsError("invalid_argument", `read the CA file: ${describeError(cause)}`, { cause });
  }
}
