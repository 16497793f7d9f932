from typing import Any

import snapws


def get_generation_id(client: snapws.Client, workspace: str, generation: int) -> str:
    return next(entry.generation_id for entry in client.read_log(workspace) if entry.generation == generation)


def get_base(client: snapws.Client, workspace: str, generation: int) -> dict[str, Any]:
    """Return the arguments of put that name generation."""
    return {"base_generation": generation, "generation_id": get_generation_id(client, workspace, generation)}
