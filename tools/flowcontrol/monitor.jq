# The output of run-monitor.sh. "degrades" are those of 250 ms or more that the leader lists, which includes every hold.
def round_to($factor): if . == null then "never" else (. * $factor | round) / $factor end;

# These take the JSON of quorate bench.
def format_errors: "errors=\([.summary.errors[]?.count] | add // 0)";
def format_strict:
  "strict=\(100 - 100 * .summary.degraded_count / ([.summary.receipts[].count] | add) | round_to(1000))% p99=\(.summary.writes.p99_ms)";
def format_stalls($degrade_count): "\(format_strict) degrades=\($degrade_count) \(format_errors)";
def format_leader_cpu($seconds; $cpu_share):
  "cpu_share=\($cpu_share | round_to(100)) handover=\($seconds | round_to(10))s \(format_errors)";
def format_switchovers($strict_count): "first_strict=\($strict_count)/5 degraded=\(.summary.degraded_count) \(format_errors)";

# These take the JSON of quorate-verify scenario.
def format_ending: "elections=\(.summary.election_count) \(.load | format_errors)";
def format_recovery: "catch_up=\(.summary.catch_up_time_s | round_to(10))s restore=\(.summary.restore_delay_s | round_to(10))s";
def format_healthy: "\(.load | format_strict) degrades=\([.transitions[]? | select(.degraded)] | length) \(format_ending)";
def format_replica_fault:
  .fault_time_s as $start
  | ([.load.timeline[] | select(.time_s > $start - 0.2 and .time_s < $start + 2.9).timeout_count] | add) as $timeout_count
  | "skip=\(.summary.degrade_delay_s | if . then . * 1000 else . end | round_to(10))ms timeouts=\($timeout_count) \(format_recovery) \(format_ending)";
def format_swinging: "transitions_per_minute=\(.load.summary.transitions.peak_per_minute) \(format_recovery) \(format_ending)";
def format_leader_link:
  .samples[0].epoch as $epoch | .fault_time_s as $start
  | "handover=\([.samples[] | select(.epoch > $epoch).time_s - $start][0] | round_to(10))s \(format_ending)";
