"""Namespaces, and the cells that store them."""

from dataclasses import dataclass

from ._protocol import Call, Message, Operation


@dataclass(frozen=True)
class Namespace:
    """The part of a workspace's name before the first slash, with the cell that stores its workspaces."""

    name: str
    cell: int


def _decode_namespace(message: Message) -> Namespace:
    return Namespace(message["name"], message.get("cell", 0))


def create_namespace(name: str, *, cell: int | None = None) -> Operation[Namespace]:
    """Assign a namespace to a cell for good: by default, to the one that has the fewest.

    It raises AlreadyExistsError if the namespace has another cell. Repeating it is harmless.
    """
    return _decode_namespace((yield Call("CreateNamespace", {"name": name, "cell": cell}, is_mutation=True)))


def list_namespaces() -> Operation[list[Namespace]]:
    """List the namespaces that have a cell, sorted by name."""
    namespaces: list[Namespace] = []
    while True:
        response = yield Call("ListNamespaces", {"after": namespaces[-1].name if namespaces else ""})
        namespaces += map(_decode_namespace, response.get("namespaces", []))
        if not response.get("more"):
            return namespaces
