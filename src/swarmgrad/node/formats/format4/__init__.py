"""Run format 4, and format 5, whose rules differ from it only where the code asks `run.is_format5`."""
