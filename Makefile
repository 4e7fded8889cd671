JOBS ?= $(shell nproc)

.PHONY: build build-all demo test lint format clean

build:
	@scripts/install-packages scripts/packages.txt
	@test -f build/build.ninja || cmake -S . -B build -G Ninja -DHEADROOM_TESTS=OFF
	cmake --build build -j $(JOBS) --target headroom headroom_shared

build-all:
	@scripts/install-packages scripts/packages.txt scripts/packages-test.txt
	cmake -S . -B build -G Ninja -DHEADROOM_TESTS=ON
	cmake --build build -j $(JOBS)

demo: build
	build/headroom demo

test: build-all
	ctest --test-dir build --output-on-failure -j $$(( ($(JOBS) + 3) / 4 ))

lint: build-all
	scripts/lint

format:
	git ls-files -z '*.cpp' '*.h' '*.c' | xargs -0 clang-format -i

clean:
	rm -rf build build-*
