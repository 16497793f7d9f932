import math

from snapws import _protocol


def test_rerun_waits_without_a_deadline_and_commits_from_inside(client, workspace, monkeypatch):
    generations, deadlines = [], []

    class RecordingExchange(_protocol._Exchange):
        def __init__(self, settings, call, deadline):
            super().__init__(settings, call, deadline)
            if call.is_reservation:
                deadlines.append(deadline)

    def work(mount):
        generations.append(mount.generation)
        (mount.path / "hot").write_text("own")
        if len(generations) == 1:
            client.run(workspace, lambda other: (other.path / "hot").write_text("other"))
        else:
            assert client.with_timeout(120).commit(mount.path).changed

    monkeypatch.setattr(_protocol, "_Exchange", RecordingExchange)
    assert client.with_timeout(120).run(workspace, work, retries=1).executions == 2
    assert deadlines == [math.inf]
