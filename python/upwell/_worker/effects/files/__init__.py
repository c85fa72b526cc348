"""Files, folders and memory maps."""
