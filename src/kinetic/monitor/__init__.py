"""Status, audit, metrics and the dashboard."""
