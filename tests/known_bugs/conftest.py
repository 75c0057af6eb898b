from tests.cluster.conftest import create_job  # noqa: F401 (a fixture)
