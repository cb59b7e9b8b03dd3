// What the monitor node sends: see overview.cpp and client_calls.cpp.

/** Nanoseconds since 1970, in decimal. It does not fit a number. */
type DetectorTime = string;
/** From the first, up to but without the second. */
type Span = [number, number];

interface Rates {
  accepted_hz: number|null;
  saved_hz: number|null;
  refused_hz: number|null;
  dead_ratio: number|null;
}

interface Recent extends Rates {
  length_s: number;
  bytes_per_s: number;
  wait_p50_s: number|null;
  wait_p99_s: number|null;
  waits: Array<{limit_s: number, count: number}>;
}

interface Run {
  number: number;
  /** The number that the next run gets. */
  next: number;
  phase: 'stopped'|'running'|'paused'|'stopping';
  accepted: number;
  saved: number;
  incomplete: number;
  refused: number;
  /** Ascending. Each holds up to the next, and the first also for all earlier runs. */
  clock_offsets: Array<{first_run: number, ns: number}>;
  /** It rises whenever a run is archived or released. */
  moves: number;
}

interface ModuleStatus {
  state: 'live'|'busy'|'stalled'|'unreachable'|'excluded';
  excluded_links: number;
  triggers_hz: number;
  bytes_per_s: number;
  margin_s: number;
  hold_used: number;
}

interface Disk {
  name: string;
  stored_bytes: number|null;
  free_bytes: number|null;
  until_full_s: number|null;
}

interface Alarm {
  kind: string;
  severity: string;
  text: string;
  advice: string;
  related: Array<{kind: string, text: string}>;
}

interface HistoryEntry {
  kind: string;
  /** Empty unless it is an alarm. */
  severity: string;
  text: string;
  raised: DetectorTime;
  /** Null while it lasts. */
  cleared: DetectorTime|null;
  /** Of all its times together. Null while it lasts. */
  length_s: number|null;
  times: number;
}

interface RunSummary {
  run: number;
  phase: Run['phase']|null;
  started_at: DetectorTime|null;
  stopped_at: DetectorTime|null;
  saved: number|null;
  incomplete: number|null;
  samples: string;
  comment: string;
  lacks: string;
}

interface Overview {
  recording: {state: string, text: string};
  refusals: Array<{reason: string, count: number, detail: string}>;
  logbook_changes: number;
  links_per_module: number;
  steady_ms: number;
  buffer_s: number;
  clock_offset_ns: number;
  run: Run|null;
  leader: {name: string, backlog_bytes: number, dead_s: number}|null;
  is_leader_unheard: boolean;
  alarms: Alarm[];
  recent: Recent;
  history: Array<Rates&{age_s: number}>;
  modules: ModuleStatus[];
  self_trigger: {text: string}|null;
  roles: Array<{name: string, states: string[]}>;
  disks: Disk[];
  archive: {lag_s: number, waiting_bytes: number, waiting_runs: number, free_bytes: number|null}|null;
  types: TypeCounts[];
  dumps: Dump[];
  dump_room: {now_s: number}|null;
  single_copy_blobs: number|null;
}

interface TypeCounts {
  type: string|null;
  accepted: number;
  refused: number;
  prescaled: number;
  prescale: number;
  kept_bytes: number|null;
}

interface Dump {
  run: number;
  trigger: number;
  phase: 'writing'|'draining';
  one_copy_s: number;
  bytes: number|null;
  written_bytes: number|null;
  copied_bytes: number|null;
}

interface SavedRecord {
  run: number;
  trigger: number;
  key: string;
  type: string;
  t: DetectorTime;
  begin: DetectorTime;
  end: DetectorTime;
  modules: number[];
  complete: boolean;
}

interface SearchResult {
  records: SavedRecord[];
  before: number|null;
  before_run: number|null;
  /** What could not be searched, in words, or nothing. */
  lost: string;
}

/** Wires count from the record's first, and samples from the first of its window. */
interface View {
  wires: Span;
  samples: Span;
}

interface Picture extends View {
  record: SavedRecord;
  links_per_module: number;
  channels: number;
  sample_period_ns: number;
  first_sample_time: DetectorTime;
  window_samples: number;
  missing: {listed: Array<{links: Span, samples: Span, reason: string}>, unlisted: number};
  rows: number;
  columns: number;
  /** Base64 of a little-endian uint16 for each cell. */
  peaks: string;
  /** Base64 of a byte for each cell: 0, or 1 + a place in `reasons`. */
  gaps: string;
  reasons: string[];
}

interface Channel {
  link: number;
  channel: number;
  pedestal: number;
  noise: number;
  rate_hz: number;
  condition: string;
}

interface Channels {
  links: Span;
  channels_per_link: number;
  threshold: number;
  channels: Channel[];
}
