"""Commands and the dashboard."""
