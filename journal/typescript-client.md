# The TypeScript client, and one conformance suite

## Problem

A platform's back end is often in TypeScript, and has no executor. A generated Connect client reaches the gateway, but reports each transport failure as `unavailable`,
also after the request was sent. A caller that repeats it can commit twice.

## Transport

| option | verdict |
| --- | --- |
| `fetch`, with connect-web | Not built. It has no client streams and no Unix sockets, and does not say whether a request was sent. |
| connect-node over HTTP/2 | Not built. The executor's socket speaks HTTP/1.1, and the other clients' rule is by connection. |
| connect-node over HTTP/1.1, with errno values as evidence | Not built. A timeout during the handshake has no errno, and would be `outcome_unknown`. |
| connect-node over HTTP/1.1, with an agent that records when each request's connection is established | Chosen. It overrides `Agent.addRequest`, which Node's type declarations omit and every proxy agent relies on. |

connect-node 2.2 needs Node.js 22, so the package stays at 2.1 while it supports Node.js 20.
Connect's own `timeoutMs` gives the server and the caller one deadline, so the client sets the header and its timer separately.

The types are generated by `npm pack`, and not committed: 14 generated files would change with every field of the storage protocol that `executor.proto` imports.

A JavaScript stream cannot be rewound. A repeat after `outcome_unknown` with the same object would upload its empty rest, and commit that if the first call was not applied.
So the client remembers the streams that it has read, and refuses them. A `Blob` can be sent again.
The first test of a child's output committed an empty file: Node discards what nobody listens to when the child exits, which was before the connection was ready. The client now adds its listeners at once.

## Conformance

Three suites with the same scenarios would drift. `test/conformance` has them once, in Go, and drives each client through a program of about 100 lines that maps a line of JSON to one call.
Results come from a real cluster. Outcome rules come from a mock server, because a lost reply on a real one needs a kill at an exact moment.
