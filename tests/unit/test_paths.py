"""Every path argument and setting but a checkpoint's refuses a URL before anything is written."""

import inspect
from importlib.metadata import version
from pathlib import Path

import pytest
from typer.testing import CliRunner

from kinetic import api, cli
from kinetic.data.prepare import prepare_shards
from kinetic.errors import ConfigError
from kinetic.paths import parse_location, reject_url

URL = "s3://bucket/key"
COMMANDS = [command.callback for command in cli.app.registered_commands]
FUNCTIONS = [*filter(inspect.isfunction, (getattr(api, name) for name in api.__all__)), prepare_shards]


@pytest.fixture(autouse=True)
def require_no_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    yield
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    "arguments", ["train --run-dir", "monitor job.toml --output", "status --watch", "credentials", "prepare a.csv -o"]
)
def test_command_line_refuses_a_url(arguments):
    with pytest.raises(ConfigError, match="is a URL with the scheme s3://"):
        CliRunner().invoke(cli.app, [*arguments.split(), URL], catch_exceptions=False)


@pytest.mark.parametrize("url", [URL, Path(URL)])
@pytest.mark.parametrize(
    ("function", "name"),
    [
        (function, name)
        for function in [*FUNCTIONS, *COMMANDS]
        for name, parameter in inspect.signature(function).parameters.items()
        if "pathlib.Path" in str(parameter.annotation)
    ],
)
def test_function_refuses_a_url(function, name, url):
    parameters = inspect.signature(function).parameters
    arguments = {key: "local" for key, parameter in parameters.items() if parameter.default is parameter.empty}
    with pytest.raises(ConfigError, match="is a URL"):
        function(**arguments | {name: url})


@pytest.mark.parametrize("name", ["data.path", "model.initial_weights", "cluster.credentials", "cluster.store_ca_file"])
def test_setting_refuses_a_url(name, tmp_path_factory):
    (job_file := tmp_path_factory.mktemp("job") / "job.toml").write_text(f'{name} = "{URL}"')
    for arguments in ((job_file,), (None, [f"{name}={URL}"])):
        with pytest.raises(ConfigError, match=f"^{name} is a URL"):
            api.load_config(*arguments)


@pytest.mark.parametrize(
    "url", ["gs://a", "HTTPS://a/b", "file:///a", "hf://datasets/a", "simplecache::s3://a", "s3://"]
)
def test_any_scheme_is_refused(url):
    for path in (url, Path(url)):
        with pytest.raises(ConfigError, match="is a URL"):
            reject_url("path", path)


@pytest.mark.parametrize(
    ("url", "message"),
    [
        (Path(URL), "is a URL with the scheme s3://"),
        ("file:///a", "is a URL with the scheme file://"),
        ("simplecache::s3://a", "is a URL"),
        ("s3://key:secret@bucket/a", "a password or a query"),
        ("s3://bucket/a?signature=secret", "a password or a query"),
        ("s4://bucket/a", "the scheme s4://, which fsspec cannot open"),
    ],
)
def test_unusable_checkpoint_url_is_refused(url, message):
    for function in (api.evaluate_checkpoint, lambda url: api.export_checkpoint("run", url)):
        with pytest.raises(ConfigError, match=message) as error:
            function(url)
        assert "secret" not in str(error.value)


@pytest.mark.parametrize("path", ["runs/2027-01-09T20:00:00/a", "lr:0.1/a", "12:30/a", "/mnt/s3:/a", "runs/s3://a"])
def test_local_path_may_have_a_colon(path):
    assert api.load_config(None, [f"data.path={path}"]).data.path == str(Path(path).absolute())
    assert parse_location("path", path) == Path(path)


def test_version_is_printed():
    result = CliRunner().invoke(cli.app, ["--version"])
    assert (result.exit_code, result.output) == (0, f"kinetic {version('kinetic-trainer')}\n")
