"""A run of Train that reports a checkpoint each half second, keeps two, and notes who has trained each step."""

TRAINING = """
    import os, sys, tempfile, time
    from pathlib import Path
    import ray
    from ray import train
    from ray.train.torch import TorchTrainer

    work, steps = Path(os.environ["WORK"]), int(sys.argv[1])

    def loop():
        first = 0
        if checkpoint := train.get_checkpoint():
            with checkpoint.as_directory() as folder:
                first = int(Path(folder, "step").read_text()) + 1
        for step in range(first, steps):
            time.sleep(0.5)
            with tempfile.TemporaryDirectory() as folder:
                Path(folder, "step").write_text(str(step))
                train.report({"step": step}, checkpoint=train.Checkpoint.from_directory(folder))
            with open(work / "steps", "a") as file:
                print(step, file=file)

    (work / "where").write_text(f"{os.getpid()} {ray.get_runtime_context().get_node_id()}")
    settings = train.RunConfig(name="run", storage_path=str(work / "results"),
                               failure_config=train.FailureConfig(max_failures=3),
                               checkpoint_config=train.CheckpointConfig(num_to_keep=2))
    result = TorchTrainer(loop, scaling_config=train.ScalingConfig(num_workers=1), run_config=settings).fit()
    (work / "last").write_text(Path(result.checkpoint.path, "step").read_text())
"""
