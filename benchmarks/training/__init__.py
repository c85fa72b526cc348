"""The main job: an asynchronous training run whose every answer is checked. See README.md beside this file."""
