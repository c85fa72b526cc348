"""Programs that measure Upwell."""
