# Needs Linux, Rust, a C compiler and Python. Every target does its own set-up, and none needs root.

PYTHON ?= python3
# `make build PROFILE=dev` compiles sooner and runs slower.
PROFILE ?= release
CACHE ?= $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/shoal
OLD := $(CACHE)/releases
# The last two releases. Earlier ones are tested through python/tests/old_folders, and in place only if you add them here.
RELEASES ?= e7b97da6 239b0ff6

CORES := $(shell nproc)
# Most tests run several servers, which miss their heartbeats if the machine is overloaded. Each also needs 2 GB.
WORKERS ?= $(shell awk -v most=$$(($(CORES) * 3 / 4 + 2)) '/MemAvailable/ { n = int($$2 / 2e6) + 1; print n < most ? n : most }' /proc/meminfo)
BIN := .venv/bin
PIP := $(BIN)/python -m pip --disable-pip-version-check --quiet
TARGET := $(or $(CARGO_TARGET_DIR),target)
OUT := $(TARGET)/$(patsubst dev,debug,$(PROFILE))
PYTEST = $(BIN)/pytest --numprocesses $(WORKERS) --maxschedchunk 1 $(TEST_OPTIONS)
SITE = $$($(BIN)/python -c 'import sysconfig; print(sysconfig.get_path("purelib"))')
TORCH := $(CACHE)/torch-$(shell ($(PYTHON) -V; cat python/requirements/torch.txt) | cksum | cut -d' ' -f1)

.PHONY: build demo test test-rust test-python test-programs known-bugs old-releases test-old-releases test-wheel test-alerts simulate simulate-options simulate-reads simulate-writes model-check fuzz sanitize faults faults-quick audit pressure planted soak lint lint-rust lint-python format plots wheel clean help
.DEFAULT_GOAL := build

build: .venv/.run ## Leave `shoal`, and a `python` that can import shoal, in .venv/bin
	cargo build --profile $(PROFILE) --lib --bin shoal --bin shoal-tools
	install -C $(OUT)/shoal $(OUT)/shoal-tools $(BIN)
	install -C $(OUT)/libshoal_python.so python/shoal/_native.abi3.so

demo: build ## Start five servers, stream writes, feed Python trainers, and check every batch
	$(BIN)/shoal bench --size S --label demo --python $(BIN)/python --phases throughput,waits --duration 10s
	@echo; echo "The servers and their data are gone. To train on a graph of your own: docs/guide.md"

test: export SHOAL_RUST_TESTS = $(abspath $(TARGET)/test-programs.json)
test: build test-programs .venv/.test .venv/.torch ## Run every test: most in one pool of WORKERS, and then those that race deadlines, on eight cores each
	$(PYTEST) --ignore python/tests/known_bugs --cores shared
	$(PYTEST) --ignore python/tests/known_bugs --cores own --numprocesses $$((($(CORES) + 7) / 8))
	cargo test --doc

known-bugs: build .venv/.test .venv/.torch ## Show each open bug as an expected failure. Needs root and a quiet machine
	SHOAL_OLD_RELEASES=$(wildcard $(OLD)) $(BIN)/pytest --numprocesses $(JOBS) --maxschedchunk 1 python/tests/known_bugs

test-programs:
	mkdir -p $(TARGET)
	cargo test --no-run --tests --message-format=json-render-diagnostics > $(TARGET)/test-programs.json

test-rust: ## Run only the Rust tests, with cargo-nextest if it is installed
	if cargo nextest --version >/dev/null 2>&1; \
	then cargo nextest run --no-fail-fast && cargo test --doc; \
	else cargo test --no-fail-fast; fi

simulate-writes: ## Simulate the write path under faults: 10,000 runs with scattered writers, as many through one gateway, and as many on nearly full disks
	SHOAL_SEEDS=0..10000 cargo test -p shoal-server --test simulation random_faults -- --nocapture

simulate-options: ## Check 10,000 graphs with random options and writes against a model
	SHOAL_SEEDS=0..10000 cargo test -p shoal-server --test simulation combinations

simulate-reads: ## Simulate reads under faults: 10,000 small runs, and planted bugs
	cargo run --release --package shoal-simulator -- storm --seeds 10000
	$(PYTHON) tools/simulator/variants.py planted

test-python: build .venv/.test .venv/.torch ## Run only the Python tests
	$(PYTEST)

test-old-releases: build old-releases .venv/.test ## Build the last two releases from git, and upgrade their clusters in place
	SHOAL_OLD_RELEASES=$(OLD) $(BIN)/pytest --numprocesses $$(($(JOBS) * 2)) --maxschedchunk 1 $(if $(word 3,$(RELEASES)),python/tests/test_old_folders.py) python/tests/test_old_programs.py python/tests/test_rolling_upgrade.py python/tests/test_upgrade_of_edits.py

# They share one folder of built dependencies. Their files get new times, so that cargo builds each release's own.
old-releases:
	for commit in $(RELEASES); do \
		[ -x "$(OLD)/$$commit/bin/shoal" ] || { \
		mkdir -p "$(OLD)/$$commit/bin" && git archive $$commit | tar --extract --touch --directory "$(OLD)/$$commit" && \
		(cd "$(OLD)/$$commit" && CARGO_INCREMENTAL=0 cargo build --locked --lib --bin shoal --target-dir ../target && \
			cp ../target/debug/libshoal_python.so python/shoal/_native.abi3.so && cp ../target/debug/shoal bin); } || exit 1; \
	done
	rm -rf "$(OLD)/target"

test-alerts: ## Raise the alerts in a real Prometheus, which must be installed
	promtool test rules deploy/alerts.test.yml
	cargo test --test cli -- operations:: --ignored

test-wheel: wheel .venv/.test .venv/.torch ## Follow the guide with the wheel alone installed
	$(PYTHON) -m venv --clear target/wheel-venv
	target/wheel-venv/bin/pip --quiet install --no-deps dist/*.whl
	printf '%s\n' "$(SITE)" "$(TORCH)" > "$$(echo target/wheel-venv/lib/*/site-packages)/tests.pth"
	target/wheel-venv/bin/python -m pytest --numprocesses auto --maxprocesses 4 python/tests/test_documents.py

# The setting lets tokio's own choices be seeded, so that a failing seed replays exactly.
SEEDS ?= 0..10000
simulate: ## Put the catalog's Raft group through 10,000 simulated storms, or SEEDS=17..18
	SHOAL_SEEDS=$(SEEDS) RUSTFLAGS="--cfg tokio_unstable" \
		cargo test --package shoal-replication --test simulation --target-dir target/simulate \
		-- storm --nocapture

# A cluster under this load wants about four cores to keep its time limits.
JOBS ?= $(shell echo $$((($(CORES) + 3) / 4)))
faults: build .venv/.test ## Inflict 1,024 faults on 80 real clusters, JOBS at a time, and check every promise
	$(BIN)/shoal check --seeds 50 --faults 14 --servers 5,3,5,7 \
		--jobs $(JOBS) --json benchmarks/faults/one-machine.json
	$(BIN)/shoal check --time --seeds 12 --faults 14 --servers 5,3,5,7 --jobs $(JOBS)
	$(BIN)/shoal check --only feed-lags,feed-stops --seeds 4 --faults 2 --servers 5,3 --jobs $(JOBS)
	$(BIN)/shoal check --long-history --seeds 6 --faults 14 --servers 5,3 --jobs $(JOBS)
	$(BIN)/shoal check --restored --seeds 4 --faults 14 --servers 5,3 --jobs $(JOBS)
	$(BIN)/shoal check --only stall,burst --seeds 4 --faults 2 --servers 5,3 --jobs $(JOBS)
	cargo test --test cli -- rebuilds:: --ignored
	$(BIN)/python benchmarks/backups/loss.py $(BIN)/shoal

faults-quick: build ## Inflict eight faults with no slack. It needs eight idle cores
	$(BIN)/shoal check --seed 1 --faults 8 --only kill,stop,pause,cut,cut-inbound,power-loss,wipe,full-disk

audit: build .venv/.test ## Run the independent audit, which needs root for its network namespaces
	$(BIN)/python tools/audit/run.py --seed 1

PRESSURE_SEEDS ?= 1,2
pressure: build .venv/.test ## Fill servers of 500 MiB, 1 GiB and 4 GiB with random writes and reads, under faults. Needs root and 40 GB of memory
	PRESSURE_SEEDS=$(PRESSURE_SEEDS) $(BIN)/pytest python/tests/regressions/pressure.py -rPs

planted: ## Plant bugs, one at a time, and demand that `shoal check` catches each
	tools/check/planted/run

soak: ## Turn M's window over for an hour under faults, or H's with SOAK=--history. Needs 32 cores, 70 GB of memory and 80 GB under target/
	cargo build --release --package shoal-cli --package shoal-check --bins --example soak
	target/release/examples/soak run target/release/shoal target/soak target/soak-results $(SOAK)

model-check: ## Explore larger models of a member's return and of store-then-commit than `test` does
	cargo test --package shoal-replication --test return_model -- --ignored --nocapture
	cargo test --package shoal-catalog --test catalog -- model --ignored --nocapture

FUZZ_SECONDS ?= 600
fuzz: export CARGO_PROFILE_RELEASE_OPT_LEVEL = 1
fuzz: export CARGO_PROFILE_RELEASE_LTO = false
fuzz: ## Fuzz each decoder for ten minutes. Needs a C++ compiler and `cargo install --locked cargo-fuzz`
	for target in $$(cargo fuzz list --fuzz-dir tools/fuzz); do \
		cargo fuzz run --fuzz-dir tools/fuzz --sanitizer none --debug-assertions --codegen-units 16 --target-dir target/fuzz $$target -- \
			-max_total_time=$(FUZZ_SECONDS) -max_len=2048 -malloc_limit_mb=512 || exit 1; \
	done

SANITIZE = RUSTFLAGS="-Zsanitizer=$(1) -Ctarget-cpu=x86-64-v3" cargo +nightly test -Zbuild-std \
	--target x86_64-unknown-linux-gnu --target-dir target/sanitize --lib --tests \
	--package shoal-memory --package shoal-cache --package shoal-graph
sanitize: ## Test the crates with `unsafe` code under AddressSanitizer and ThreadSanitizer. Needs nightly Rust with rust-src
	$(call SANITIZE,address)
	$(call SANITIZE,thread)

lint: lint-rust lint-python ## Check formatting, lints and types

# With a profile of its own, Clippy can run beside the other builds.
lint-rust:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --no-default-features --profile lint -- -D warnings

lint-python: .venv/.test .venv/.torch
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy

format: .venv/.test ## Format Rust and Python
	cargo fmt --all
	$(BIN)/ruff check --fix-only
	$(BIN)/ruff format

plots: .venv/.run ## Redraw benchmarks/plots from the raw results
	$(PIP) install --requirement python/requirements/plots.txt
	$(BIN)/python benchmarks/plot.py

wheel: .venv/.run ## Build one wheel, with the `shoal` command in it, in dist/
	rm -rf dist
	$(PIP) wheel --no-deps --wheel-dir dist .

clean: ## Remove what was built here. PyTorch and earlier releases stay in ~/.cache/shoal
	rm -rf .venv dist target python/shoal/_native.abi3.so

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "  %-14s %s\n", $$1, $$2 }' Makefile

.venv/.run: python/requirements/run.txt
	$(PYTHON) -m venv .venv
	$(PIP) install --requirement $<
	echo "$(CURDIR)/python" > "$(SITE)/shoal.pth"
	touch $@

.venv/.test: python/requirements/test.txt .venv/.run
	$(PIP) install --requirement $<
	touch $@

.venv/.torch: python/requirements/lightning.txt $(TORCH)/complete .venv/.run
	$(PIP) install --no-deps --requirement $<
	echo "$(TORCH)" > "$(SITE)/torch.pth"
	touch $@

$(TORCH)/complete: | .venv/.run
	@echo "Installing PyTorch (6 GB, once) in $(TORCH)"
	$(PIP) install --upgrade --no-cache-dir --target "$(TORCH)" --requirement python/requirements/torch.txt
	touch $@
