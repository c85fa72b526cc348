# Needs Python, Rust and a C compiler. Packages are fetched into .venv.
# `make test-long` also needs Debian or Ubuntu, and root: it installs programs, and makes namespaces.
# It needs 40 GB of free disk, and micromamba on the path, with which it fetches other Pythons.

PYTHON ?= python3
BIN := .venv/bin

export VIRTUAL_ENV := $(CURDIR)/.venv
export PYO3_PYTHON := $(VIRTUAL_ENV)/bin/python
export PATH := $(VIRTUAL_ENV)/bin:$(PATH):$(HOME)/.cargo/bin
export PIP_DISABLE_PIP_VERSION_CHECK := 1
PINS := tests/requirements.txt

# Python is installed in place, so only Rust needs building. Folders are listed so that a deleted file counts.
SOURCES := Cargo.toml Cargo.lock pyproject.toml deploy/guided/upwell.profdata $(shell find crates \( -path crates/sim -o -path crates/scale \) -prune -o -print)
EXTENSION := python/upwell/_native*.so

.PHONY: build profile test test-short test-last test-long test-tools lint lint-source lint-imports lint-stub test-rust test-worker test-together test-heavy test-alone test-deployment test-wheel chaos ordinary sweeps
.PHONY: first-release second-release third-release fourth-release python-tools test-pythons test-matrix demo bench bench-libraries scale endurance advisories formats fuzz wheel site pins rust-tools disk-tools system-tools micromamba check-arm64

# Bytecode is compiled as pip would. Where PYTHONDONTWRITEBYTECODE is set, every worker would compile all of it again.
build: .venv/built
	@ls $(EXTENSION) $(BIN)/upwell > /dev/null 2>&1 || $(MAKE) --no-print-directory --what-if=Cargo.toml .venv/built
	@$(BIN)/python -m compileall -q python benchmarks chaos tests

SIDE_BY_SIDE = $(MAKE) --no-print-directory --jobs --keep-going --output-sync=target
PYTEST = $(BIN)/python -m pytest -ra
CORES := $(shell nproc)
# Several builds run at once.
test test-long: export CARGO_BUILD_JOBS ?= $(shell echo $$(( ($(CORES) + 1) / 2 )))
# With less disk free than a node keeps in reserve, tests would fail.
test test-long: export CARGO_INCREMENTAL ?= 0

# The short suite: see docs/testing.md. What only computes runs side by side. Each stage with real nodes has the machine to itself.
test:
	$(SIDE_BY_SIDE) build lint test-rust site fourth-release
	$(MAKE) --no-print-directory --keep-going test-short test-last

test-short: build .venv/short-tools disk-tools
	grep '^[^#]' tests/short-suite.txt | xargs --delimiter '\n' \
		$(PYTEST) --numprocesses $(shell echo $$(( ($(CORES) * 3 + 7) / 8 ))) --durations 10 -m "not alone and not heavy"

test-last: build .venv/short-tools fourth-release
	$(PYTEST) tests/test_documents.py
	$(PYTEST) --numprocesses 2 tests/test_small_chaos.py tests/test_released.py -m "not older_release"

test-long: micromamba
	$(SIDE_BY_SIDE) test-tools python-tools lint test-rust site test-wheel
	$(MAKE) --no-print-directory --keep-going --assume-old=python-tools \
		test-together test-heavy test-deployment test-alone chaos test-pythons check-arm64

# It only compiles, and runs nothing. It builds the standard library itself, since rustup may be unable to fetch that.
RUST_SOURCE := build/rust-src/lib/rustlib/src/rust/library
check-arm64: .venv/build-tools micromamba
	which aarch64-linux-gnu-gcc || { apt-get update && DEBIAN_FRONTEND=noninteractive apt-get install --yes \
		--no-install-recommends gcc-aarch64-linux-gnu libc6-dev-arm64-cross; }
	test -d $(RUST_SOURCE) || micromamba create --quiet --yes --no-deps --prefix $(CURDIR)/build/rust-src \
		--channel conda-forge rust-src=$$(rustc --version | cut -d' ' -f2)
	RUSTC_BOOTSTRAP=1 __CARGO_TESTS_ONLY_SRC_ROOT=$(CURDIR)/$(RUST_SOURCE) RUSTFLAGS=-Adead_code \
		PYO3_CROSS_PYTHON_VERSION=3.11 cargo check --locked --quiet -Zbuild-std \
		--target aarch64-unknown-linux-gnu --target-dir target/arm64 --package upwell-python

lint: lint-source lint-imports lint-stub

lint-source: .venv/short-tools
	cargo fmt --all --check
	cargo clippy --locked --target-dir target/clippy --workspace --all-targets -- -D warnings
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/python deploy/notices.py

# Compares `_native.pyi` with the library. It may be stricter about which arguments have keywords.
lint-stub: build .venv/short-tools
	$(BIN)/stubtest upwell._native --mypy-config-file pyproject.toml --allowlist tests/imports/stub-allowlist.txt \
		--concise --ignore-positional-only --ignore-disjoint-bases --ignore-unused-allowlist

# The linter stays out of .venv, where libraries under test would find its `rich` and use it.
lint-imports: build/import-linter/.done
	PYTHONPATH=$(<D):python $(BIN)/python $(<D)/bin/lint-imports --no-cache
	PYTHONPATH=$(<D):python $(BIN)/python tests/imports/circles.py

build/import-linter/.done: tests/imports/requirements.txt | .venv/short-tools
	rm -rf $(@D)
	$(BIN)/pip install --quiet --no-deps --target $(@D) --requirement $<
	touch $@

test-rust: .venv/build-tools rust-tools
	cargo nextest run --locked --no-fail-fast --status-level slow --workspace

# Ray stays out of .venv, so that only the tests of its libraries can find it.
OLDEST_RAY := 2.53.0
NEWEST_RAY := 2.61.0
test-tools: build .venv/dev-tools system-tools first-release second-release third-release fourth-release build/ray/common/.done build/ray/$(NEWEST_RAY)/.done \
	build/verl/.done

# The tests of recovery on the oldest and the newest Python, which micromamba fetches.
OTHER_PYTHONS ?= 3.10 3.14
test-pythons: python-tools
	$(SIDE_BY_SIDE) $(OTHER_PYTHONS:%=test-python-%)

test-python-%:
	build/pythons/$*/bin/python -m pytest -ra --numprocesses $(shell echo $$(( ($(CORES) + 2) / 3 ))) \
		--dist worksteal -m "not alone" tests/recovery tests/test_bytecode.py tests/test_pythons.py
	build/pythons/$*/bin/python -m pytest -ra tests/test_bugs.py -k K357

RECOVERY_PACKAGES := aiohttp "gymnasium[mujoco]" httpx matplotlib pandas psutil pytest pytest-timeout pytest-xdist \
	requests scikit-learn tensorboard
python-tools: .venv/dev-tools $(OTHER_PYTHONS:%=build/pythons/%/bin/python)
	rm -rf build/pythons/wheels
	env -u PYO3_PYTHON CARGO_PROFILE_RELEASE_DEBUG=false CARGO_PROFILE_RELEASE_LTO=off $(BIN)/maturin build --release \
		--locked --target-dir target/pythons --out build/pythons/wheels --interpreter $(filter build/%,$^)
	for version in $(OTHER_PYTHONS); do $(BIN)/uv pip install --quiet --python build/pythons/$$version/bin/python \
		--compile-bytecode --constraint $(PINS) --reinstall-package upwell build/pythons/wheels/*-cp$$(echo $$version | tr -d .)-*.whl \
		$(RECOVERY_PACKAGES) || exit; done

# PyPI's PyTorch would take 5 GB for each.
build/pythons/%/bin/python: | micromamba
	micromamba create --quiet --yes --prefix $(CURDIR)/build/pythons/$* --channel conda-forge python=$* \
		"pytorch=*=cpu_generic*" jax "jaxlib=*=cpu*"

# Their wheels, built once from this repository's history, for the tests of upgrades.
first-release second-release third-release fourth-release: %-release: .venv/build-tools
	tests/released/build-wheel $(PYO3_PYTHON) $*

# One queue for all that may share the machine: tests/conftest.py orders it.
TEST_PROCESSES ?= $(shell echo $$(( ($(CORES) * 3 + 3) / 4 )))
test-together: test-tools
	$(PYTEST) --numprocesses $(TEST_PROCESSES) --durations 10 -m "not alone and not heavy"

# Every kind of work, input and output together, each through a death. It takes hours.
test-matrix: test-tools
	WHOLE_MATRIX=1 $(PYTEST) --numprocesses $(TEST_PROCESSES) tests/interception/test_matrix.py

# What must pass before a change to the worker is merged, with the programs in tests/bugs for its area.
test-worker: build .venv/dev-tools system-tools
	$(PYTEST) --numprocesses $(TEST_PROCESSES) -m "not alone" \
		tests/recovery tests/interception tests/test_crashes.py tests/test_training.py

test-heavy: test-tools
	$(PYTEST) --numprocesses $(shell echo $$(( ($(CORES) + 3) / 4 ))) --durations 10 -m heavy

test-alone: test-tools
	$(PYTEST) --durations 10 -m alone

# Ray's libraries at length, on Upwell and on Ray, at both ends of the range. It needs root, and about twenty minutes.
bench-libraries: build .venv/dev-tools $(patsubst %,build/ray/%/.done,common $(OLDEST_RAY) $(NEWEST_RAY))
	$(BIN)/python -m benchmarks.ray_libraries $(OLDEST_RAY) $(NEWEST_RAY)

# Slurm, and Kubernetes' manifests. It needs root.
test-deployment: build .venv/dev-tools system-tools
	tests/deployment/run tests/deployment

# For .venv's Python only, and this machine's C library, which spares it a second build.
test-wheel: build
	rm -rf build/wheel
	$(BIN)/maturin build --release --locked --out build/wheel
	deploy/try-wheel $(BIN)/python build/wheel

# Real faults under load: see chaos/README.md. It needs root, and installs nftables and iproute2 if they are missing.
CHAOS_SECONDS ?= 180
CHAOS_SEED ?= 1
chaos: build
	$(BIN)/python -m chaos run --seconds $(CHAOS_SECONDS) --seed $(CHAOS_SEED) $(CHAOS_FLAGS)

# Ordinary programs, each through the deaths of nodes and workers: see chaos/README.md. It needs root.
ordinary: build .venv/dev-tools system-tools
	$(BIN)/python -m chaos.ordinary $(ORDINARY_FLAGS)

# Each kind of change to files, interrupted at each of its system calls: see docs/testing.md. It needs root.
SWEEP_KINDS ?= $(shell cd tests/bugs && ../../$(BIN)/python -Bc "from tools.file_changes import *; print(*(it.__name__ for it in ALL))")
sweeps: build .venv/dev-tools system-tools
	for program in $$(grep --files-with-matches traced_sweep --exclude-dir=tools --recursive --include='*.py' tests/bugs); do for kind in $(SWEEP_KINDS); do \
		printf "$$program $$kind %s\n" task actor snapshots; done; done | \
		PYTHONPATH=$(CURDIR)/tests/bugs xargs --max-procs 4 --max-lines=1 $(CURDIR)/$(BIN)/python

# See docs/testing.md. Each target's corpus grows from one run to the next, in build/fuzz.
FUZZ_RUNS ?= 1000000
FUZZ_TARGETS ?= wire frames blob payload handshake http log damage records voter requests letters
fuzz:
	@cargo fuzz --version > /dev/null 2>&1 || cargo install --locked cargo-fuzz
	FUZZ_CORPUS=$(CURDIR)/build/fuzz/corpus cargo test --locked -p upwell-fuzz
	fuzz/run $(FUZZ_RUNS) $(FUZZ_TARGETS)

# After any change to what is sent or stored. It only adds lines to formats.golden: see crates/protocol/FORMATS.md.
formats:
	UPDATE_FORMATS=1 cargo test --quiet -p upwell-fuzz --test formats

# Known holes in the crates that we use. It fetches RustSec's database, so its verdict can change with no change here.
advisories:
	@cargo deny --version > /dev/null 2>&1 || cargo install --locked cargo-deny
	cargo deny --locked check advisories licenses sources

# A wheel in dist/ for each of PYTHONS, tried on it. Zig links them for any Linux with glibc 2.28 or later.
PYTHONS ?= $(PYTHON)
wheel: .venv/build-tools
	$(BIN)/pip install --quiet "ziglang>=0.13"
	env -u PYO3_PYTHON $(BIN)/maturin build --release --locked --strip --zig --compatibility manylinux_2_28 \
		--out dist --interpreter $(PYTHONS)
	for python in $(PYTHONS); do deploy/try-wheel $$python dist || exit; done

# The documents, in build/site. A broken link fails it.
site: .venv/short-tools
	rm -rf build/pages && mkdir -p build/pages
	git ls-files --cached --others --exclude-standard | xargs cp --parents --target-directory build/pages
	NO_MKDOCS_2_WARNING=1 $(BIN)/mkdocs build --strict

demo: build
	$(BIN)/python -m benchmarks.training --nodes 4 --seconds 45 --kill any --dashboard

# The main job on Upwell and on Ray, in turn. Ray gets an environment of its own, and runs where only loopback exists.
BENCH_SECONDS ?= 20
bench: build .venv-ray/tools
	.venv-ray/bin/python -m benchmarks.versus --upwell $(BIN)/python --seconds $(BENCH_SECONDS)

.venv-ray/tools: .venv/build-tools
	$(BIN)/python -m venv .venv-ray
	.venv-ray/bin/pip install --quiet --constraint $(PINS) ray==$(NEWEST_RAY) "gymnasium[mujoco]" psutil matplotlib
	touch $@

# See docs/scale.md. The small size takes minutes. `make scale SCALE=full` takes about an hour on eight cores, and 35 GB.
SCALE ?= small
scale: .venv/plot-tools
	$(BIN)/python -m benchmarks.simulated --size $(SCALE) --out $(if $(filter full,$(SCALE)),journal/results/simulated,build/scale)
	$(MAKE) --no-print-directory endurance

# See docs/scale.md. Real nodes, for about five minutes. With SCALE=full it takes an hour and a quarter.
ENDURE = $(BIN)/python -m benchmarks.endurance $(1) --out $(if $(filter full,$(SCALE)),journal/results/endurance,build/long-runs) \
	$(if $(filter full,$(SCALE)),,$(2))
endurance: build .venv/plot-tools
	$(call ENDURE,ages,--calls 1000000 --calls-without 1000000)
	$(call ENDURE,crowd,--calls 10000)
	$(call ENDURE,history,--calls 100000)
	$(call ENDURE,checkpoints,--seconds 6)
	$(call ENDURE,soak,--minutes 1 --fault-every-s 15)
	$(call ENDURE,queue)
	$(call ENDURE,producer)
	$(call ENDURE,spill)
	$(call ENDURE,hour,--minutes 2 --kill-every-s 20)

# Debian 12 has no package of it.
micromamba:
	@command -v micromamba > /dev/null || { echo "The tests of other Pythons need micromamba. Put it on the path," \
		"or run 'make test', which does without it." >&2; exit 1; }

rust-tools:
	@cargo nextest --version > /dev/null 2>&1 || cargo install --locked cargo-nextest@0.9.143

# One test of the short suite gives each node a disk of its own. Without root it is skipped.
disk-tools:
	@[ $$(id -u) != 0 ] || PATH=$$PATH:/usr/sbin:/sbin which ip mkfs.ext4 > /dev/null || { apt-get update && \
		DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends iproute2 e2fsprogs; }

# The dashboard is tested in a real browser, /metrics by a real Prometheus, and faults on real links and disks.
# Installing them needs root.
system-tools:
	@PATH=$$PATH:/usr/sbin:/sbin which chromium chromedriver prometheus promtool ip nft mkfs.ext4 openssl slurmd slurmctld srun strace bindfs \
		> /dev/null || { apt-get update && DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends \
		chromium chromium-driver prometheus iproute2 nftables e2fsprogs openssl slurmd slurmctld slurm-client strace bindfs; }

# After a change to the dependencies in pyproject.toml. PIN_FLAGS=--upgrade moves every pin.
pins: .venv/dev-tools
	$(BIN)/uv pip compile --quiet --universal --python-version 3.10 --no-header --no-annotate $(PIN_FLAGS) \
		pyproject.toml --group test --output-file $(PINS)

.venv/build-tools:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --constraint $(PINS) maturin cloudpickle pathspec threadpoolctl uv numpy psutil
	touch $@

# The stamp bears the time at which the build began, so that an edit made meanwhile is not missed.
.venv/built: .venv/build-tools $(SOURCES)
	touch $@.began
	$(BIN)/maturin develop --release
	mv $@.began $@

# Takes a new profile to guide the build, after much has changed. It needs the `llvm-profdata` of rustc's LLVM on the path.
profile: .venv/build-tools
	UPWELL_TAKES_PROFILE=1 $(BIN)/maturin develop --release --target-dir target/instrumented
	$(BIN)/python deploy/guided/take_profile.py
	$(MAKE) --no-print-directory build

.venv/plot-tools: .venv/build-tools
	$(BIN)/pip install --quiet --constraint $(PINS) matplotlib
	touch $@

SHORT_PACKAGES := aiohttp "gymnasium[mujoco]" httpx joblib license-expression matplotlib mkdocs mkdocs-material \
	mkdocstrings-python mypy pandas pytest pytest-timeout pytest-xdist requests ruff scikit-learn
.venv/short-tools: .venv/build-tools $(PINS)
	$(BIN)/pip install --quiet --constraint $(PINS) $(SHORT_PACKAGES)
	touch $@

.venv/dev-tools: .venv/short-tools
	$(BIN)/pip install --quiet --no-cache-dir --no-deps --requirement $(PINS)
	touch $@

build/ray/common/.done: benchmarks/ray_libraries/requirements.txt | .venv/build-tools
	rm -rf $(@D)
	$(BIN)/pip install --quiet --no-deps --target $(@D) --requirement $<
	touch $@

build/verl/.done: tests/ray_libraries/verl-requirements.txt | .venv/build-tools
	rm -rf $(@D)
	$(BIN)/pip install --quiet --no-deps --target $(@D) --requirement $<
	touch $@

build/ray/%/.done: | .venv/build-tools
	rm -rf $(@D)
	$(BIN)/pip install --quiet --no-deps --target $(@D) ray==$*
	touch $@
