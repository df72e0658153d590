#!/usr/bin/env bash
# Counts the timing constants of each COMMIT: the uses of time.Nanosecond to time.Hour outside tests and comments.
# "named" counts those on a line of the form NAME = VALUE. See journal/replica-state.md.
set -euo pipefail
(($# > 0)) || { echo "usage: $0 COMMIT..." >&2; exit 2; }

# The last element of each package that a write passes from its socket to its receipt, and the lease's. The list has
# the names of every release.
commit_path='router|clientlistener|frontend|respserver|linkserver|nodebackend|service|gateway|overload|fairshare|pacing|probe|forward|transport|eventloop'
commit_path+='|engine|txn|commit|monitor|replicastate|replication|wal|diskio|control'
test_tools='verify|devtools|sim|faultsuite|scenario|bench|devcluster|quorate-verify'
unit='\btime\.(Nanosecond|Microsecond|Millisecond|Second|Minute|Hour)\b'

# count_units: reads the output of git grep.
count_units() {
  local lines
  lines=$(cat)
  printf '%d named, %d in all' "$(grep -E '\.go:\s*(const |var )?\w+(, \w+)* += ' <<<"$lines" | grep -oE "$unit" | wc -l)" \
    "$(grep -oE "$unit" <<<"$lines" | wc -l)"
}

for commit in "$@"; do
  product=$(git grep -E "$unit" "$commit" -- ':/internal/*.go' ':/client/*.go' ':/cmd/*.go' |
    grep -vE "_test\.go:|\.go:\s*//|^[^:]*:([^:]*/($test_tools)|internal/history)/")
  echo "$commit: commit path $(grep -E "/($commit_path)/\w+\.go:" <<<"$product" | count_units); product $(count_units <<<"$product")"
done
