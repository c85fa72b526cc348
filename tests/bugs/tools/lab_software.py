"""What the cases of this area share. Every package is made here, and every index is on loopback."""

from harness import *

import base64
import contextlib
import functools
import hashlib
import http.server
import socket
import ssl
import textwrap
import threading
import urllib.request
import zipfile
from pathlib import Path

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

ROOT = Path(DIR + "-files")
SHELF = Path(f"/var/tmp/upwell-environments-{os.getuid()}")
for _name in [
    it for it in os.environ if it.startswith(("PIP_", "UV_", "XDG_", "SSL_")) or it.lower().endswith("_proxy")
]:
    del os.environ[_name]
os.environ.update(
    HOME=f"{ROOT}/home",
    PIP_CONFIG_FILE=os.devnull,
    PIP_INDEX_URL="http://127.0.0.1:9/",
    UV_NO_CONFIG="1",
    UV_HTTP_RETRIES="0",
)
(ROOT / "home").mkdir(parents=True)
for _folder in SHELF, Path(f"/tmp/upwell-packages-{os.getuid()}"):
    _folder.mkdir(mode=0o700, exist_ok=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "mode=700,size=1g", "none", _folder], check=True
    )  # in this namespace alone
os.chdir(ROOT)
_run = run


def run(main):
    def and_clear_up():
        try:
            return main()
        finally:
            subprocess.run(["rm", "-rf", ROOT])

    _run(and_clear_up)


def answer(refs, seconds=60):
    """The value, or else the error in short."""
    try:
        return ray.get(refs, timeout=seconds)
    except Exception as error:
        return f"{type(error).__name__}: {' '.join(str(error).split())[-300:]}"


def differs(got, expected):
    print(f"got {got!r}, expected {expected!r}")
    return got != expected


def wait_until(condition, seconds):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.2)
    return result


def on(node, soft=False):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node, soft=soft)}


def write(name, text):
    (path := ROOT / name).parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(text if isinstance(text, bytes) else textwrap.dedent(text).lstrip("\n").encode())
    return path


def command(verb, *words, seconds=90, **options):
    """Its status, and both of its streams."""
    done = subprocess.run(
        [UPWELL, verb, "--dir", DIR, *map(str, words)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        timeout=seconds,
        **options,
    )
    return done.returncode, done.stdout.strip()


def last_line(verb, *words, **options):
    return command(verb, *words, **options)[1].rpartition("\n")[2]


def as_ray(source, *words, seconds=120, **options):
    """What a program for Ray prints under `upwell run`."""
    return command("run", write("program.py", source), *words, seconds=seconds, **options)[1]


def wheel(folder, name, version, source="", needs=()):
    info = f"{name}-{version}.dist-info"
    files = {
        f"{name}/__init__.py": f"VERSION = {version!r}\n{source}\n",
        f"{info}/METADATA": f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n"
        + "".join(f"Requires-Dist: {it}\n" for it in needs),
        f"{info}/WHEEL": "Wheel-Version: 1.0\nGenerator: case\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
    }
    digest = lambda text: base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).rstrip(b"=").decode()
    files[f"{info}/RECORD"] = (
        "".join(f"{it},sha256={digest(text)},{len(text)}\n" for it, text in files.items()) + f"{info}/RECORD,,\n"
    )
    (path := ROOT / folder / f"{name}-{version}-py3-none-any.whl").parent.mkdir(parents=True, exist_ok=True)
    with zipfile.ZipFile(path, "w") as archive:
        for it, text in files.items():
            archive.writestr(it, text)
    return path


def sha256(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()


def index(folder, tls=False):
    """Serves FOLDER/NAME/*.whl, and returns the URL. With `tls` its certificate is self-signed."""

    class Quiet(http.server.SimpleHTTPRequestHandler):
        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Quiet, directory=ROOT / folder))
    if tls:
        subprocess.run(
            "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out cert.pem".split(),
            cwd=ROOT,
            check=True,
            capture_output=True,
        )
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(ROOT / "cert.pem", ROOT / "key.pem")
        server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http{'s' * tls}://127.0.0.1:{server.server_port}/"


def version_in(runtime_env, name="legs"):
    return answer(ray.remote(lambda: __import__(name).VERSION).options(runtime_env=runtime_env).remote())


def lose_machine(node):
    """In a control too. Its environments and its downloads go with it, as no other node has installed any."""
    root = psutil.Process(next(it["pid"] for it in json.loads(cli("status", "--json"))["nodes"] if it["id"] == node))
    for process in [root, *root.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    for folder in [*SHELF.iterdir(), ROOT / "home/.cache"]:
        shutil.rmtree(folder, ignore_errors=True)


def srun_task(rank, machines, *words, **variables):
    """What `srun --nodes MACHINES upwell slurm WORDS` starts on one machine. Its output is in `process.output`."""
    usual = dict(
        JOB_ID=7,
        STEP_ID=0,
        STEP_NUM_NODES=machines,
        STEP_NUM_TASKS=machines,
        PROCID=rank,
        MEM_PER_NODE=3000,
        CPUS_ON_NODE=2,
    )
    usual = {f"SLURM_{name}": str(value) for name, value in usual.items()} | {
        "SLURMD_NODENAME": f"host-{rank}",
        "SLURM_CONF": os.devnull,
    }
    output = Path(tempfile.mkdtemp(dir=ROOT), "output")
    process = subprocess.Popen(
        [UPWELL, "slurm", *map(str, words)],
        env=os.environ | usual | variables,
        stdin=subprocess.DEVNULL,
        stdout=output.open("w"),
        stderr=subprocess.STDOUT,
    )
    process.output = output
    return process


def said(*words):
    return subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=60).stdout.strip()


def real_slurm(cpus=4, grace_s=0):
    """Starts Slurm, with one machine. Needs munge, slurmctld and slurmd."""
    host, folder = socket.gethostname().partition(".")[0], ROOT / "slurm"
    subprocess.run(
        "ip addr add 10.9.0.1/32 dev lo".split(), check=True
    )  # Slurm resolves no name without such an address
    os.environ["SLURM_CONF"] = str(
        write(
            "slurm/slurm.conf",
            f"""
        ClusterName=case
        SlurmctldHost={host}(127.0.0.1)
        SlurmUser=root
        AuthInfo=socket={folder}/munge.socket
        CredType=cred/munge
        StateSaveLocation={folder}/state
        SlurmdSpoolDir={folder}/spool
        SlurmctldPidFile={folder}/controller.pid
        SlurmdPidFile={folder}/node.pid
        SlurmctldLogFile={folder}/controller.log
        SlurmdLogFile={folder}/node.log
        SlurmdParameters=config_overrides
        MailProg=/bin/true
        MpiDefault=none
        ProctrackType=proctrack/linuxproc
        SelectType=select/cons_tres
        SelectTypeParameters=CR_CPU_Memory
        DefMemPerCPU=2000
        SchedulerParameters=sched_interval=1,sched_min_interval=0,batch_sched_delay=0
        NodeName={host} NodeAddr=127.0.0.1 CPUs={cpus} RealMemory={2000 * cpus}
        PreemptType=preempt/partition_prio
        PreemptMode=REQUEUE
        PartitionName=all Nodes={host} Default=YES PriorityTier=1 GraceTime={grace_s}
        PartitionName=urgent Nodes={host} PriorityTier=2
    """,
        )
    )
    subprocess.run(["mungekey", "--create", f"--keyfile={folder}/munge.key"], check=True)
    files = [f"--{kind}-file={folder}/munge.{kind}" for kind in ("key", "pid", "seed", "log")]
    subprocess.run(["munged", "--force", f"--socket={folder}/munge.socket", *files], check=True, capture_output=True)
    for daemon in "slurmctld", "slurmd":
        subprocess.Popen([daemon, "-D"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    assert wait_until(lambda: said("sinfo", "--noheader", "--format=%t") == "idle", 40), (
        folder / "node.log"
    ).read_text()


def node_with_http():
    """Connects to a lone node, and returns the URL of its metrics."""
    flags = "--cpus 2 --copies 1 --listen 127.0.0.1:7733 --http 127.0.0.1:8080".split()
    node = subprocess.Popen(
        [UPWELL, "node", "--dir", f"{DIR}/node", *flags], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    )
    ray.init(next(line for line in node.stdout if "Address:" in line).partition("Address:")[2].split()[0])
    return "http://127.0.0.1:8080/metrics"


def page_with(url, text):
    read = lambda: urllib.request.urlopen(url, timeout=20).read().decode()
    assert wait_until(lambda: text in read(), 20)
    return read()
