"""The client commands, on real nodes."""
