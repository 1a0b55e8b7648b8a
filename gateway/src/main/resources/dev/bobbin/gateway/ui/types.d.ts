// The JSON of /api/v1, as far as the pages use it.

interface ClusterView {
  id: string;
  routingGroup: string;
  maxLiveQueries: number;
  state: string;
  liveQueryCount: number;
  leader?: { nodeId: string; term: number; unavailableReason?: string };
  problems: Record<string, string>;
}

interface NodeStatus {
  nodeId: string;
  role: string;
  rack: string;
  host: string;
  state: string;
  leader: boolean;
  threadCount: number;
  runningAttemptCount: number;
  spoolCapacityBytes: number;
  spoolUsedBytes: number;
}

interface ClusterStatus {
  threadCount: number;
  runningAttemptCount: number;
  pendingTaskCount: number;
  spoolCapacityBytes: number;
  spoolUsedBytes: number;
  underReplicatedObjectCount: number;
  nodes: NodeStatus[];
}

interface QuerySummary {
  queryId: string;
  user: string;
  source?: string;
  sql: string;
  state: string;
  waitReason?: string;
  createdEpochMillis: number;
  elapsedMillis: number;
  progress: number;
  taskCount: number;
  failedAttemptCount: number;
  cpuMillis: number;
  processedRowCount: number;
  spooledBytes: number;
  errorName?: string;
  errorMessage?: string;
}

interface SearchEntry extends QuerySummary {
  latestRun?: QuerySummary;
}

interface Stage {
  stageId: number;
  inputStageIds: number[];
  plan: string;
  taskCount: number;
  savedTaskCount: number;
  /** Absent in the history of release 0.5.0 and earlier, whose tasks had one morsel. */
  savedMorselCount?: number | null;
  failedAttemptCount: number;
  cpuMillis: number;
  totalTaskMillis: number;
  maxTaskMillis: number;
  outputRowCount: number;
  outputBytes: number;
  maxTaskOutputBytes: number;
  slotTime?: SlotTime | null;
}

interface SlotTime {
  slotCount: number;
  cpuMillis: number;
  inputWaitMillis: number;
  syncMillis: number;
  otherWaitMillis: number;
  discardedMillis: number;
  memoryWaitMillis: number;
  dispatchMillis: number;
  barrierMillis: number;
}

interface Attempt {
  stageId: number;
  taskIndex: number;
  morselCount?: number | null;
  workerId: string;
  state: string;
  speculative: boolean;
  startEpochMillis: number;
  endEpochMillis: number;
  outputBytes: number;
  error?: string;
}

/** A query that waits in the gateway, or whose cluster has no leader, has only the summary. */
interface QueryReport {
  summary: QuerySummary;
  sql?: string;
  resourceGroup?: string;
  warning?: string;
  /** Absent while the cluster has no leader. */
  resumable?: boolean;
  successorId?: string;
  firstRun?: QuerySummary;
  latestRun?: QuerySummary;
  updateCount?: number;
  statistics?: {
    queuedMillis: number;
    minRemainingMillis?: number;
    remainingMillis?: number;
    processedBytes: number;
    spilledBytes: number;
    peakTaskMemoryBytes: number;
    speculativeAttemptCount: number;
    recomputedTaskCount: number;
  };
  stages?: Stage[];
  attempts?: Attempt[];
}

interface UsageTotals {
  name: string;
  queryCount: number;
  failedQueryCount: number;
  cpuMillis: number;
  processedBytes: number;
  spooledBytes: number;
  queuedMillis: number;
  maxQueuedMillis: number;
}

interface SpoolPeak {
  clusterId: string;
  intervalIndex: number;
  usedBytes: number;
  capacityBytes: number;
}

interface WorkerUsage {
  clusterId: string;
  workerId: string;
  attemptCount: number;
  failedAttemptCount: number;
  timeRatio?: number;
}

interface UnhealthyNode {
  clusterId: string;
  nodeId: string;
  role: string;
  rack: string;
  state: string;
  minuteCount: number;
  firstEpochMillis: number;
  lastEpochMillis: number;
}

interface UsageReport {
  fromEpochMillis: number;
  toEpochMillis: number;
  intervalMillis: number;
  totals: UsageTotals;
  users: UsageTotals[];
  resourceGroups: UsageTotals[];
  queries: (UsageTotals & Pick<QuerySummary, "user" | "state" | "errorName" | "elapsedMillis" | "sql">)[];
  intervals: UsageTotals[];
  spoolPeaks: SpoolPeak[];
  workers: WorkerUsage[];
  unhealthyNodes: UnhealthyNode[];
}
