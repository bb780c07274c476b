"""The link layer: encrypted TCP connections between peers."""
