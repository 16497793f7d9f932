import asyncio

import pytest
from generations import get_generation_id

import snapws


def test_watch_yields_each_generation(client: snapws.Client, workspace: str) -> None:
    events = client.watch(workspace, after=0)
    assert next(events).generation == 1
    for generation, name in enumerate(["a", "b\udcff"], 2):
        client.run(workspace, lambda mount, name=name: (mount.path / name).touch(), commit={"message": "touch"})
        event = next(events)
        assert (event.generation, event.message, event.changes) == (generation, "touch", [snapws.Change(name, "added")])
    client.delete(workspace)
    with pytest.raises(snapws.NotFoundError):
        next(events)


def test_async_watch_filters_paths(client: snapws.Client, socket: str, workspace: str) -> None:
    for name in ["a", "b"]:
        client.run(workspace, lambda mount, name=name: (mount.path / name).touch())

    async def get_first_generation() -> int:
        return (
            await anext(
                snapws.AsyncClient(socket).watch(
                    workspace, after=1, generation_id=get_generation_id(client, workspace, 1), path="b"
                )
            )
        ).generation

    assert asyncio.run(get_first_generation()) == 3
    with pytest.raises(snapws.UnavailableError):
        next(client.with_timeout(0.2).watch(workspace))
