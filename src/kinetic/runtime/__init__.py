"""Worker processes, transport, version files, stores and the launcher."""
