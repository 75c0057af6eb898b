"""The built-in generator, shards and audio preparation."""
