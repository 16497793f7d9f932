import io
import time
from collections.abc import Callable

import pytest

import snapws


def wait_until_erased(repeat_purge: Callable[[], snapws.PurgeResult]) -> None:
    deadline = time.monotonic() + 120
    while (result := repeat_purge()) != snapws.PurgeResult(0, []):
        assert time.monotonic() < deadline, result
        time.sleep(0.1)


def test_usage_and_max_bytes(client: snapws.Client, workspace: str) -> None:
    client.set_max_bytes(workspace, 10)
    assert client.set_rules(workspace, snapws.PathRules(exclude=["*.tmp"])).max_bytes == 10
    with client.mount(workspace) as mount:
        (mount.path / "file").write_bytes(b"x" * 11)
        with pytest.raises(snapws.LimitExceededError):
            mount.commit()
        client.set_max_bytes(workspace, 0)
        mount.commit()
    [usage] = client.list_usage(workspace)
    assert (usage.workspace, usage.entry_count, usage.logical_bytes) == (workspace, 1, 11)
    assert usage.stored_bytes > 0
    assert usage in client.list_usage()


def test_purge(client: snapws.Client, workspace: str) -> None:
    with client.mount(workspace) as mount:
        (mount.path / "file").write_bytes(b"content")
        mount.commit()
        with pytest.raises(snapws.BusyError):
            client.purge(workspace, before=2)
    client.fork(workspace, workspace + "-fork")
    head = client.restore(workspace, 1)
    result = client.purge(workspace, before=head)
    assert (result.purged_generations, result.remaining[0]) == (2, snapws.ContentHolder("fork", workspace + "-fork"))
    with pytest.raises(snapws.NotFoundError):
        client.export(workspace, io.BytesIO(), generation=1)
    assert client.delete_and_purge(workspace + "-fork").purged_generations == 1
    wait_until_erased(lambda: client.purge(workspace, before=head))
