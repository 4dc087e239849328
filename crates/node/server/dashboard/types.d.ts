// The parts of the API's answers that the dashboard reads.

type Amount = { cpu: number; memory: number };
type ClusterEvent = { time: number; kind: string; job: string | null; host: string | null; reason: string | null };

type PromiseStatus = {
  job: string;
  promise: string;
  state: string;
  reason: string;
  quantile: number;
  target_ms: number;
  tail_ms: number | null;
  rate: number;
  promised_rate: number;
  ready: number;
  wanted: number;
};

type Fleet = {
  time: number;
  leader: string;
  hosts: { total: number; stale: number; lost: number; throttled: number };
  tasks: { queued: number; running: number };
  budget: Amount;
  committed: Amount;
  harvest: { leftover_cpu: number; best_effort_cpu: number };
  promises: PromiseStatus[];
  refusals: ClusterEvent[];
};

type Host = {
  name: string;
  state: string;
  labels: Record<string, string>;
  budget: Amount;
  committed: Amount;
  tasks: number;
  measurement_age_ms: number | null;
  throttled: boolean;
  usage: { committed_cpu: number; best_effort_cpu: number; worst_tail: number | null } | null;
  missing_controls: string[];
};

type JobSummary = {
  name: string;
  class: string;
  batch: boolean;
  state: string;
  counts: { queued: number; running: number; succeeded: number; failed: number };
};
type Task = {
  id: number;
  host: string | null;
  state: string;
  ready: boolean;
  cpu: number;
  restarts: number;
  reason: string | null;
};
type Job = JobSummary & { version: number; promise: string | null; promise_state: string | null; tasks: Task[] };
type Why = { summary: string; findings: { host: string | null; message: string }[]; events: ClusterEvent[] };
type Logs = { logs: { task: number; text: string; error?: string }[] };

type TargetCount = { quantile: number; target_ms: number; measured_ms: number | null };
type LatencyWindow = {
  start: number;
  seconds: number;
  count: number;
  p50_ms: number | null;
  coverage: number;
  bad_seconds: number;
  targets: TargetCount[];
};
