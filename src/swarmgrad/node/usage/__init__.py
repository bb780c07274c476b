"""Which of its batches a run has used, and which it has left out."""
