"""Python imports this module at start-up if its directory is on PYTHONPATH. It makes the forked workers trace."""

import sys

if "kinetic.runtime.process.supervisor" in sys.orig_argv:
    from tests.replay.tracer import install_tracer

    install_tracer()
