#!/usr/bin/env bash
# limit-memory.sh MIB COMMAND...: runs COMMAND in a new memory control group below this process's, whose limit includes
# the page cache. It needs root, and version 1 of control groups.
set -euo pipefail
group=/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" { print $3 }' /proc/self/cgroup)/quorate-$$
mkdir "$group"
trap 'rmdir "$group"' EXIT
echo $(($1 << 20)) >"$group/memory.limit_in_bytes"
shift
(echo "$BASHPID" >"$group/cgroup.procs" && exec "$@")
