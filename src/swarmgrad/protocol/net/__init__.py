"""Getting statements and blobs to and from other peers."""
