"""The failures that appear only at scale, simulated with and without their defences. See docs/scale.md."""
