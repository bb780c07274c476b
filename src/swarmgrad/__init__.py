"""Strangers train one shared model, although some of them lie, with no trusted server."""
