BIN_DIRECTORY ?= bin
# BUILD_FLAGS go to `go build`, and TEST_FLAGS to `go test`: make test TEST_FLAGS=-race
BUILD_FLAGS ?=
TEST_FLAGS ?=
# Each test under test/ runs about ten processes, and all share one disk.
CLUSTER_TEST_PARALLELISM ?= $(shell echo $$(( $$(nproc) / 8 + 2 )))

list_files = $(shell git ls-files --cached --others --exclude-standard $(1))

export CGO_ENABLED := 1

.PHONY: build dist dist-check test test-unit test-simulation test-cluster test-interfaces fault-check fault-check-programs bench-programs demo lint clean $(BIN_DIRECTORY)/picket $(BIN_DIRECTORY)/libpicket.so

build: $(BIN_DIRECTORY)/picket $(BIN_DIRECTORY)/libpicket.so

$(BIN_DIRECTORY)/picket:
	go build $(BUILD_FLAGS) -o $@ ./cmd/picket

$(BIN_DIRECTORY)/libpicket.so:
	go build $(BUILD_FLAGS) -buildmode=c-shared -o $@ ./cmd/libpicket

# -count=1 because the test cache does not see the sources of the programs that the tests build.
GO_TEST = go test -count=1 -timeout 30m $(TEST_FLAGS)

test: build test-unit test-simulation test-cluster test-interfaces

list_unit_tests = $$(go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | grep -v '^[^ ]*/picket/test/' | grep $(1) | cut -d' ' -f1)

# Go 1.26 gives the timers of a synctest bubble one race detector context, and crashes if two threads run them at once.
ISOLATED_TEST = $(GO_TEST) -p 2 -exec '"$(CURDIR)/test/run_isolated.sh"'

test-unit:
	$(GO_TEST) $(call list_unit_tests,-v testing/synctest)
	$(if $(findstring -race,$(TEST_FLAGS)),$(ISOLATED_TEST) -cpu 1,$(GO_TEST)) $(call list_unit_tests,testing/synctest)
	$(GO_TEST) -tags nolinkname ./internal/platform/blocking

test-simulation:
	$(ISOLATED_TEST) ./test/simulation
	$(GO_TEST) $$(go list ./test/simulation/... | grep /simulation/)

# harness.SkipTest lists each test that lacks a prerequisite in the skip log.
CLUSTER_TEST = skip_log=$$(mktemp); trap 'cat "$$skip_log"; rm "$$skip_log"' EXIT; \
	PICKET_TEST_SKIP_LOG="$$skip_log" $(GO_TEST) -p 1 -parallel $(CLUSTER_TEST_PARALLELISM)

test-cluster:
	$(CLUSTER_TEST) ./test/cluster/... ./test/fault/...

test-interfaces:
	$(CLUSTER_TEST) $$(go list ./test/... | grep -Ev '/picket/test/(simulation|cluster|fault)')

# A longer run: make fault-check FAULT_FLAGS='-duration 1h -databases 32'
fault-check:
	go test -count=1 -timeout 0 -v ./test/fault -run 'Test(Promises|Streams)UnderFaults' $(FAULT_FLAGS)

# For machines without Go; see docs/testing.md.
fault-check-programs: build
	go build -o $(BIN_DIRECTORY)/faultcheck ./test/fault/faultcheck
	go test -c -o $(BIN_DIRECTORY)/fault.test ./test/fault

# See docs/performance.md. SQLite is linked statically, for machines that lack it.
bench-programs: build
	go build $(BUILD_FLAGS) -o $(BIN_DIRECTORY)/fleet ./bench/fleet
	$(CC) -O2 -o $(BIN_DIRECTORY)/fleet-host bench/host/*.c -l:libsqlite3.a -lm -ldl -pthread

demo: build
	go run ./demo $(BIN_DIRECTORY)/picket

# The release archive and the Debian package, for the first version in CHANGELOG.md.
dist:
	packaging/build.sh dist

dist-check: dist
	packaging/check.sh dist

# The callbacks that SQLite calls have fixed signatures, hence the unused parameters.
C_WARNINGS := -Wall -Wextra -Wno-unused-parameter -Werror

# .ci/run installs the tools. The Node.js check needs `npm ci` in examples/node.
lint:
	set -e; for module in $(dir $(call list_files,'*go.mod')); do \
		(cd $$module && golangci-lint run --allow-parallel-runners ./... && go vet ./...); done
	CGO_CFLAGS="-O2 $(C_WARNINGS)" go build -buildmode=c-shared -o $(BIN_DIRECTORY)/lint/libpicket.so ./cmd/libpicket
	$(CC) -fsyntax-only $(C_WARNINGS) -isystem "$$(go list -m -f '{{.Dir}}' github.com/mattn/go-sqlite3)" \
		$(call list_files,'bench/*.c' 'examples/*.c' 'test/*.c')
	clang-format --dry-run --Werror $(call list_files,'*.c' '*.h')
	shellcheck -x $(call list_files,'*.sh' .ci/run)
	flake8 --max-line-length 120 $(call list_files,'*.py')
	mypy --strict $(call list_files,'*.py')
	npm --prefix examples/node run check

clean:
	rm -rf $(BIN_DIRECTORY) dist
