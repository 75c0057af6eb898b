"""Builds a job's model: the built-in dense chain, or the PyTorch stages of `model.factory`."""

import importlib
import importlib.util

from kinetic.backends.dense.model import DenseModel
from kinetic.errors import ConfigError
from kinetic.interfaces import Dataset, Model, ModelProfile, Tensors
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings


def create_model(
    model: ModelSettings,
    training: TrainingSettings,
    predictor: PredictorSettings,
    dataset: Dataset,
    profile: ModelProfile | None = None,
    *,
    is_validated: bool = False,
    is_trained: bool = False,
    replica_count: int = 1,
    saved_parameters: Tensors | None = None,
) -> Model:
    """Raises `ConfigError` for a model that cannot be trained on `dataset`.

    `profile` is that of the job, or of the job that it continues, and fixes the split into stages. With `is_validated`
    it was measured for these settings, so the dry run of the whole model is skipped. With `is_trained` the model is
    only evaluated, so its heads, optimizers and unsaved state are not checked.

    With `saved_parameters`, the file `model.initial_weights` is not read. A PyTorch model loads those tensors instead,
    and all others keep the values of a model without that setting.
    """
    if model.factory is None and training.global_clip_norm:
        raise ConfigError("training.global_clip_norm needs model.factory; the built-in model has training.clip_norm.")
    if model.factory is None:
        return DenseModel(
            *(model, training, predictor, dataset),
            reads_initial_weights=saved_parameters is None,
            target_variance=profile.target_variance if profile else None,
        )
    if training.optimizer == "soap":
        raise ConfigError(
            'training.optimizer = "soap" needs the built-in model; with model.factory, set Pipeline.create_optimizer.'
        )
    # PyTorch is optional and takes over 200 MiB a process, so only a job with a factory imports it.
    if not importlib.util.find_spec("torch"):
        raise ConfigError("model.factory needs PyTorch; install Kinetic with its `torch` extra.")
    adapter = importlib.import_module("kinetic.backends.pytorch.model")
    result: Model = adapter.PytorchModel(
        *(model, training, predictor, dataset, profile),
        is_validated=is_validated,
        is_trained=is_trained,
        replica_count=replica_count,
        saved_parameters=saved_parameters,
    )
    return result


def select_evaluation_device(model: ModelSettings) -> str:
    """Return `model.device`, or "cpu" on a client's machine that lacks that device."""
    if model.factory is None or model.device == "cpu" or not importlib.util.find_spec("torch"):
        return "cpu"
    device_count = importlib.import_module("torch").cuda.device_count()
    return model.device if int(model.device.partition(":")[2] or 0) < device_count else "cpu"
