"""The jobs that the protocol hands out, and the threads that run them."""
