"""What the run file and the ledger hold, and the exact bytes behind each signature."""
