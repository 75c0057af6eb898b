"""The data path of one replica: its queues, its buffer and its sums."""
