"""A worker's full garbage collections do not traverse what its factories have built, such as a large manifest."""

SOURCE = """
import gc
from torch import nn


class Layer(nn.Linear):
    def forward(self, values):
        is_worker = gc.get_freeze_count() > 1000
        assert not (is_worker and any(item is self.manifest for item in gc.get_objects())), "manifest is traversed"
        return super().forward(values)


def build_model(feature_count, class_count):
    layer = Layer(feature_count, class_count)
    layer.manifest = [[]]
    return [layer]
"""


def test_collections_skip_the_objects_of_the_first_build(create_job):
    job = create_job({"model.stages": 1, "cluster.replicas": 1, "model.factory": "recipe:build_model"}, 16)
    (job.directory / "recipe.py").write_text(SOURCE)
    result = job.run_training()
    assert result.returncode == 0, result.stderr
