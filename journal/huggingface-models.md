# Hugging Face models without a port

**Problem.** A port took 28 to 54 lines, because a stage had to repeat the inside of the model's `forward`: its masks, positions,
SpecAugment and loss. The wav2vec2 example left SpecAugment out for that reason.

| Option | Result |
|---|---|
| One adapter for each family, which repeats its `forward` | Not built. It depends on the internals of each release of Transformers, and covers only the families that we write. |
| `torch.export` or `torch.fx`, as in `torch.distributed.pipelining` | Not built. SpecAugment and LayerDrop draw on the host, and clips have any length. |
| The model's `forward` in every stage, with zeros for other stages' weights | Not built. It computes the front end in every stage, and a missed dependency gives a plausible wrong result. |
| **The model's `forward` in every stage, with placeholders** | Chosen. An operation on a placeholder runs on the meta device and returns a placeholder, so a missed dependency is an error. |

The previous block *returns* the previous stage's outputs. Replacing the first block's input instead would lose the position bias that WavLM
passes from block to block. The list keeps its length, because Qwen2 selects a block's mask by its index. The model's loop would also apply
LayerDrop to a boundary, so the stage applies that itself.

One step's gradient equals plain PyTorch's for eight tiny architectures (`tests/unit/test_huggingface_models.py`).

**A wrong guess.** Comparing the chain's loss with the model's, at a relative tolerance of 1e-5, was meant to find values that a model collects
from all its blocks. It missed Mixtral's auxiliary loss, whose weight is 0.001. Any per-block collection in the model's result is now refused.

**The loss.** The last stage returns the model's own loss. A head cannot imitate that scalar, so it gets the task's usual loss on its logits. An error in that
choice can only make a worse predictor.

[tied-weights.md](tied-weights.md) covers embeddings that are tied across stages.
