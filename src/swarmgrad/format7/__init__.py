"""Run format 7, which no command starts yet. journal/ring-rules.md explains its rules."""
