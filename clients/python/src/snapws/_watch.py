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


def build_call(workspace: str, after: int | None, path: StrPath, workspace_id: str) -> Call:
    request = {"workspace": workspace, "afterGeneration": after, "path": operations._encode_path(path)}
    return Call("Watch", request | operations._encode_workspace_id(workspace_id))


def decode_event(message: Message) -> WatchEvent:
    info = operations._decode_generation(message["info"])
    changes, workspace_id = operations._get_changes(message), operations._get_workspace_id(message)
    return WatchEvent(info.generation, info.author, info.message, info.time, changes, workspace_id)
