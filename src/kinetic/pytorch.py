"""The names that a PyTorch model factory uses. See docs/own-model.md."""

from kinetic.backends.pytorch.huggingface.splitting import untie_embeddings
from kinetic.backends.pytorch.losses.batch_functions import compute_causal_lm_loss
from kinetic.backends.pytorch.losses.ctc import compute_ctc_loss
from kinetic.backends.pytorch.pipeline import Pipeline, split_sequential

__all__ = ["Pipeline", "compute_causal_lm_loss", "compute_ctc_loss", "split_sequential", "untie_embeddings"]
