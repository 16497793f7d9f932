import asyncio

import pytest

import snapws


def test_labels_filter_a_listing(client: snapws.Client, socket: str, workspace: str) -> None:
    prefix = f"{workspace}/"
    for name in "abc":
        client.create(prefix + name)
        client.update_labels(prefix + name, {"name": name, "plan": "pro"})
    assert client.update_labels(f"{prefix}b", {"plan": ""}).labels == {"name": "b"}
    first, last = client.iterate_workspaces(prefix=prefix, labels={"plan": "pro"})
    assert (first.name, last.labels) == (f"{prefix}a", {"name": "c", "plan": "pro"})
    assert first.created_time is not None
    assert first.created_time == first.commit_time
    assert [item.name for item in client.list_workspaces(prefix=prefix, after=first.name, limit=1)] == [f"{prefix}b"]

    async def count_workspaces() -> int:
        return len([item async for item in snapws.AsyncClient(socket).iterate_workspaces(prefix=prefix)])

    assert asyncio.run(count_workspaces()) == 3


def test_quota_refuses_a_workspace(client: snapws.Client, workspace: str) -> None:
    prefix = f"{workspace}/"
    client.create(f"{prefix}a")
    client.set_quota(prefix, stored_bytes=1000)
    used_bytes = client.list_usage(f"{prefix}a")[0].metadata_bytes
    assert client.set_quota(prefix, workspaces=1) == snapws.Quota(prefix, 1000, 1, used_bytes, 1)
    assert client.list_quotas(prefix=prefix) == [snapws.Quota(prefix, 1000, 1, used_bytes, 1)]
    with pytest.raises(snapws.LimitExceededError, match="quota of 1 workspaces"):
        client.create(f"{prefix}b")


def test_namespaces(client: snapws.Client, workspace: str) -> None:
    namespace = client.create_namespace(f"{workspace}-tenant", cell=0)
    assert namespace == snapws.Namespace(f"{workspace}-tenant", 0)
    assert namespace in client.list_namespaces()
    assert [cell.cell for cell in client.get_cluster_status().cells] == [0]
    with pytest.raises(snapws.InvalidArgumentError, match="cells 0 to 0"):
        client.create_namespace(f"{workspace}-other", cell=1)
