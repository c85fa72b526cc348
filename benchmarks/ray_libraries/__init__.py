"""Tune, RLlib and Train, on Upwell and on Ray. See docs/ray-libraries.md."""
