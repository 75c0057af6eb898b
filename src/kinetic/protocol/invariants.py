"""Reports broken invariants of the protocol's own state. `Node.check_invariants` checks all of them."""


class InvariantError(RuntimeError):
    """The state is inconsistent, which is a bug in the protocol and never a peer's mistake."""


def require_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise InvariantError(f"{name}: found {actual}, expected {expected}")


def require_empty(name: str, values: object) -> None:
    if values:
        raise InvariantError(f"{name}: found {values}, expected none")
