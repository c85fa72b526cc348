"""The main job and the shapes on separate machines, for Upwell in each mode and for Ray."""
