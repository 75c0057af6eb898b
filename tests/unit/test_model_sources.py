"""Which modules belong to a model's source."""

import hashlib
import importlib
import sys
from importlib.machinery import PathFinder
from types import SimpleNamespace

import pytest

from kinetic.job.model_sources import compute_source_digests, list_changed_modules
from kinetic.job.user_modules import activate_import_paths

MODULES = {
    "__init__": "from speech import blocks, layers, paths\nfrom speech.network import build_model",
    "network": "def build_model(): ...",
    "layers": "from torch.nn import Sequential\nclass Block(Sequential): ...",
    "blocks": "import torch\ndef create_block(): return torch.nn.ReLU()",
    "paths": "import torch\nDATA_PATH = 'corpus'",
}


@pytest.fixture(autouse=True)
def restore_imports(monkeypatch):
    monkeypatch.setattr(sys, "path", sys.path.copy())
    yield
    for name in [name for name in sys.modules if name.partition(".")[0] == "speech"]:
        del sys.modules[name]


def test_model_source_has_the_factory_and_every_module_with_layers(tmp_path):
    (tmp_path / "speech").mkdir()
    for name, source in MODULES.items():
        (tmp_path / "speech" / f"{name}.py").write_text(source)
    activate_import_paths([str(tmp_path)])
    importlib.import_module("speech")
    digests = compute_source_digests("speech:build_model", [str(tmp_path)])
    assert set(digests) == {"speech", "speech.network", "speech.layers", "speech.blocks"}


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("mean", "sum", ["speech.losses"]),
        ("0.1", "0.2", ["speech.losses"]),
        ("/mnt", "/srv", []),
        ("corpus", "copy", []),
    ],
)
def test_an_imported_module_without_layers_may_differ_only_in_its_paths(tmp_path, old, new, expected):
    source = "DATA_DIR = 'corpus'\nSETTINGS = {'cache': '/mnt', 'smoothing': 0.1}\ndef get_reduction(): return 'mean'"
    source += "\nDATA_ROOT: str = 'corpus'"
    (tmp_path / "speech").mkdir()
    (tmp_path / "speech" / "network.py").write_text("from .losses import get_reduction\ndef build_model(): ...")
    (file := tmp_path / "speech" / "losses.py").write_text(source)
    activate_import_paths([str(tmp_path)])
    digests = compute_source_digests("speech.network:build_model", [str(tmp_path)])
    file.write_text(source.replace(old, new))
    assert list_changed_modules(digests, [str(tmp_path)]) == expected


def test_digest_does_not_depend_on_how_this_python_version_formats_source(tmp_path, monkeypatch):
    (tmp_path / "speech.py").write_text(source := "def build_model():\n    return 1")
    activate_import_paths(import_paths := [str(tmp_path)])
    digests = compute_source_digests("speech:build_model", import_paths)
    assert not list_changed_modules({"speech": hashlib.sha256(source.encode()).hexdigest()}, import_paths)
    monkeypatch.setattr("ast.unparse", lambda _: "")
    assert not list_changed_modules(digests, import_paths)


@pytest.mark.parametrize(("kind", "allows_other_paths"), [("layers", False), ("blocks", True)])
@pytest.mark.parametrize("is_editable_installation", [False, True])
def test_package_outside_the_job_directory_is_compared_with_its_dynamic_imports(
    tmp_path, monkeypatch, is_editable_installation, kind, allows_other_paths
):
    (package := tmp_path / "speech").mkdir()
    (package / "__init__.py").write_text("__import__('speech.layers')\n" + MODULES["network"])
    (package / "layers.py").write_text(MODULES[kind] + "\nDATA_DIR = 'first'")
    if is_editable_installation:
        finder = SimpleNamespace(find_spec=lambda name, *_: PathFinder.find_spec(name, [str(tmp_path)]))
        monkeypatch.setattr(sys, "meta_path", [*sys.meta_path, finder])
    else:
        sys.path.append(str(tmp_path))
    digests = compute_source_digests("speech:build_model", [], set(sys.modules))
    (package / "layers.py").write_text(MODULES[kind] + "\nDATA_DIR = 'second'")
    assert list_changed_modules(digests, []) == ([] if allows_other_paths else ["speech.layers"])
    (package / "layers.py").write_text(MODULES[kind] + "\nWIDTH = 8")
    assert list_changed_modules(digests, []) == ["speech.layers"]


@pytest.mark.parametrize("source", [MODULES["layers"], "def build_block(nn): return nn.LeakyReLU(constants.GAIN)"])
def test_imports_of_a_dynamically_imported_layer_are_compared(tmp_path, source):
    (package := tmp_path / "speech").mkdir()
    (package / "__init__.py").write_text("__import__('speech.layers')\n" + MODULES["network"])
    (package / "layers.py").write_text("from speech import constants\n" + source)
    (package / "constants.py").write_text("GAIN = 2")
    sys.path.append(str(tmp_path))
    assert "speech.constants" in compute_source_digests("speech:build_model", [], set(sys.modules))


def test_placeholder_class_that_raises_on_any_attribute_is_no_layer(tmp_path):
    source = "class Meta(type):\n    def __getattr__(cls, name): raise ImportError(name)\n"
    (tmp_path / "speech.py").write_text(f"{source}class Placeholder(metaclass=Meta): pass\n{MODULES['network']}")
    sys.path.append(str(tmp_path))
    assert "speech" in compute_source_digests("speech:build_model", [], set(sys.modules))
