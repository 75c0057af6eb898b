"""With job.toml, this file replaces train_plain.py."""

import recipe
from torch import Tensor, nn

from kinetic.data import Corpus
from kinetic.pytorch import Pipeline


class LowerDecoder(nn.Module):
    def __init__(self, model: recipe.Model) -> None:
        super().__init__()
        self.embedding, self.layer = model.embedding, model.decoder_layers[0]

    def forward(self, memory: Tensor, is_padding: Tensor, decoder_input_ids: Tensor) -> tuple[Tensor, ...]:
        values = recipe.add_positions(self.embedding(decoder_input_ids))
        return recipe.apply_decoder_layer(self.layer, values, memory, is_padding), memory, is_padding


class UpperDecoder(nn.Module):
    def __init__(self, model: recipe.Model) -> None:
        super().__init__()
        self.layer, self.output = model.decoder_layers[1], model.output

    def forward(self, values: Tensor, memory: Tensor, is_padding: Tensor) -> Tensor:
        return self.output(recipe.apply_decoder_layer(self.layer, values, memory, is_padding))


def build_pipeline() -> Pipeline:
    model = recipe.Model()
    return Pipeline(
        [model.encoder, LowerDecoder(model), UpperDecoder(model)],
        model=model,
        loss=lambda logits, labels, *_: recipe.compute_loss(logits, labels),
        metrics={"token_accuracy": lambda logits, labels, *_: recipe.compute_accuracy(logits, labels)},
        create_optimizer=lambda parameters, learning_rate: recipe.create_optimizer(parameters.values(), learning_rate),
        create_scheduler=recipe.create_scheduler,
    )


def build_corpus(clip_count: int = 20_000) -> Corpus:
    training, validation = recipe.generate_examples(clip_count, seed=1), recipe.generate_examples(1000, seed=2)
    return Corpus(training, validation, collate=recipe.collate_examples, class_count=recipe.TOKEN_COUNT)
