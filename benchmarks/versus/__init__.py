"""The main job on Upwell and on Ray, side by side."""
