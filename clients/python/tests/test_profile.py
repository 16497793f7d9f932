import io
import tarfile

import pytest

import snapws


def test_profile_adds_rules_that_arguments_replace(client: snapws.Client, workspace: str) -> None:
    assert client.get_rules(workspace).git_checkout == "shared"
    rules = client.update_configuration(workspace, profile="agent", git_shared=["notes/"])
    assert (rules.git_checkout, rules.git_shared) == ("private", ["notes/"])
    assert "node_modules/" in rules.regenerable_if_ignored
    assert client.set_rules(workspace, rules) == rules
    rules = client.update_configuration(workspace, git_checkout="shared", regenerable_if_ignored=[])
    assert (rules.git_checkout, rules.regenerable_if_ignored) == ("shared", [])


def test_create_takes_a_profile(client: snapws.Client, workspace: str) -> None:
    with pytest.raises(snapws.InvalidArgumentError, match="expected agent"):
        client.create(f"{workspace}-empty", profile="unknown")
    client.create(f"{workspace}-empty", profile="agent")
    archive = io.BytesIO()
    tarfile.open(fileobj=archive, mode="w").close()
    client.create_from_tar(f"{workspace}-tar", io.BytesIO(archive.getvalue()), profile="agent")
    for name in ("empty", "tar"):
        assert client.get_rules(f"{workspace}-{name}").git_shared == ["/memory/"]
