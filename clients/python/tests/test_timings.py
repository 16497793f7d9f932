import snapws


def test_run_reports_its_phases_and_conflicts(client: snapws.Client, workspace: str) -> None:
    def write_file(mount: snapws.MountInfo) -> None:
        (mount.path / "file").write_text("mine")
        if mount.generation == 1:
            with client.mount(workspace, labels={"run": "other"}) as other:
                (other.path / "file").write_text("other")
                assert other.info.timings["mount"] > 0
                assert other.commit(author="alice").timings["storage"] > 0

    result = client.run(workspace, write_file, retries=1, mount={"labels": {"run": "mine"}})
    assert result.conflicts == [snapws.Conflict("file", 2, "alice", {"run": "other"})]
    assert set(result.timings) == {"mount", "command", "commit", "reservation", "unmount"}
    assert [generation.labels for generation in client.read_log(workspace)] == [{"run": "mine"}, {"run": "other"}, {}]
