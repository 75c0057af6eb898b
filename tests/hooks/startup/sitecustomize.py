"""Python imports this module at start-up if its directory is on PYTHONPATH. Forked workers inherit its hooks."""

import sys

if "kinetic.worker.supervisor" in sys.orig_argv:
    from tests.hooks import install_hooks

    install_hooks()
