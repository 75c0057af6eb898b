"""Train the recipe in one process, without Kinetic: python train_plain.py [SEED]"""

import sys

import recipe
import torch
from torch.utils.data import DataLoader

CLIP_COUNT, BATCH_SIZE, EPOCH_COUNT, LEARNING_RATE = 20_000, 32, 3, 3e-3


def train_model(
    seed: int, clip_count: int = CLIP_COUNT, batch_size: int = BATCH_SIZE, epoch_count: int = EPOCH_COUNT
) -> dict[str, float]:
    """Return the held-out metrics of the final model."""
    torch.manual_seed(seed)
    model, examples = recipe.Model(), recipe.generate_examples(clip_count, seed=1)
    loader = DataLoader(examples, batch_size, shuffle=True, collate_fn=recipe.collate_examples)
    optimizer = recipe.create_optimizer(model.parameters(), LEARNING_RATE)
    scheduler = recipe.create_scheduler(optimizer, epoch_count * len(loader))
    for _ in range(epoch_count):
        for batch in loader:
            labels = batch.pop("labels")
            optimizer.zero_grad()
            recipe.compute_loss(model(**batch), labels).backward()
            optimizer.step()
            scheduler.step()
    batch = recipe.collate_examples(recipe.generate_examples(1000, seed=2))
    with torch.no_grad():
        labels, logits = batch.pop("labels"), model.eval()(**batch)
    return {
        "loss": recipe.compute_loss(logits, labels).item(),
        "token_accuracy": recipe.compute_accuracy(logits, labels).item(),
    }


if __name__ == "__main__":
    print(train_model(int(sys.argv[1]) if len(sys.argv) > 1 else 0))
