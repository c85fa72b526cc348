"""Scripts that are submitted as jobs."""

import os
import signal
import textwrap

from support import is_running, run_upwell, until


def write(path, source):
    path.write_text(textwrap.dedent(source))
    return path


def test_a_job_runs_as_main_with_its_arguments_and_gives_its_output_and_status(shared_cluster, tmp_path):
    write(tmp_path / "beside.py", "FACTOR = 3")
    source = """
        import os, sys, beside, upwell

        @upwell.remote
        def scale(number):
            return number * beside.FACTOR, os.environ["COLOUR"]

        if __name__ == "__main__":
            with upwell.init(num_cpus=64, namespace="jobs", runtime_env={"env_vars": {"COLOUR": "red"}}):
                print(sys.argv[1:], upwell.get(scale.remote(2)), upwell.get_runtime_context().namespace)
            os.system("echo from a child >&2")
            sys.exit(5)
    """
    script = write(tmp_path / "job.py", source)
    job = shared_cluster.command("submit", script, "--wait", "-x").strip()
    script.unlink()
    for _ in range(2):
        done = run_upwell("wait", job, "--address", shared_cluster.address)
        assert (done.returncode, done.stdout, done.stderr) == (
            5,
            "['--wait', '-x'] (6, 'red') jobs\n",
            "from a child\n",
        )


def test_a_job_that_raises_shows_its_traceback(shared_cluster, tmp_path):
    script = write(tmp_path / "job.py", "print('so far')\nraise KeyError('oops')")
    done = run_upwell("submit", "--wait", "--address", shared_cluster.address, script)
    assert (done.returncode, done.stdout) == (1, "so far\n")
    assert f'File "{script}", line 2' in done.stderr and "raise KeyError('oops')" in done.stderr


def test_a_missing_script_or_an_unknown_job_is_a_clear_error(shared_cluster, tmp_path):
    done = run_upwell("submit", "--address", shared_cluster.address, tmp_path / "missing.py")
    assert done.returncode == 1 and done.stderr.startswith("upwell: ") and "missing.py" in done.stderr
    done = run_upwell("wait", "--address", shared_cluster.address, "00000001" + "0" * 40)
    assert done.returncode == 1 and "expired" in done.stderr


def test_a_job_outlives_the_node_that_it_was_submitted_at_and_the_one_that_it_ran_on(own_cluster, tmp_path):
    source = """
        import pathlib, random, sys, time, upwell
        folder = pathlib.Path(sys.argv[1])
        upwell.init()

        @upwell.remote
        class Sum:
            total = 0

            def add(self, number):
                self.total += number
                return self.total

        @upwell.remote
        def square(number):
            with open(folder / "runs", "a") as runs:
                runs.write(".")
            return number * number

        total = Sum.remote()
        for number in range(10):
            upwell.get(total.add.remote(square.remote(number)))
        with open(folder / "hosts", "a") as hosts:
            print(upwell.get_runtime_context().get_node_id(), file=hosts)
        while not (folder / "gate").exists():
            time.sleep(0.005)
        print(upwell.get(total.add.remote(1000)))
    """
    own_cluster.up(5, 1)
    job = own_cluster.command("submit", write(tmp_path / "job.py", source), tmp_path).strip()
    hosts = tmp_path / "hosts"
    first_host = until(lambda: hosts.exists() and hosts.read_text().strip())
    for node_id in {job[:8], first_host}:
        pid = own_cluster.node(node_id)["pid"]
        os.kill(pid, signal.SIGKILL)
        until(lambda pid=pid: not is_running(pid))
    until(lambda: len(hosts.read_text().split()) >= 2)
    (tmp_path / "gate").touch()
    assert own_cluster.command("wait", job) == "1285\n"
    assert len((tmp_path / "runs").read_text()) == 10
