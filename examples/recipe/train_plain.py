"""Train the recipe in one process, without Kinetic."""

import argparse
from pathlib import Path

import recipe
import torch
from lhotse import CutSet, fix_random_seed
from lhotse.dataset import DynamicBucketingSampler
from rapidfuzz.distance import Levenshtein
from safetensors.torch import save_file
from tokenizers import Tokenizer
from torch import Tensor, nn

BATCH_SECONDS = 8.0
LEARNING_RATE = 3e-3


def list_batches(cuts: CutSet, seed: int, epoch_count: int) -> list[list[CutSet]]:
    sampler = DynamicBucketingSampler(cuts, max_duration=BATCH_SECONDS, shuffle=True, seed=seed)
    epochs = []
    for epoch in range(epoch_count):
        sampler.set_epoch(epoch)
        epochs.append(list(sampler))
    return epochs


def run_model(model: nn.Module, batch: dict) -> tuple[Tensor, Tensor]:
    return model((batch["inputs"], batch["supervisions"]["num_frames"]))


def compute_loss(model: nn.Module, batch: dict, tokenizer: Tokenizer) -> Tensor:
    """Return the mean CTC loss of a token."""
    logits, lengths = run_model(model, batch)
    transcripts = [torch.tensor(tokenizer.encode(text).ids) for text in batch["supervisions"]["text"]]
    token_counts = torch.tensor([len(transcript) for transcript in transcripts])
    log_probabilities = logits.log_softmax(-1).transpose(0, 1)
    loss_sum = nn.functional.ctc_loss(log_probabilities, torch.cat(transcripts), lengths, token_counts, reduction="sum")
    return loss_sum / token_counts.sum()


@torch.no_grad()
def measure_word_error_rate(model: nn.Module, batches: list[dict], tokenizer: Tokenizer) -> float:
    edit_count = word_count = 0
    for batch in batches:
        for logits, length, text in zip(*run_model(model, batch), batch["supervisions"]["text"], strict=True):
            token_ids = logits[:length].argmax(-1).unique_consecutive().tolist()
            words = tokenizer.decode(token_ids).split()  # `decode` drops the blank
            edit_count += Levenshtein.distance(words, text.split())
            word_count += len(text.split())
    return edit_count / word_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", default="data", help="the output of prepare.py")
    parser.add_argument("--output", type=Path, default=Path("best.safetensors"))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--epochs", type=int, default=15)
    arguments = parser.parse_args()
    fix_random_seed(arguments.seed)
    tokenizer = recipe.load_tokenizer(arguments.data)
    train_dataset, dev_dataset = (recipe.create_dataset(is_training=is_training) for is_training in (True, False))
    epochs = list_batches(recipe.load_cuts(arguments.data, "train"), arguments.seed, arguments.epochs)
    dev_batches = [dev_dataset[cuts] for cuts in list_batches(recipe.load_cuts(arguments.data, "dev"), 0, 1)[0]]
    model = recipe.create_model(tokenizer.get_vocab_size())
    optimizer = recipe.create_optimizer(model.parameters(), LEARNING_RATE)
    scheduler = recipe.create_scheduler(optimizer, sum(map(len, epochs)))
    best_error_rate = float("inf")
    for epoch, batches in enumerate(epochs, 1):
        for cuts in batches:
            optimizer.zero_grad()
            compute_loss(model.train(), train_dataset[cuts], tokenizer).backward()
            nn.utils.clip_grad_norm_(model.parameters(), 5.0)
            optimizer.step()
            scheduler.step()
        error_rate = measure_word_error_rate(model.eval(), dev_batches, tokenizer)
        if error_rate < best_error_rate:
            best_error_rate = error_rate
            save_file(model.state_dict(), arguments.output)
        print(
            f"Epoch {epoch}, step {scheduler.last_epoch}: word error rate {error_rate:.4f}, best {best_error_rate:.4f}"
        )


if __name__ == "__main__":
    main()
