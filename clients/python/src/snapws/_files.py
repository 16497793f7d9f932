"""The operations that read and write files without a mount."""

import base64
import contextlib
import io
from dataclasses import dataclass, field
from datetime import datetime
from typing import BinaryIO, Literal

from . import _operations as operations
from ._protocol import Call, Message, Operation, StrPath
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
    workspace: str, path: StrPath = "", *, generation: int = 0, recursive: bool = False
) -> Operation[Listing]:
    """List a directory of a generation (0 for the newest) in path order, or the one entry of a file or link."""
    pages: list[Message] = []
    request = {"workspace": workspace, "path": operations._encode_path(path), "generation": generation}
    yield Call("ListFiles", request | {"recursive": recursive}, receive=pages.append)
    entries = [_decode_file(item) for page in pages for item in page.get("entries", [])]
    return Listing(operations._get_generation(pages[0]), entries, *operations._get_ids(pages[0]))


def read_file(
    workspace: str, path: StrPath, output: BinaryIO, *, generation: int = 0, offset: int = 0, length: int | None = None
) -> Operation[ReadResult]:
    """Write a file of a generation (0 for the newest), or a range of it, to output. No symbolic link is followed."""
    result = ReadResult(0, 0, 0)

    def receive(message: Message) -> None:
        nonlocal result
        size = result.size + _copy_data(message, output)
        file_size = int(message.get("fileSize", 0))
        result = ReadResult(operations._get_generation(message), size, file_size, *operations._get_ids(message))

    request = {"workspace": workspace, "path": operations._encode_path(path), "generation": generation}
    yield Call("ReadFile", request | {"offset": offset, "length": length}, receive=receive)
    return result


def read_patch(workspace: str, from_generation: int, to_generation: int, output: BinaryIO) -> Operation[None]:
    """Write the difference of two generations to output, in Git's unified format."""
    request = {"workspace": workspace, "fromGeneration": from_generation, "toGeneration": to_generation}
    yield Call("ReadPatch", request, receive=lambda message: _copy_data(message, output))


def _send_upload(method: str, request: Message, upload: BinaryIO) -> Operation[Message]:
    """After a failure, rewind an upload that can seek, so that a repeat sends the same bytes."""
    with contextlib.ExitStack() as on_failure:
        with contextlib.suppress(AttributeError, OSError, ValueError):
            if upload.seekable():
                on_failure.callback(_rewind_upload, upload, upload.tell())
        response: Message = yield Call(method, request, is_mutation=True, upload=upload)
        on_failure.pop_all()
    return response


def _rewind_upload(upload: BinaryIO, offset: int) -> None:
    with contextlib.suppress(OSError, ValueError):  # It may have been closed, which must not hide the call's error.
        upload.seek(offset)


def put(
    workspace: str,
    path: StrPath,
    content: bytes | BinaryIO | None = None,
    *,
    base_generation: int,
    delete: bool = False,
    message: str = "",
    author: str = "",
    request_id: str = "",
    workspace_id: str = "",
    generation_id: str = "",
) -> Operation[CommitResult]:
    """Commit content as the file at path, or delete the file, unless a generation after base_generation changed it.

    Missing directories are created. Only a repeat with the same request_id resolves OutcomeUnknownError.
    With the workspace_id of the result that gave base_generation, another workspace of that name raises NotFoundError.
    With its generation_id, another generation of that number, as after a restore, raises BaseExpiredError.
    """
    if delete != (content is None) or isinstance(content, str | io.TextIOBase):
        raise InvalidArgumentError("expected either delete=True, or content as bytes or a binary file")
    if type(base_generation) is not int or not 0 <= base_generation < 2**64:
        raise InvalidArgumentError(f"base_generation is {base_generation!r}, expected a generation number")
    request = {
        "workspace": workspace,
        "path": operations._encode_path(path),
        "baseGeneration": base_generation,
        "delete": delete,
        "message": message,
        "author": author,
        "requestKey": request_id,
    } | operations._encode_ids(workspace_id, generation_id)
    upload = io.BytesIO(content or b"") if content is None or isinstance(content, bytes | bytearray) else content
    return operations._decode_commit((yield from _send_upload("Put", {"put": request}, upload)))


def create_from_tar(workspace: str, archive: BinaryIO, *, request_id: str = "") -> Operation[CreateResult]:
    """Create a workspace from a tar archive, plain or compressed with gzip or zstd."""
    request = {"create": {"workspace": workspace, "requestKey": request_id}}
    return operations._decode_created((yield from _send_upload("CreateFromTar", request, archive)))
