# Formats the --output file of the 90 s main job, which has a pause at 15 s for 4 s and the leader's kill at 55 s.
# Times are in ms. "interval" is the p99 of 100 ms, "window" that of 1 s, and "@" gives its start in seconds.
def format: if type == "number" then (. * 10 | round) / 10 else . end;
# An infinite p99 is a string, which sorts after all numbers.
def format_worst: max_by(.p99_ms) | "\(.p99_ms | format)@\(.time_s | format)";
def select_span($start; $limit): map(select(.time_s >= $start and .time_s < $limit));
# The input is a list of [bin, count], where a bin is in microseconds and the highest possible one counts failures.
def compute_p99: sort | ((map(.[1]) | add) * 0.99) as $rank
  | first(foreach .[] as $pair (0; . + $pair[1]; select(. >= $rank) | $pair[0]))
  | if . == 4294967295 then "inf" else . / 1000 end;
# The windows end 100 ms before the kill, because the last interval has writes in flight at that moment.
def list_windows: .measurements.intervals[:549] | map([(.surviving, .faulted | values) | to_entries[] | [(.key | tonumber), .value]])
  | [range(length - 9) as $index | {time_s: ($index / 10), p99_ms: (.[$index:$index + 10] | add | compute_p99)}];
[
  "  median_interval=\(.timeline | map(.p99_ms) | sort | .[length / 2 | floor] | format)",
  "interval_first_50s=\(.timeline | select_span(0; 50) | format_worst)",
  "interval_pause=\(.timeline | select_span(15; 34) | format_worst)",
  "window_pause=\(.summary.faults[0].writes | "\(.worst_window_p99_ms | format)@\(.worst_window_start_s)")",
  "window_before_kill=\(list_windows | format_worst)",
  "window=\(.summary.writes | "\(.worst_window_p99_ms | format)@\(.worst_window_start_s)")",
  "success=\(.summary.success_rate)",
  "checks=\([.summary.checks[].name] | join(","))"
] | join(" ")
