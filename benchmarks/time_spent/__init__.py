"""Where the time of the main job goes: see README.md."""
