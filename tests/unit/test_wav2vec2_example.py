"""examples/wav2vec2 on a small model with random weights."""

import importlib
from pathlib import Path

import numpy as np
import pytest
import soundfile
import torch
from transformers import Wav2Vec2Config, Wav2Vec2ForCTC

from kinetic.backends.pytorch.building.factory import name_stage_tensors

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "wav2vec2"


@pytest.fixture(autouse=True)
def add_example_to_import_path(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)


@pytest.mark.parametrize("layers_per_stage", [1, 2])
def test_the_stages_hold_every_tensor_and_compute_the_unsplit_logits_of_each_unpadded_clip(tmp_path, layers_per_stage):
    config = Wav2Vec2Config(
        hidden_size=16, intermediate_size=16, num_hidden_layers=3, num_attention_heads=2, conv_dim=[8] * 7
    )
    Wav2Vec2ForCTC(config).save_pretrained(tmp_path)
    pipeline = importlib.import_module("wav2vec2_stages").build_pipeline(str(tmp_path), layers_per_stage)
    frames, lengths = torch.randn(2, 10, 320), torch.tensor([10, 7])

    values = frames
    for stage in pipeline.stages:
        values, _ = stage.eval()(values, lengths)

    for index, length in enumerate(lengths):
        samples = torch.nn.functional.pad(frames[index, :length].reshape(1, -1), (0, 80))
        torch.testing.assert_close(values[index, :length], pipeline.model.eval()(samples).logits[0])
    stage_names = name_stage_tensors(pipeline.model, pipeline.stages)
    names = {name for stage in stage_names for aliases in stage.values() for name in aliases}
    assert names == pipeline.model.state_dict().keys()


def test_a_stereo_clip_is_resampled_normalized_and_padded_to_whole_frames(tmp_path):
    soundfile.write(tmp_path / "clip.wav", np.random.default_rng(0).uniform(0, 0.5, (4010, 2)), 8000)

    frames = importlib.import_module("write_shards").read_frames(tmp_path / "clip.wav")

    samples, padding = np.split(frames.ravel(), [8020])
    assert frames.shape == (26, 320)
    assert (samples.mean(), samples.std()) == pytest.approx((0, 1), abs=1e-3)
    assert not padding.any()


def test_every_word_ends_with_a_delimiter_and_unknown_characters_are_refused():
    encode_text = importlib.import_module("write_shards").encode_text
    vocabulary = {"|": 4, "A": 5, "B": 6}

    assert encode_text(" ab  a", vocabulary) == [5, 6, 4, 5, 4]
    with pytest.raises(SystemExit, match=r"'a 7'.*\['7'\]"):
        encode_text("a 7", vocabulary)
