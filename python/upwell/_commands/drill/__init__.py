"""`upwell run --drill`: the command's half. The workers' is in `_worker/drill`."""
