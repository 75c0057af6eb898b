"""Worker processes: their launch, supervision and event loop."""
