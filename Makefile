# The everyday commands. Each installs the Debian packages that it lacks; CMake does the building.
BUILD ?= build
CMAKE_FLAGS ?=
CTEST_FLAGS ?=
PYTEST_FLAGS ?=
# What `make test` runs. There is also `smoke`, a few of the tests of clusters.
SUITES ?= programs clusters timed heavy
JOBS ?= $(shell scripts/jobs 1 1500)
CLUSTER_JOBS ?= $(shell scripts/jobs 1 3000 20)
TIMED_JOBS ?= $(shell scripts/jobs 2 3000 16)
HEAVY_JOBS ?= $(shell scripts/jobs 5 8000)
# Debian's, which sees Debian's packages, whatever comes first in PATH.
PYTHON = /usr/bin/python3
CLUSTER_TESTS = PLUCK_BINARY="$(abspath $(BUILD))/pluck" $(PYTHON) -m pytest tests/cluster $(PYTEST_FLAGS)
# The exit status of pytest when nothing was chosen.
NO_TESTS = 5
# CTest starts the longest first, if it knows them. So that goes from each checkout to the next.
COSTS = $(BUILD)/Testing/Temporary/CTestCostData.txt
KEPT_COSTS = $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/pluck-tests/costs-$(notdir $(BUILD)).txt

.PHONY: build configure all python package demo live-demo test fuzz lint format clean
.PHONY: suite-programs suite-clusters suite-timed suite-heavy suite-smoke
.NOTPARALLEL:

build: configure
	cmake --build $(BUILD) --parallel $(JOBS) --target pluck

configure:
	@scripts/install-packages build
	cmake -S . -B $(BUILD) -G Ninja --log-level=WARNING $(CMAKE_FLAGS)

python: configure
	@scripts/install-packages python
	cmake --build $(BUILD) --parallel $(JOBS) --target pluck_python
	@echo "To use it: export PYTHONPATH='$(abspath $(BUILD))/python'"

package: configure
	@scripts/install-packages package
	cmake --build $(BUILD) --parallel $(JOBS) --target installed
	cd $(BUILD) && cpack && rm -rf _CPack_Packages

demo: build
	@scripts/demo $(BUILD)/pluck

live-demo: build
	@scripts/live-demo $(BUILD)/pluck $(BASE_PORT)

all: configure
	cmake --build $(BUILD) --parallel $(JOBS) -- -k 20

# The build's output is flushed first, or its write-back would hold up the syncs of the first tests.
test: all
	@scripts/install-packages python package test
	@scripts/build-release >/dev/null
	@RELEASE=2f0afab scripts/build-release >/dev/null
	@sync --file-system $(BUILD)
	@$(MAKE) --no-print-directory --keep-going $(addprefix suite-,$(SUITES))

suite-programs:
	@install -D -m 644 "$(KEPT_COSTS)" $(COSTS) 2>/dev/null || true
	ctest --test-dir $(BUILD) --parallel $(JOBS) --output-on-failure $(CTEST_FLAGS)
	@install -D -m 644 $(COSTS) "$(KEPT_COSTS)" 2>/dev/null || true

suite-clusters:
	$(CLUSTER_TESTS) -n $(CLUSTER_JOBS) -m 'not timed and not heavy'

suite-timed:
	$(CLUSTER_TESTS) -n $(TIMED_JOBS) --own-cores -m 'timed and not heavy' || [ $$? = $(NO_TESTS) ]

suite-heavy:
	$(CLUSTER_TESTS) -n $(HEAVY_JOBS) -m heavy || [ $$? = $(NO_TESTS) ]

suite-smoke:
	$(CLUSTER_TESTS) -n $(CLUSTER_JOBS) -m smoke

fuzz:
	@scripts/install-packages build fuzz
	CC=clang-19 CXX=clang++-19 cmake -S . -B build-fuzz -G Ninja --log-level=WARNING \
	  -DPLUCK_SANITIZE=address,undefined,fuzzer-no-link
	cmake --build build-fuzz --parallel $(JOBS) --target fuzz
	ctest --test-dir build-fuzz --parallel $(JOBS) --output-on-failure -R '^fuzz'

lint: configure
	@scripts/install-packages python lint
	scripts/lint $(BUILD) $(JOBS)

format:
	@scripts/install-packages lint
	scripts/lint --fix

clean:
	rm -rf $(BUILD)
