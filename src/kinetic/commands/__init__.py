"""One module for each group of commands. They import the numerics only when a command runs."""
