"""A built-in head only guesses what the later stages return, so its failure must not stop a job."""

import logging
from collections.abc import Sequence

import torch
from torch import Tensor, nn

from kinetic.backends.pytorch.heads.selection import Head
from kinetic.backends.pytorch.passes.boundary import Targets, get_differentiable
from kinetic.backends.pytorch.passes.memory import is_out_of_memory
from kinetic.errors import ConfigError, NonFiniteError

logger = logging.getLogger(__name__)


class MissingHead(nn.Module):
    """Stands for a head that could not be built. Its parameter gives the stage the usual saved state."""

    def __init__(self, reason: str) -> None:
        super().__init__()
        self.weight, self._reason = nn.Parameter(torch.zeros(1)), reason

    def forward(self, *_: Tensor) -> Tensor:
        raise ConfigError(self._reason)


class OptionalHead(Head):
    """It predicts a zero gradient for a batch that it cannot score, so that the stage learns from the true one."""

    _has_warned = False

    def check_sample(self, outputs: Sequence[Tensor], targets: Targets) -> None:
        self.predict_gradients(outputs, targets, 0)

    def predict_gradients(
        self, outputs: Sequence[Tensor], targets: Targets, seed: int
    ) -> tuple[float, Sequence[Tensor | None], Sequence[Tensor | None]]:
        try:
            return super().predict_gradients(outputs, targets, seed)
        except Exception as error:
            if isinstance(error, NonFiniteError) or is_out_of_memory(error):
                raise
            if not self._has_warned:
                self._has_warned = True
                logger.warning(
                    "the built-in predictor does not fit this model (%s: %s), so its stage learns only from true "
                    "gradients; set Pipeline.create_head or head_loss to train through outages",
                    *(type(error).__name__, error),
                )
        sources = get_differentiable(outputs), self.parameters.parameters
        synthetic, head_gradients = ([torch.zeros_like(item) for item in items] for items in sources)
        return 0.0, synthetic, head_gradients
