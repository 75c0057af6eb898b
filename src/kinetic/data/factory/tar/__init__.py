"""WebDataset and Lhotse Shar shards, read by byte range from any file system of fsspec."""
