"""Tools that measure a job on separate machines. docs/scaling.md describes their use."""
