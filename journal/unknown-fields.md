# Fields that the other side does not know

## Problem

A protobuf decoder drops an unknown field, so an executor of an earlier release ignores a new option and exits 0.
It happened three times: [`undelete --id`](bugs/old-executor-ignores-new-options.md), then `--save`, then the preconditions of a checkpoint.
Each fix was a probe for one option, and the next option had none. Release 6d97976 added 177 fields to the requests and to what a checkpoint can hold, and the Go client checked three options.

## Options

| option | result |
| --- | --- |
| A probe for each option | What failed. Two of the probes also ran after the call, so the workspace or checkpoint already existed. |
| Send JSON, which every release decodes strictly, as the Python client does | Atomic, and needs no table. But Connect then answers in JSON too, uploads become base64, and each hint needs a second attempt. Not built. |
| Let the server refuse unknown fields | Does nothing for the releases that exist, and the server cannot tell a hint. |
| Annotate each field with its version | A forgotten annotation is ignored silently, which is the same mistake. |
| **Compare with the reader's schema** | Chosen. A field is refused until someone lists it as a hint, so forgetting is safe. |

## Design

`internal/protoschema` has the field names of the two releases that cannot report theirs. A test compares them with those releases' descriptors.

- The Go client looks for set fields that the oldest release lacks. Only then does it call `CheckFields`, once for each field and client.
  A server without that call is one of the two releases, and an empty `BeginCommit` tells which.
- A checkpoint stores the version of the oldest release that knows all of its description. Storage refuses an older executor, since that cannot refuse by itself.

## Limits

- A client whose calls reach gateways of two releases can get its answer from the newer one.
- The next release must add this one's fields to `releases/`, with a new format version if its checkpoints have a new field.

## Python and TypeScript

Python sends only JSON, which every release decodes strictly. It reports the refusal of a field as the need for an upgrade, and repeats a mount only without the hint `run_overrides`.

TypeScript could have copied the Go client: both tables, the hints, `CheckFields` and the probe of the release. It sends JSON instead, which needs none of them and is atomic, also behind gateways of two releases.
JSON would put file content in base64, so the six calls with bulk data stay binary while they set only fields on a short list. Any other field makes the call JSON, so forgetting the list costs only speed.
That replaced three checks after the call, and the generation 2^64-1 of a checkpoint's read. The price is that the hint `prefers_on_demand` is refused by 53cc2b5.

Medians in ms against 6d97976's clients, in three alternating rounds on one executor of this release. The machine's load was above 100, so only a large difference would show. None did.

| client | put of a few bytes | put of 32 MiB | warm run |
| --- | --- | --- | --- |
| TypeScript | 8 to 17, before 9 to 14 | 204 to 321, before 143 to 445 | 32 to 66, before 45 to 63 |
| Python | 8 to 11, before 11 to 15 | 938 to 1,117, before 1,072 to 1,279 | 35 to 56, before 45 to 60 |
| command line | 36 to 42, before 30 to 42 | 240 to 371, before 243 to 290 | 80 to 200, before 60 to 96 |

Alternating the command line's runs one by one, 80 each, gave 66 ms against 69, and 30 ms of processor time against 31.

## Cost

Medians in milliseconds with the command line's start, on a busy machine, in three alternating runs:

| command | 6d97976 | this build |
| --- | --- | --- |
| `check`, which now calls `CheckFields` first | 20.6, 23.2, 23.8 | 22.9, 24.6, 23.1 |
| `checkpoint` of no change | 31.3, 27.6, 27.6 | 26.5, 37.8, 27.5 |
| `checkpoint` of 30,000 new files | 892, 802, 704 | 887, 806, 859 |
