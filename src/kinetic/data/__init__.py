"""The built-in generator, shards, audio preparation and the user's own data sets."""

from kinetic.data.factory.corpus import Corpus
from kinetic.data.factory.tar.shards import SharShards, WebDatasetShards

__all__ = ["Corpus", "SharShards", "WebDatasetShards"]
