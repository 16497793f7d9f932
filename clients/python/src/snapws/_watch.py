"""The watch operation, which both clients expose as an iterator."""

from dataclasses import dataclass, field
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
    workspace_id: str = field(default="", compare=False)
    generation_id: str = field(default="", compare=False)


def build_call(workspace: str, after: int | None, path: StrPath, workspace_id: str, generation_id: str) -> Call:
    request = {"workspace": workspace, "afterGeneration": after, "path": operations._encode_path(path)}
    return Call("Watch", request | operations._encode_ids(after, workspace_id, generation_id))


def decode_event(message: Message) -> WatchEvent:
    info = operations._decode_generation(message["info"])
    changes, ids = operations._get_changes(message), operations._get_ids(message)
    return WatchEvent(info.generation, info.author, info.message, info.time, changes, *ids)
