"""Reviewing and merging uncommitted work without a mount."""

from collections.abc import Iterable
from typing import BinaryIO

from . import _files
from . import _operations as operations
from ._protocol import Call, Operation, StrPath
from .errors import InvalidArgumentError
from .results import Change, CommitResult


def diff_checkpoint(workspace: str, checkpoint: str) -> Operation[list[Change]]:
    """List the uncommitted changes of a checkpoint, without its excluded paths."""
    return operations._get_changes((yield Call("Diff", {"workspace": workspace, "checkpoint": checkpoint})))


def read_checkpoint_patch(workspace: str, checkpoint: str, output: BinaryIO) -> Operation[None]:
    """Write diff_checkpoint to output, in Git's unified format."""
    request = {"workspace": workspace, "checkpoint": checkpoint}
    yield Call("ReadPatch", request, receive=lambda message: _files._copy_data(message, output))


def merge(
    workspace: str,
    *,
    checkpoint: str = "",
    fork: str = "",
    dry_run: bool = False,
    message: str = "",
    author: str = "",
    merge: operations.MergeMode | None = None,
    paths: Iterable[StrPath] | None = None,
    require_unchanged: Iterable[StrPath] = (),
    require_head: bool = False,
    save: Iterable[StrPath] = (),
    omit: Iterable[StrPath] = (),
    accept_torn_files: bool = False,
    accept_superseded: bool = False,
    accept_stale_reads: bool = False,
    request_id: str = "",
    replayed_changes: operations.ReplayedChanges = "refuse",
) -> Operation[CommitResult]:
    """Commit the changes of a checkpoint as a mount with them would, and then delete it if it is a proposal.

    fork, in place of checkpoint, names a fork of the workspace, whose changes since its last merge are committed.
    dry_run gives the result or the exception, and commits nothing. The other arguments are those of commit.
    Only a repeat with the same request_id resolves OutcomeUnknownError.
    """
    selected_paths = operations._encode_paths(paths or ())
    if paths is not None and not selected_paths:
        raise InvalidArgumentError("paths is empty; pass None to merge every change")
    options = {
        "message": message,
        "author": author,
        "merge": operations._encode_merge(merge),
        "paths": selected_paths,
        "requireUnchanged": operations._encode_paths(require_unchanged),
        "requireHead": require_head,
        "savedPaths": operations._encode_paths(save),
        "omittedPaths": operations._encode_paths(omit),
        "acceptTornFiles": accept_torn_files,
        "acceptSuperseded": accept_superseded,
        "acceptStaleReads": accept_stale_reads,
        "requestKey": request_id,
        "replayedChanges": f"REPLAYED_CHANGES_{replayed_changes.upper()}",
    }
    request = {"workspace": workspace, "checkpoint": checkpoint, "fork": fork, "options": options, "dryRun": dry_run}
    return operations._decode_commit((yield Call("Merge", request, is_mutation=not dry_run)))
