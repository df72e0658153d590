// The fields of GET /v1/status that the dashboard reads. api.ClusterStatus defines them.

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
  events: { unix_micros: number; scope: string; degraded: boolean; rule: string; replica?: string; detail: string }[];
  warnings: string[];
  state_unknown?: boolean;
  write_outage?: string;
}

interface NodeStatus {
  name: string;
  group: string;
  role: "data" | "witness";
  state: string;
  lag_ms: number;
  membership?: string;
  detail?: string;
  disk_full?: boolean;
}

interface ScopeStatus {
  name: string;
  degraded: boolean;
  rule: string;
  reason: string;
  unreachable: boolean;
  transition_count: number;
  commits: { rule: string; count: number }[] | null;
}
