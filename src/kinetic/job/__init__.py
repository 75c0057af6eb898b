"""A job's record, its planning and registration, and a client's view of its run."""
