#!/usr/bin/env bash
# Runs the store's BenchmarkSteadyState in a memory control group, with rows of about eight times its memory: 11 million rows,
# 90,000 writes/s and 20,000 uniform reads/s. FLAGs override those of the benchmark, such as -old-format.
# It needs root. TEST_BINARY is built by: go test -c ./internal/storage/kvstore
set -euo pipefail
(($# >= 1)) || { echo "usage: $0 TEST_BINARY [FLAG...]" >&2; exit 2; }
test_binary=$1 memory_mib=${MEMORY_MIB:-480}
shift
GOGC=off GOMEMLIMIT=${HEAP_MIB:-100}MiB "$(dirname "$0")/limit-memory.sh" "$memory_mib" "$test_binary" \
  -test.run '^$' -test.bench SteadyState -test.benchtime 1x -test.timeout 1h \
  -preload 5000000 -long-keys -cold-share 0.1 -buffer-mib 16 -cache-mib 8 -index-mib $((memory_mib * 15 / 32)) \
  -rate 90000 -writes 3000000 -intervals 4 -uniform-reads 20000 "$@"
