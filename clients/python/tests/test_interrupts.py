"""SIGINT and the blocking client."""

import contextlib
import functools
import gc
import sys
from collections.abc import Callable
from pathlib import Path
from types import FrameType

import pytest

import snapws
from snapws._scope import Scope


def test_interrupt_after_the_unmount_reports_the_commit(
    client: snapws.Client, workspace: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stop_renewals = Scope.stop_renewals

    def stop_renewals_and_interrupt(scope: Scope) -> None:
        stop_renewals(scope)
        raise KeyboardInterrupt

    base_generation = client.run(workspace, lambda _: None, scratch_directory=tmp_path).generation
    monkeypatch.setattr(Scope, "stop_renewals", stop_renewals_and_interrupt)
    with pytest.raises(KeyboardInterrupt) as interrupt:
        client.run(workspace, lambda mount: (mount.path / "new").write_text("1"), scratch_directory=tmp_path)
    assert vars(interrupt.value).get("committed_generation") == base_generation + 1


def interrupt_at_next_entry(call: Callable[[], object], visited: set[object]) -> KeyboardInterrupt | None:
    """Raise as a signal handler would, at the first entry of a function of the client that is not in visited."""
    method = ""

    def trace_entry(frame: FrameType, _event: str, _argument: object) -> None:
        nonlocal method
        if not frame.f_globals.get("__name__", "").startswith("snapws."):
            return
        if frame.f_code.co_name == "_read_response":
            method = frame.f_locals["self"]._call.method
        # No exception handler can cover the first instruction of these two.
        is_uncovered = frame.f_code in (snapws.Mount.__enter__.__code__, snapws.Mount.__exit__.__code__)
        if method and not is_uncovered and (entry := (method, frame.f_code, frame.f_lineno)) not in visited:
            visited.add(entry)
            raise KeyboardInterrupt

    previous_trace = sys.gettrace()
    # The trace function must not run in the finalizer of an abandoned generator, whose exception Python ignores.
    gc.disable()
    sys.settrace(trace_entry)
    try:
        call()
    except KeyboardInterrupt as interrupt:
        return interrupt
    finally:
        sys.settrace(previous_trace)
        gc.enable()
    return None


@pytest.mark.parametrize("is_run", [False, True])
def test_interrupt_names_or_removes_the_mount(
    client: snapws.Client, workspace: str, tmp_path: Path, is_run: bool
) -> None:
    def use_mount(name: str) -> None:
        if is_run:
            client.run(workspace, lambda mount: (mount.path / name).touch(), scratch_directory=tmp_path)
        else:
            with client.mount(workspace, tmp_path / name):
                pass

    visited: set[object] = set()
    generation = 1
    interrupts = []
    while interrupt := interrupt_at_next_entry(functools.partial(use_mount, str(len(visited))), visited):
        interrupts.append(interrupt)
        kept_paths = [mount.path for mount in client.list_mounts()]
        assert kept_paths in ([], [vars(interrupt).get("kept_path")]), interrupt
        for path in kept_paths:
            with contextlib.suppress(snapws.NotFoundError):  # Its removal can outlast the clean-up.
                client.unmount(path, discard=True)
        previous_generation, generation = generation, client.read_log(workspace, limit=1)[0].generation
        if not vars(interrupt).get("kept_path"):
            expected_generation = generation if generation != previous_generation else None
            assert vars(interrupt).get("committed_generation") == expected_generation
    assert len(visited) > 50


class UnnamedMountError(Exception):
    """A mount remains, and the exception has no kept_path."""


@pytest.mark.xfail(strict=True, raises=UnnamedMountError, reason="journal/bugs/interrupt-at-enter-leaves-a-mount.md")
def test_interrupt_at_enter_leaves_an_unnamed_mount(client: snapws.Client, workspace: str, tmp_path: Path) -> None:
    def trace_entry(frame: FrameType, _event: str, _argument: object) -> None:
        if frame.f_code is snapws.Mount.__enter__.__code__:
            raise KeyboardInterrupt

    previous_trace = sys.gettrace()
    sys.settrace(trace_entry)
    try:
        with pytest.raises(KeyboardInterrupt) as interrupt, client.mount(workspace, tmp_path / "mount"):
            pass
    finally:
        sys.settrace(previous_trace)
    kept_paths = [mount.path for mount in client.list_mounts()]
    if kept_paths not in ([], [vars(interrupt.value).get("kept_path")]):
        raise UnnamedMountError(kept_paths)
