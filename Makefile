JOBS ?= $(shell nproc)
export JOBS
JSPUREFIX := tests/clients/jspurefix

.PHONY: build build-all demo test test-address test-thread test-packages lint-packages lint format clean

build:
	@scripts/install-packages scripts/packages.txt
	@test -f build/build.ninja || cmake -S . -B build -G Ninja -DHEADROOM_TESTS=OFF
	cmake --build build -j $(JOBS) --target headroom headroom_shared example_fix

build-all: build/compile_commands.json
	@scripts/install-packages scripts/packages-plot.txt
	cmake --build build -j $(JOBS)

demo: build
	build/headroom demo

test: build/compile_commands.json $(JSPUREFIX)/node_modules
	cmake --build build -j $(JOBS)
	ctest --test-dir build --output-on-failure -j $(JOBS)

test-address test-thread: test-%: test-packages $(JSPUREFIX)/node_modules
	scripts/sanitize $*

lint: build/compile_commands.json lint-packages
	scripts/lint

format: lint-packages
	git ls-files -z '*.cpp' '*.h' '*.c' | xargs -0 clang-format -i

clean:
	rm -rf build build-*

test-packages:
	@scripts/install-packages scripts/packages.txt scripts/packages-test.txt

lint-packages:
	@scripts/install-packages scripts/packages-lint.txt

build/compile_commands.json: test-packages
	cmake -S . -B build -G Ninja -DHEADROOM_TESTS=ON

$(JSPUREFIX)/node_modules: $(JSPUREFIX)/package-lock.json | test-packages
	@command -v npm >/dev/null || scripts/install-packages scripts/packages-node.txt
	cd $(JSPUREFIX) && npm ci --ignore-scripts --no-audit --no-fund
