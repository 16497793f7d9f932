"""The watch operation, which both clients expose as an iterator."""

from dataclasses import dataclass
from datetime import datetime

from . import _operations as operations
from ._protocol import Call, Message, StrPath
from .results import Change


@dataclass(frozen=True)
class WatchEvent:
    """A generation and its difference from the one before it."""

    generation: int
    author: str
    message: str
    time: datetime
    changes: list[Change]


def build_call(workspace: str, after: int | None, path: StrPath) -> Call:
    request = {"workspace": workspace, "afterGeneration": after, "path": operations._encode_path(path)}
    return Call("Watch", request)


def decode_event(message: Message) -> WatchEvent:
    info = operations._decode_generation(message["info"])
    return WatchEvent(info.generation, info.author, info.message, info.time, operations._get_changes(message))
