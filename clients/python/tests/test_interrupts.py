"""SIGINT and the blocking client."""

from pathlib import Path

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
