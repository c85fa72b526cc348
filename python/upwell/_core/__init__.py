"""What drivers and workers share: this process's context, values, code and submissions."""
