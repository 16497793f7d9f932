"""The operations that read and write files without a mount."""

import base64
import contextlib
import io
import os
import stat
import weakref
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import BinaryIO, Literal

from . import _operations as operations
from . import _remainder
from ._protocol import Call, Message, Operation, ReadSettings, StrPath
from .errors import InvalidArgumentError
from .results import CommitResult, CreateResult


@dataclass(frozen=True)
class FileInfo:
    path: str
    type: Literal["file", "directory", "symlink"]
    size: int
    """0 for a directory, and the length of target for a symbolic link."""
    mode: int
    """The permission bits."""
    modified_time: datetime
    target: str


@dataclass(frozen=True)
class Listing:
    generation: int
    entries: list[FileInfo]
    workspace_id: str = field(default="", compare=False)
    generation_id: str = field(default="", compare=False)


@dataclass(frozen=True)
class ReadResult:
    generation: int
    size: int
    """The number of bytes written."""
    file_size: int
    workspace_id: str = field(default="", compare=False)
    generation_id: str = field(default="", compare=False)


def _decode_file(message: Message) -> FileInfo:
    return FileInfo(
        path=operations._get_path(message),
        type=message["type"],
        size=int(message.get("size", 0)),
        mode=message.get("mode", 0),
        modified_time=operations._get_time(message, "modifiedNs"),
        target=operations._get_path(message, "target"),
    )


def _copy_data(message: Message, output: BinaryIO) -> int:
    data = base64.b64decode(message.get("data", ""))
    operations._write_all(output, data)
    return len(data)


def list_files(
    workspace: str, path: StrPath = "", *, generation: int = 0, checkpoint: str = "", recursive: bool = False
) -> Operation[Listing]:
    """List a directory of a generation (0 for the newest) in path order, or the one entry of a file or link.

    checkpoint is the ID of a checkpoint to read instead, without its excluded paths.
    The result then has its base as generation, and no generation_id.
    """
    pages: list[Message] = []
    request = {"workspace": workspace, "path": operations._encode_path(path), "generation": generation}
    request |= operations._encode_checkpoint(checkpoint)
    yield Call("ListFiles", request | {"recursive": recursive}, receive=pages.append)
    entries = [_decode_file(item) for page in pages for item in page.get("entries", [])]
    return Listing(operations._get_generation(pages[0]), entries, *operations._get_ids(pages[0]))


def read_file(
    workspace: str,
    path: StrPath,
    output: BinaryIO,
    *,
    generation: int = 0,
    checkpoint: str = "",
    offset: int = 0,
    length: int | None = None,
) -> Operation[ReadResult]:
    """Write a file of a generation (0 for the newest), or a range of it, to output. No symbolic link is followed.

    checkpoint is as in list_files.
    """
    result = ReadResult(0, 0, 0)

    def receive(message: Message) -> None:
        nonlocal result
        size = result.size + _copy_data(message, output)
        file_size = int(message.get("fileSize", 0))
        result = ReadResult(operations._get_generation(message), size, file_size, *operations._get_ids(message))

    request = {"workspace": workspace, "path": operations._encode_path(path), "generation": generation}
    request |= operations._encode_checkpoint(checkpoint)
    yield Call("ReadFile", request | {"offset": offset, "length": length}, receive=receive)
    return result


def read_patch(workspace: str, from_generation: int, to_generation: int, output: BinaryIO) -> Operation[None]:
    """Write the difference of two generations to output, in Git's unified format."""
    request = {"workspace": workspace, "fromGeneration": from_generation, "toGeneration": to_generation}
    yield Call("ReadPatch", request, receive=lambda message: _copy_data(message, output))


# The files that a failed upload has read and could not rewind, by their id.
_consumed_uploads: weakref.WeakValueDictionary[int, BinaryIO] = weakref.WeakValueDictionary()


def _send_upload(
    method: str, request: Message, *parts: Message | BinaryIO, targets: Sequence[tuple[str, str]] = ()
) -> Operation[Message]:
    """After a failure, rewind each file that can seek, so that a repeat sends the same bytes.

    A repeat with any other file that the failed call has read is refused, and so is one with its remainder.
    targets has the workspace and the path that each file is written to.
    """
    files = [part for part in parts if not isinstance(part, dict)]
    if len({id(file) for file in files}) < len(files):
        raise InvalidArgumentError("two writes have the same file, which can be read only once: give each its own")
    for file in files:
        if id(file) in _consumed_uploads:
            raise InvalidArgumentError(
                f"a failed call has read from this {type(file).__name__}, which cannot seek, so it would send only "
                "the remaining bytes; this call sent nothing: repeat it with a new file of the whole content"
            )
    offsets = {id(file): _get_offset(file) for file in files}
    read_ids: set[int] = set()
    server = (yield ReadSettings()).describe_server()
    keys = {id(file): (server, *target) for file, target in zip(files, targets, strict=False)}
    records = {
        file_id: _remainder.start_record(key, key[-1]) for file_id, key in keys.items() if offsets[file_id] is None
    }

    def record_read(file: BinaryIO, data: bytes) -> None:
        if id(file) in records:
            records[id(file)].add_data(data)

    try:
        response: Message = yield Call(
            method,
            request,
            is_mutation=True,
            upload=parts,
            before_read=lambda file: read_ids.add(id(file)),
            after_read=record_read,
        )
    except BaseException:
        for file_id, record in records.items():
            _remainder.record_failure(keys[file_id], record)
        for file in files:
            if (offset := offsets[id(file)]) is not None:
                _rewind_upload(file, offset)
            elif id(file) in read_ids:
                _consumed_uploads[id(file)] = file
        raise
    for key in keys.values():
        _remainder.record_success(key)
    return response


def _get_offset(upload: BinaryIO) -> int | None:
    """Return None if upload cannot seek."""
    with contextlib.suppress(AttributeError, OSError, ValueError):
        if upload.seekable():
            return upload.tell()
    try:
        weakref.ref(upload)
    except TypeError:
        raise InvalidArgumentError(
            f"content is a {type(upload).__name__}, which can neither seek nor be weakly referenced; "
            "derive it from io.RawIOBase, or add __weakref__ to its __slots__"
        ) from None
    return None


def _rewind_upload(upload: BinaryIO, offset: int) -> None:
    with contextlib.suppress(OSError, ValueError):  # It may have been closed, which must not hide the call's error.
        upload.seek(offset)


def _is_pipe(content: BinaryIO) -> bool:
    with contextlib.suppress(AttributeError, OSError, ValueError):  # A file in memory has no descriptor.
        return stat.S_IFMT(os.fstat(content.fileno()).st_mode) in (stat.S_IFIFO, stat.S_IFSOCK)
    return False


@dataclass(frozen=True)
class Write:
    """A change of commit_files. It creates missing directories."""

    path: StrPath
    content: bytes | BinaryIO
    mode: int | None = None
    """The permission bits. The default is those of the existing file, else 0o644."""


@dataclass(frozen=True)
class Deletion:
    """A change of commit_files. It deletes a file or a symbolic link, and with recursive also a directory."""

    path: StrPath
    recursive: bool = False


def _encode_change(change: Write | Deletion) -> Message:
    fields: Message
    if isinstance(change, Write):
        fields = {} if change.mode is None else {"mode": change.mode}
    elif isinstance(change, Deletion):
        fields = {"delete": True, "recursive": True} if change.recursive else {"delete": True}
    else:
        raise InvalidArgumentError(f"a change is a {type(change).__name__}, expected a Write or a Deletion")
    return {"path": operations._encode_path(change.path), **fields}


def _open_content(content: bytes | BinaryIO, *, accept_pipe: bool) -> BinaryIO:
    if isinstance(content, bytes | bytearray):
        return io.BytesIO(content)
    if isinstance(content, io.TextIOBase) or not hasattr(content, "read"):
        raise InvalidArgumentError(f"content is a {type(content).__name__}, expected bytes or a binary file")
    if not accept_pipe and _is_pipe(content):
        raise InvalidArgumentError(
            "content is a pipe, which also ends if its writer fails: "
            "pass the result of subprocess.check_output, or accept_pipe=True to commit whatever arrives"
        )
    return content


def commit_files(
    workspace: str,
    changes: Iterable[Write | Deletion],
    *,
    base_generation: int,
    generation_id: str = "",
    workspace_id: str = "",
    merge: operations.MergeMode | None = None,
    require_unchanged: Iterable[StrPath] = (),
    require_head: bool = False,
    accept_pipe: bool = False,
    message: str = "",
    author: str = "",
    request_id: str = "",
) -> Operation[CommitResult]:
    """Apply changes to base_generation in order, and commit all or none, as a mount of that generation would.

    Only a repeat with the same request_id resolves OutcomeUnknownError.
    With the workspace_id of the result that gave base_generation, another workspace of that name raises NotFoundError.
    Its generation_id is required: another generation of that number, as after a restore, raises BaseExpiredError.
    """
    if type(base_generation) is not int or not 0 <= base_generation < 2**64:
        raise InvalidArgumentError(f"base_generation is {base_generation!r}, expected a generation number")
    request = {
        "workspace": workspace,
        "baseGeneration": base_generation,
        "message": message,
        "author": author,
        "requestKey": request_id,
    } | operations._encode_ids(base_generation, workspace_id, generation_id)
    required_paths = operations._encode_paths(require_unchanged)
    files: list[Message] = []
    parts: list[Message | BinaryIO] = []
    targets: list[tuple[str, str]] = []
    for change in changes:
        files.append(_encode_change(change))
        parts.append({"file": files[-1]})
        if isinstance(change, Write):
            parts.append(_open_content(change.content, accept_pipe=accept_pipe))
            targets.append((workspace, os.fsdecode(change.path)))
    if len(files) == 1 and files[0].keys() <= {"path", "delete"} and not (merge or required_paths or require_head):
        # An executor of release 53cc2b5 serves this form too.
        response = yield from _send_upload("Put", {"put": request | files[0]}, *parts[1:], targets=targets)
    else:
        merge_mode = operations._encode_merge(merge)
        request |= {"merge": merge_mode, "requireUnchanged": required_paths, "requireHead": require_head}
        response = yield from _send_upload("CommitFiles", {"commitFiles": request}, *parts, targets=targets)
    return operations._decode_commit(response)


def put(
    workspace: str,
    path: StrPath,
    content: bytes | BinaryIO | None = None,
    *,
    base_generation: int,
    delete: bool = False,
    merge: operations.MergeMode | None = None,
    require_unchanged: Iterable[StrPath] = (),
    require_head: bool = False,
    accept_pipe: bool = False,
    message: str = "",
    author: str = "",
    request_id: str = "",
    workspace_id: str = "",
    generation_id: str = "",
) -> Operation[CommitResult]:
    """Like commit_files, for one change: write content to the file at path, or delete that file."""
    if delete != (content is None):
        raise InvalidArgumentError("expected either delete=True, or content as bytes or a binary file")
    return (
        yield from commit_files(
            workspace,
            [Deletion(path) if content is None else Write(path, content)],
            base_generation=base_generation,
            generation_id=generation_id,
            workspace_id=workspace_id,
            merge=merge,
            require_unchanged=require_unchanged,
            require_head=require_head,
            accept_pipe=accept_pipe,
            message=message,
            author=author,
            request_id=request_id,
        )
    )


def create_from_tar(
    workspace: str, archive: BinaryIO, *, profile: str = "", request_id: str = ""
) -> Operation[CreateResult]:
    """Create a workspace from a tar archive, plain or compressed with gzip or zstd."""
    request = {"create": {"workspace": workspace, "profile": profile, "requestKey": request_id}}
    response = yield from _send_upload("CreateFromTar", request, archive)
    return operations._decode_created(operations._check_profile(response, profile))
