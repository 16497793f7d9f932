"""The Python client's driver for test/conformance, whose driver_test.go describes the calls and the replies."""

import base64
import io
import itertools
import json
import os
import subprocess
import sys
from collections.abc import Iterable
from typing import Any

import snapws

Message = dict[str, Any]


class ProducerError(Exception):
    """The client passes on an exception of its input."""


class FailingReader(io.BytesIO):
    def read(self, size: int | None = -1) -> bytes:
        if data := super().read(size):
            return data
        raise ProducerError("the producer failed")


def decode_path(text: str) -> str:
    return os.fsdecode(base64.b64decode(text))


def encode_names(names: Iterable[str]) -> Message:
    return {"names": [base64.b64encode(os.fsencode(name)).decode() for name in names]}


def encode_version(result: Any) -> Message:
    return {"generation": result.generation, "generation_id": result.generation_id}


def encode_commit(result: snapws.CommitResult) -> Message:
    flags = {name: getattr(result, name) for name in ("changed", "replayed", "repeated", "warnings")}
    return encode_version(result) | flags | encode_names(result.merged_paths)


def decode_change(change: Message, shared_reader: io.BytesIO) -> snapws.Write | snapws.Deletion:
    if change["delete"]:
        return snapws.Deletion(decode_path(change["path"]))
    if change["shares_reader"]:
        return snapws.Write(decode_path(change["path"]), shared_reader)
    content = change["content"].encode() * (1 + change["repeat_count"])
    return snapws.Write(decode_path(change["path"]), FailingReader(content) if change["fails"] else content)


def run_scripts(client: snapws.Client, call: Message) -> Message:
    scripts = iter(call["scripts"])
    commit_options: Any = {name: iter(call[name]) for name in ("require_unchanged", "save") if name in call}
    result = client.run(
        call["workspace"],
        lambda mount: subprocess.run(["sh", "-ec", next(scripts)], cwd=mount.path, check=True),
        retries=len(call["scripts"]) - 1,
        mount={"read_only": call["read_only"]},
        commit=commit_options,
        scratch_directory=call["directory"],
        discard_on_failure=call["discard_on_failure"],
        propose=call["propose"],
    )
    left_paths = encode_names(map(str, result.left_paths))
    return {"generation": result.generation, "kept_path": str(result.kept_path or "")} | left_paths


def encode_error(code: str, error: Exception) -> Message:
    message = "\n".join([str(error), *getattr(error, "__notes__", [])])
    return {"code": code, "message": message, "kept_path": str(getattr(error, "kept_path", None) or "")}


def dispatch_call(client: snapws.Client, call: Message) -> Message:
    workspace, generation, generation_id = call["workspace"], call["generation"], call["generation_id"]
    commit_options = {"request_id": call["request_id"], "merge": call["merge"] or None}
    match call["operation"]:
        case "create":
            created = client.create(workspace, request_id=call["request_id"])
            return encode_version(created) | {"replayed": created.replayed}
        case "commit_files":
            changes = map(decode_change, call["changes"], itertools.repeat(io.BytesIO(b"shared")))
            options = commit_options | {"require_unchanged": call.get("require_unchanged", [])}
            return encode_commit(
                client.commit_files(
                    workspace, changes, base_generation=generation, generation_id=generation_id, **options
                )
            )
        case "read_file":
            output = io.BytesIO()
            result = client.read_file(workspace, decode_path(call["path"]), output, generation=generation)
            return encode_version(result) | {"data": base64.b64encode(output.getvalue()).decode()}
        case "list_files":
            listing = client.list_files(workspace, recursive=True)
            return encode_version(listing) | encode_names(entry.path for entry in listing.entries)
        case "watch":
            stream = client.watch(workspace, after=generation, generation_id=generation_id)
            events = list(itertools.islice(stream, call["limit"]))
            return encode_version(events[-1]) | encode_names(c.path for event in events for c in event.changes)
        case "list_workspaces":
            options = {key: call.get(key) for key in ("prefix", "labels", "after", "limit")}
            return encode_names(item.name for item in client.iterate_workspaces(**options))
        case "update_labels":
            client.update_labels(workspace, call["labels"])
        case "set_quota":
            client.set_quota(call["prefix"], workspaces=call["limit"])
        case "mount":
            return {"generation": client.mount(workspace, call["directory"]).generation}
        case "commit":
            return encode_commit(client.commit(call["directory"], save=call.get("save", []), **commit_options))
        case "run":
            return run_scripts(client, call)
        case "unmount":
            client.unmount(call["directory"])
        case operation:
            raise ValueError(f"operation {operation!r} is unknown")
    return {}


def main() -> None:
    client = snapws.Client()
    for line in sys.stdin:
        call = json.loads(line)
        try:
            reply = dispatch_call(client.with_timeout(call["timeout_ms"] / 1000), call)
        except snapws.SnapwsError as error:
            reply = encode_error(error.code, error) | {"retryable": error.retryable}
            reply |= encode_names(conflict.path for conflict in getattr(error, "conflicts", []))
        except ProducerError as error:
            reply = encode_error("invalid_argument", error)
        except subprocess.CalledProcessError as error:
            reply = encode_error("command_failed", error)
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    main()
