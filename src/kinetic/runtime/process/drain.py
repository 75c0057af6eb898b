"""`backprop` is exact from any saved steps, so an exit needs no drain. This module goes with its two calls."""


async def drain_pipeline(*_: object) -> None:
    return
