import shutil
import stat
import subprocess
import sys

import pytest
from cryptography import x509

from kinetic.errors import ConfigError
from kinetic.network.credentials import create_credentials, load_tls_contexts


@pytest.fixture
def directory(tmp_path):
    create_credentials(tmp_path / "job")
    return tmp_path / "job"


def test_only_the_member_key_is_stored_and_it_is_private(directory):
    assert [path.name for path in directory.iterdir() if b"PRIVATE KEY" in path.read_bytes()] == ["key.pem"]
    assert stat.S_IMODE((directory / "key.pem").stat().st_mode) == 0o600


def test_certificates_tolerate_any_clock_skew(directory):
    for name in ("ca.pem", "certificate.pem"):
        certificate = x509.load_pem_x509_certificate((directory / name).read_bytes())
        assert (certificate.not_valid_before_utc.year, certificate.not_valid_after_utc.year) == (1970, 9999)


def test_contexts_trust_only_the_job_authority(directory):
    assert [len(context.get_ca_certs()) for context in load_tls_contexts(directory)] == [1, 1]


def test_loading_does_not_import_cryptography(directory):
    program = (
        "import pathlib, sys; from kinetic.network.credentials import load_tls_contexts;"
        "load_tls_contexts(pathlib.Path(sys.argv[1])); print('cryptography' in sys.modules)"
    )
    assert subprocess.check_output([sys.executable, "-c", program, directory], text=True) == "False\n"


def test_existing_files_are_never_overwritten(tmp_path):
    (tmp_path / "key.pem").write_text("existing")
    with pytest.raises(ConfigError, match=r"key\.pem already exists"):
        create_credentials(tmp_path)
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {"key.pem": "existing"}


@pytest.mark.parametrize("name", ["ca.pem", "certificate.pem", "key.pem"])
@pytest.mark.parametrize("damage", ["missing", "truncated", "from_another_job"])
def test_damaged_file_is_refused_by_name(directory, tmp_path, name, damage):
    if damage == "missing":
        (directory / name).unlink()
    elif damage == "truncated":
        (directory / name).write_bytes((directory / name).read_bytes()[:100])
    else:
        create_credentials(tmp_path / "other")
        shutil.copy(tmp_path / "other" / name, directory / name)
    with pytest.raises(ConfigError, match=name):
        load_tls_contexts(directory)


def test_directory_may_be_a_string(tmp_path):
    create_credentials(str(tmp_path / "text"))
    create_credentials(tmp_path / "path")
    names, expected_names = ({path.name for path in (tmp_path / name).iterdir()} for name in ("text", "path"))
    assert names == expected_names != set()
