# Formats the runs of run-faults.sh: a line for each, and then a table. Times are in ms. "window" is the worst 1 s p99
# with its start in seconds, and "first" is the strict share outside the fault.
include "checks" {search: "./"};
def format: if type == "number" then (. * 10 | round) / 10 else . end;
def format_run: .name as $name | .shards[0].usage as $usage | .summary | [
  $name,
  "window=\(.writes.worst_window_p99_ms | format)@\(.writes.worst_window_start_s)",
  "p50/99=\([.writes | .p50_ms, .p99_ms | format] | join("/"))",
  "first=\((.first_step_share_outside_faults * 1e4 | floor) / 100)%",
  "timeouts=\(.timeout_count)",
  "steal=\($usage.steal_percent | format)%",
  (.errors[]? | "\(.prefix)=\(.count)"),
  (.checks[]? | format_check)
] | join(" ");
# A window with failed writes is a string, which sorts after all numbers. An even count takes the higher median.
def format_row: (map(.window) | sort | map(format)) as $windows |
  "| \(.[0].name) | \($windows[length / 2 | floor]) | \($windows[-1]) | \(map(.window | format) | join(", ")) |";

foreach (inputs, null) as $run ([];
  . + [$run // empty | {name, window: .summary.writes.worst_window_p99_ms}];
  if $run then $run | format_run
  else "", "| Fault | Median | Worst | Runs |", "|---|---|---|---|", (group_by(.name)[] | format_row) end)
