# The everyday commands. Each installs the Debian packages that it lacks; CMake does the building.
BUILD ?= build
CMAKE_FLAGS ?=
CTEST_FLAGS ?=
PYTEST_FLAGS ?=
# Which cluster tests to run, by their marks. By default all.
MARKED ?= smoke or not smoke
JOBS ?= $(shell scripts/jobs 1 1500)
CLUSTER_JOBS ?= $(shell scripts/jobs 1 3000 16)
HEAVY_JOBS ?= $(shell scripts/jobs 5 8000)
# Debian's, which sees Debian's packages, whatever comes first in PATH.
PYTHON = /usr/bin/python3
CLUSTER_TESTS = PLUCK_BINARY="$(abspath $(BUILD))/pluck" $(PYTHON) -m pytest tests/cluster $(PYTEST_FLAGS)
# The exit status of pytest when nothing was chosen.
NO_TESTS = 5

.PHONY: build configure all python package demo live-demo test fuzz lint format clean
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
	cmake --build $(BUILD) --parallel $(JOBS)

# The build's output is flushed first, or its write-back would hold up the syncs of the first tests.
test: all
	@scripts/install-packages python package test
	@scripts/build-release >/dev/null
	@sync --file-system $(BUILD)
	ctest --test-dir $(BUILD) --parallel $(JOBS) --output-on-failure $(CTEST_FLAGS)
	$(CLUSTER_TESTS) -n $(CLUSTER_JOBS) -m '($(MARKED)) and not heavy'
	$(CLUSTER_TESTS) -n $(HEAVY_JOBS) -m '($(MARKED)) and heavy' || [ $$? = $(NO_TESTS) ]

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
