"""Give one task to several agents, review each one's patch, and merge only the best.

Usage: python best_of_n.py WORKSPACE COUNT AGENT REVIEWER

AGENT is a shell command that works in its own mount, with its number in $CANDIDATE. It runs without isolation.
REVIEWER is a shell command that reads a patch, and prints a score or exits with an error to reject it.
"""

import contextlib
import io
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import snapws


def propose(client: snapws.Client, workspace: str, agent: str, candidate: int) -> str | None:
    """Return the ID of the agent's proposal, or None if the agent has failed."""

    def work(mount: snapws.MountInfo) -> None:
        subprocess.run(agent, shell=True, cwd=mount.path, env=os.environ | {"CANDIDATE": str(candidate)}, check=True)

    try:
        return client.run(workspace, work, propose=True, discard_on_failure=True).checkpoint
    except subprocess.CalledProcessError as error:
        print(f"candidate {candidate} exited with code {error.returncode}")
        return None


def review(client: snapws.Client, workspace: str, reviewer: str, proposal: str) -> float | None:
    """Return the score of a proposal, or None if it is rejected. This needs no mount."""
    patch = io.BytesIO()
    client.read_checkpoint_patch(workspace, proposal, patch)
    if not patch.getvalue():
        return None
    result = subprocess.run(reviewer, shell=True, input=patch.getvalue(), stdout=subprocess.PIPE, check=False)
    return float(result.stdout) if result.returncode == 0 else None


def merge_best(client: snapws.Client, workspace: str, scores: dict[str, float]) -> bool:
    """Merge the best proposal that other commits have not made conflict or stale."""
    for proposal in sorted(scores, key=scores.__getitem__, reverse=True):
        message = f"Best of {len(scores)}, with score {scores[proposal]:g}"
        try:
            result = client.merge(workspace, checkpoint=proposal, message=message, request_id=f"merge-{proposal}")
        except snapws.ConflictError as error:
            print(f"proposal {proposal} conflicts in {[conflict.path for conflict in error.conflicts]}")
        else:
            print(f"proposal {proposal} is generation {result.generation}")
            return True
    return False


def main(workspace: str, count: int, agent: str, reviewer: str) -> None:
    with snapws.Client(timeout=60) as client, ThreadPoolExecutor(count) as pool:
        proposals = list(filter(None, pool.map(lambda index: propose(client, workspace, agent, index), range(count))))
        reviews = zip(
            proposals, pool.map(lambda each: review(client, workspace, reviewer, each), proposals), strict=True
        )
        # An exception retains the proposals. After OutcomeUnknownError, repeat that merge with its request_id.
        is_merged = merge_best(client, workspace, {proposal: score for proposal, score in reviews if score is not None})
        for proposal in proposals:
            with contextlib.suppress(snapws.NotFoundError):  # Its merge has deleted the best one.
                client.delete_checkpoint(proposal)
    if not is_merged:
        sys.exit(f"none of {len(proposals)} proposals was accepted")


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    main(sys.argv[1], int(sys.argv[2]), sys.argv[3], sys.argv[4])
