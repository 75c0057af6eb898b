"""The tests of open bugs expect only `PromiseError`, so that a failure of their setup is still reported."""


class PromiseError(Exception):
    """The system did not behave as it promises."""


def check_promise(is_satisfied, message):
    if not is_satisfied:
        raise PromiseError(message)
