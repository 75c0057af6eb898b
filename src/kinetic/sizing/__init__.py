"""`kinetic plan`: `measurement` times a job here, `step_time` predicts its rate, and `advice` chooses its settings."""
