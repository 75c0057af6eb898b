"""The dry run and the behavioural probe."""
