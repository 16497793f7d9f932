"""A new wrapper hides that a failed upload has consumed its source, so its remainder is recognized by its bytes."""

from collections.abc import Hashable
from dataclasses import dataclass

from .errors import InvalidArgumentError, UnavailableError

_MAX_FAILED_UPLOAD_COUNT = 1024
_MAX_RECORDED_BYTES = 4096


@dataclass
class ReadRecord:
    """What an upload has read from a file that cannot seek."""

    path: str
    previous: "ReadRecord | None"
    """That of the last failed upload of the same path."""
    prefix: bytes = b""
    size: int = 0
    has_ended: bool = False

    def add_data(self, data: bytes) -> None:
        """Record a read. At EOF, raise if the content may be the remainder of the previous one."""
        self.prefix += data[: _MAX_RECORDED_BYTES - len(self.prefix)]
        self.size += len(data)
        self.has_ended = not data
        if data or not (previous := self.previous):
            return
        if self.size == 0:
            raise InvalidArgumentError(
                f"the content of {self.path!r} is empty, and a failed call has read {previous.size} bytes for that "
                "path from a file that cannot seek; nothing was changed: repeat this call with a new file of the "
                'whole content, or with b"" for an empty file'
            )
        if not previous.has_ended and (self.size < previous.size or not self.prefix.startswith(previous.prefix)):
            raise UnavailableError(
                f"the content of {self.path!r} does not start with the {previous.size} bytes that an interrupted call "
                "has read for that path, so it may be the remainder; nothing was changed: repeat this call with a "
                "new file of the whole content"
            )


_failed_uploads: dict[Hashable, ReadRecord] = {}


def start_record(target: Hashable, path: str) -> ReadRecord:
    return ReadRecord(path, _failed_uploads.get(target))


def record_success(target: Hashable) -> None:
    _failed_uploads.pop(target, None)


def record_failure(target: Hashable, record: ReadRecord) -> None:
    if record.size > 0:
        record.previous = None
        _failed_uploads[target] = record
    for oldest in list(_failed_uploads)[:-_MAX_FAILED_UPLOAD_COUNT]:
        _failed_uploads.pop(oldest, None)
