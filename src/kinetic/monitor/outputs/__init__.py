"""Presents a run: terminal, log, TensorBoard, Prometheus and the dashboard."""
