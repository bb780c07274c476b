"""A reader of run format 3. It repeats that release's rules and arithmetic, and so must never change."""
