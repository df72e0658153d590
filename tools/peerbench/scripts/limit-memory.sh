#!/usr/bin/env bash
# limit-memory.sh MIB COMMAND...: runs COMMAND in a new memory control group below this process's, whose limit includes
# the page cache. It passes SIGTERM on. It needs root, and version 1 of control groups.
set -euo pipefail
group=/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" { print $3 }' /proc/self/cgroup)/quorate-$$
mkdir "$group"
echo $(($1 << 20)) >"$group/memory.limit_in_bytes"
shift
(echo "$BASHPID" >"$group/cgroup.procs" && exec "$@") &
trap 'kill $! 2>/dev/null || true; wait; rmdir "$group"' EXIT
wait $!
