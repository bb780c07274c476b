"""The shell around the protocol: sockets, disk and worker threads."""
