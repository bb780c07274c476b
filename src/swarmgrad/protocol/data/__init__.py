"""Getting and keeping the training data."""
