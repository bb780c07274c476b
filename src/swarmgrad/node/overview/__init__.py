"""A read-only overview of a peer's folder. It feeds `status`, the dashboard and the metrics."""
