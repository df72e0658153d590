// The fields of the replies that the dashboard reads. Package api defines them.

declare const uPlot: typeof import("uplot");

interface ClusterStatus {
  answered_by: string;
  leader: string;
  epoch: number;
  commit_index: number;
  waiting_count: number;
  at_risk_count: number;
  nodes: NodeStatus[];
  scopes: ScopeStatus[];
  grants: { epoch: number; rule: string; eligible: string[]; tables: string[] }[];
  fences: { epoch: number; after_index: number; tables: string[]; action: string }[];
  warnings: string[];
  state_unknown?: boolean;
  write_outage?: string;
}

interface NodeStatus {
  name: string;
  group: string;
  role: "data" | "read_replica" | "witness";
  state: string;
  lag_ms: number;
  http_address: string;
  lag_unknown?: boolean;
  membership?: string;
  source?: string;
  detail?: string;
  disk_full?: boolean;
}

interface ScopeStatus {
  name: string;
  degraded: boolean;
  rule: string;
  reason: string;
  unreachable: boolean;
  replicas?: string[];
}

interface HistoryPage {
  cursor: string;
  complete: boolean;
  unix_ms: number;
  samples: Sample[];
  events: ClusterEvent[];
  outages: ClusterEvent[];
}

interface Sample {
  unix_ms: number;
  duration_ms: number;
  total: WriteStats;
  rules?: Record<string, number>;
  scopes?: Record<string, WriteStats>;
  tables?: Record<string, WriteStats>;
  lag_ms?: Record<string, number>;
}

interface WriteStats {
  count: number;
  degraded_count?: number;
  p50_ms?: number;
  p99_ms?: number;
}

interface ClusterEvent {
  id: string;
  unix_ms: number;
  kind: string;
  message: string;
  end_unix_ms?: number;
  ongoing?: boolean;
  recovery?: boolean;
}

interface AdvicePoint {
  timeout_ms: number;
  strict_share: number;
  p99_ms: number;
}

interface ScopeAdvice {
  timeout_ms: number | null;
  target_strict_share: number;
  current: AdvicePoint;
  curve: AdvicePoint[];
  nodes: { name: string; last_share: number; degraded_share: number }[];
  write_count: number;
  from: string;
  warnings: string[];
}

interface ClientList {
  clients: { address: string; user: string; name: string; library: string; connection_count: number; busy_count: number; command_count: number }[];
}

interface SlowRequests {
  requests: { time: string; total_ms: number; kind: string; address?: string; user: string; result: string; rows?: RowName[]; stages: { name: string; ms: number }[] }[];
}

interface RowName {
  table: string;
  key?: string;
  key_base64?: string;
}

interface HotKeys {
  keys: (RowName & { operations_per_second: number; conflicts_per_second: number })[];
}

interface IndexStatus {
  table: string;
  name: string;
  fields: string[];
  unique: boolean;
  state: "building" | "ready" | "failed";
  scanned_rows: number;
  progress_percent: number;
  error?: string;
}

// One line of a chart. A null is a gap.
interface Line {
  label: string;
  color: string;
  values: (number | null)[];
  isOnRightAxis?: boolean;
}

// A vertical line of a chart, or with endX a shaded interval.
interface Marker {
  x: number;
  endX?: number;
  label: string;
}
