"""Rebuilds the store from the disks whenever it cannot prove that it has lost nothing."""
