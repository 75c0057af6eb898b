"""An outside observer of a running job, and a checker of its record against the guarantees in docs/guarantees.md."""
