"""The store, version files and checkpoint directories."""
