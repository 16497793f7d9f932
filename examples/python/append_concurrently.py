"""Append to one file from concurrent runs, with asyncio. Every line is kept.

Usage: python append_concurrently.py WORKSPACE
"""

import asyncio
import contextlib
import sys

import snapws

RUN_COUNT = 10


async def append_line(client: snapws.AsyncClient, workspace: str, run: int) -> None:
    async with client.mount(workspace) as mount:
        with (mount.path / "log.txt").open("a") as log:
            log.write(f"run {run}\n")
        result = await mount.commit(f"Run {run}", merge="union")
    print(f"run {run} committed generation {result.generation}")


async def main(workspace: str) -> None:
    async with snapws.AsyncClient(timeout=60) as client:
        with contextlib.suppress(snapws.AlreadyExistsError):
            await client.create(workspace)
        async with client.mount(workspace) as mount:
            (mount.path / "log.txt").touch()
            await mount.commit("Create the log")
        await asyncio.gather(*(append_line(client, workspace, run) for run in range(RUN_COUNT)))


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
