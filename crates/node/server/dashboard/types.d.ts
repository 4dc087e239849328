// The parts of the API's answers that the dashboard reads.

type Amount = { cpu: number; memory: number };
type Source = "port" | "spans" | "mixed";
type Cluster = { server: string; members: { name: string; address: string }[]; hold?: string; team?: string };
type Mark = { label: string; reason: string };
type Team = {
  name: string;
  cpu: number | null;
  memory: number | null;
  max_queued: number | null;
  committed: Amount;
  queued: number;
};
type TeamUsage = { team: string; committed_core_hours: number; best_effort_core_hours: number };
type Lists = { hosts: Host[]; jobs: JobSummary[] };
type Note = { doubt: boolean; cause: string; cure: string };
type Throttled = { job: string; hosts: number; cpu: number; allowed: number; protects: string[] };
type Incident = {
  job: string;
  start: number;
  end: number;
  bad_windows: number;
  requests: number;
  late: number;
  failed: number;
  cause?: { evidence: string };
};
type IncidentList = { time: number; incidents: Incident[]; complete_from?: number; provisional?: string };
type Misses = { least: number; most: number };
type Measured = {
  misses?: Misses;
  seconds: number;
  count: number;
  late: number;
  failed: number;
  unread: number;
  source: Source;
  coverage: number;
  tails: { quantile: number; target_ms: number | null; measured_ms: number }[];
};
type ClusterEvent = {
  sequence: number;
  task: number | null;
  time: number;
  kind: string;
  job: string | null;
  host: string | null;
  reason: string | null;
};

type PromiseStatus = {
  job: string;
  promise: string;
  state: string;
  reason: string;
  quantile: number;
  target_ms: number;
  tail_ms: number | null;
  rate: number;
  measured: Measured | null;
  unheard: boolean;
  notes: Note[];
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
  throttled: Throttled[];
  refusals: ClusterEvent[];
  skipped_events?: string;
};

type Host = {
  name: string;
  state: string;
  labels: Record<string, string>;
  budget: Amount;
  shrunk_to?: Amount;
  health?: { sick: boolean; reason: string; seconds: number };
  committed: Amount;
  tasks: number;
  measurement_age_ms: number | null;
  throttled: boolean;
  blocked: boolean;
  usage: { committed_cpu: number; best_effort_cpu: number; other_cpu: number; worst_tail: number | null } | null;
  missing_controls: string[];
};
type HostTask = {
  id: number;
  job: string;
  class: string;
  state: string;
  cpu: number;
  cpu_used: number | null;
  tail: number | null;
  allowed: number | null;
};
type HostUsage = { time: number; tasks: HostTask[]; windows: UsageWindow[]; left_out: number };
type UsageWindow = {
  start: number;
  seconds: number;
  committed_cpu: number;
  best_effort_cpu: number;
  worst_tail: number | null;
  throttled: boolean;
};

type JobSummary = {
  name: string;
  class: string;
  batch: boolean;
  ready: number;
  wanted: number;
  throttled: Throttled | null;
  unheard_tasks: number;
  next_run: number | null;
  marks?: Mark[];
  state: string;
  counts: { queued: number; running: number; succeeded: number; failed: number };
};
type Task = {
  id: number;
  version: number | null;
  host: string | null;
  state: string;
  ready: boolean;
  cpu: number;
  restarts: number;
  reason: string | null;
};
type Exposure = { host: string; path?: string };
type Job = JobSummary & {
  version: number;
  promise: string | null;
  promise_state: string | null;
  measured: Measured | null;
  unheard: boolean;
  refusal: ClusterEvent | null;
  notes: Note[];
  rollout: { version: number; state: string; reason: string | null; canary?: Canary } | null;
  promotion?: ClusterEvent;
  spec: { schedule?: string; time_zone?: string; expose?: Exposure | Exposure[] };
  calls?: Call[];
  tasks: Task[];
  next?: string;
};
type VersionFigures = { version: number; requests: number; failed: number; late: number; tail: number | null };
type Canary = {
  hold_seconds: number | null;
  held_seconds: number;
  compared_seconds: number;
  new: VersionFigures;
  old: VersionFigures;
};
type JobVersion = {
  version: number;
  time: number | null;
  token: string | null;
  cause: string | null;
  restores: number | null;
  changes: string;
  state: string;
  reason: string | null;
  tasks: number;
  restorable: boolean;
};
type Route = {
  route: string;
  rate: number;
  count: number;
  failed: number;
  late: number;
  share_of_misses: number | null;
  p50_ms: number | null;
  p99_ms: number | null;
};
type RouteList = {
  seconds: number;
  replicas: number;
  asked: number;
  answered: number;
  routes: Route[];
  rate_seconds?: number;
};
type Why = {
  summary: string;
  findings: { host: string | null; message: string }[];
  events: ClusterEvent[];
  incident?: Incident;
};
type Call = {
  to: string;
  all_callers_rate?: number | null;
  promised_rate?: number | null;
  verdict: string;
  message: string;
};
type Logs = { logs: { task: number; text: string; error?: string }[]; more_tasks: boolean };

type TargetCount = { quantile: number; target_ms: number; measured_ms: number | null; missed: number };
type LatencyWindow = {
  start: number;
  seconds: number;
  count: number;
  errors: number;
  missed: number;
  unread: number;
  source: Source | null;
  p99_ms: number | null;
  p50_ms: number | null;
  coverage: number;
  bad_seconds: number;
  targets: TargetCount[];
};

type Capacity = {
  promised_rate: number | null;
  rate: { low: number | null; high: number | null };
  proven_rate: number | null;
  limit: string | null;
  target_ms: number | null;
  points: { rate: number; tail_ms: number; held: boolean; origin: string }[];
  curve: { rate: number; low_ms: number | null; high_ms: number | null }[];
};

type Basis = "proven" | "per_replica" | "estimated" | "declared";
type ServiceForecast = {
  job: string;
  times: number;
  rate: number | null;
  follows: string | null;
  replicas_now: number;
  replicas: number;
  cpu_now: number;
  cpu: number;
  basis: Basis;
};
type Forecast = {
  time: number;
  summary: string;
  hosts: number;
  hosts_gone: number;
  hosts_needed: number;
  hosts_to_add: number;
  add: { count: number; like: string; size: Amount }[];
  spare: string[];
  capacity: Amount;
  reserved: Amount;
  bottlenecks: { kind: string; reason: string }[];
  evidence: { basis: Basis; cpu: number }[];
  services: ServiceForecast[];
};

type TeamShare = {
  team: string;
  reserved: Amount;
  cpu_quota: number | null;
  memory_quota: number | null;
  best_effort_cpu: number;
};
type Savings = {
  from: number;
  to: number;
  busy: number;
  busy_without_batch: number;
  hosts: number;
  service_pool_hosts: number;
  batch_pool_hosts: number;
  hosts_saved: number;
  promises_missed: number;
  summary: string;
  steps: { start: number; seconds: number; busy: number; busy_without_batch: number }[];
  teams: TeamShare[];
};
type CellReport = {
  batch: { finished_tasks: number; finished_core_hours: number; lost_core_hours: number };
  savings?: Savings;
  provisional?: string;
};
