import { fetchJson, showProblem } from "./api.js";
import { createBarChart } from "./bar-chart.js";
import {
  createBadge,
  createElement,
  createFacts,
  createQueryLink,
  createShortText,
  createSqlPreview,
  createTable,
  getElement,
  setPageTitle,
  setText,
} from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatState, formatTime } from "./format.js";
import { createWorkerTable } from "./worker-table.js";

const MINUTE_MILLIS = 60_000;
const HOUR_MILLIS = 60 * MINUTE_MILLIS;
const NIGHT_START_HOUR = 18;
const NIGHT_END_HOUR = 8;
const MAX_ROW_COUNT = 20;

const [fromInput, toInput, orderInput] = ["from", "to", "order"].map(
  (id) => /** @type {HTMLInputElement} */ (getElement(id)),
);

/** @type {Record<string, (totals: UsageTotals) => string>} */
const MEASURE_COLUMNS = {
  CPU: (totals) => formatDuration(totals.cpuMillis),
  "Bytes read": (totals) => formatBytes(totals.processedBytes),
  Spooled: (totals) => formatBytes(totals.spooledBytes),
  Queued: (totals) => formatDuration(totals.queuedMillis),
};

/** @type {Record<string, (totals: UsageTotals) => string>} */
const TOTALS_COLUMNS = {
  Queries: (totals) => formatCount(totals.queryCount),
  Failed: (totals) => formatCount(totals.failedQueryCount),
  ...MEASURE_COLUMNS,
  "Longest wait": (totals) => formatDuration(totals.maxQueuedMillis),
};

/** Returns the named periods. The last night is the one that ends today, in the browser's time zone. */
function listPeriods() {
  const endMillis = (Math.floor(Date.now() / MINUTE_MILLIS) + 1) * MINUTE_MILLIS;
  return [
    { name: "hour", label: "Last hour", from: endMillis - HOUR_MILLIS, to: endMillis },
    {
      name: "night",
      label: "Last night",
      from: new Date().setHours(NIGHT_START_HOUR - 24, 0, 0, 0),
      to: new Date().setHours(NIGHT_END_HOUR, 0, 0, 0),
    },
    { name: "day", label: "Last 24 hours", from: endMillis - 24 * HOUR_MILLIS, to: endMillis },
    { name: "week", label: "Last 7 days", from: endMillis - 7 * 24 * HOUR_MILLIS, to: endMillis },
  ];
}

/**
 * @template {UsageTotals} Row
 * @param {Row[]} rows
 */
function selectLargest(rows) {
  const measure = /** @type {"cpuMillis" | "processedBytes" | "spooledBytes" | "queuedMillis"} */ (orderInput.value);
  return rows.toSorted((left, right) => right[measure] - left[measure]).slice(0, MAX_ROW_COUNT);
}

/**
 * @param {string} id
 * @param {HTMLTableElement} table
 */
function showTable(id, table) {
  getElement(id).replaceChildren(table.rows.length > 1 ? table : "None in this period.");
}

/** @param {UsageReport} report */
function renderRankings({ users, resourceGroups, queries, fromEpochMillis, toEpochMillis }) {
  const range = { endedFrom: String(fromEpochMillis), endedBefore: String(toEpochMillis) };
  /** @param {string} user */
  const createUserLink = (user) =>
    createElement("a", { href: `queries.html?${new URLSearchParams({ user, ...range })}` }, createShortText(user));
  showTable(
    "users",
    createTable(selectLargest(users), { User: (user) => createUserLink(user.name), ...TOTALS_COLUMNS }),
  );
  showTable(
    "groups",
    createTable(selectLargest(resourceGroups), { Group: (group) => group.name || "(none)", ...TOTALS_COLUMNS }),
  );
  showTable(
    "queries",
    createTable(selectLargest(queries), {
      Query: (query) => createQueryLink(query.name),
      State: (query) => createBadge(formatState(query)),
      User: (query) => createUserLink(query.user),
      Elapsed: (query) => formatDuration(query.elapsedMillis),
      ...MEASURE_COLUMNS,
      SQL: (query) => createSqlPreview(query.sql),
    }),
  );
}

/** @param {UsageReport} report */
function renderCharts(report) {
  const waits = new Map(
    report.intervals.map((interval) => [
      Number(interval.name),
      {
        value: interval.maxQueuedMillis,
        label: `${formatCount(interval.queryCount)} queries, longest wait ${formatDuration(interval.maxQueuedMillis)}`,
      },
    ]),
  );
  const spoolCharts = [...Map.groupBy(report.spoolPeaks, (peak) => peak.clusterId)].map(([clusterId, peaks]) => {
    /** @param {SpoolPeak} peak */
    const formatPeak = (peak) => `${formatBytes(peak.usedBytes)} of ${formatBytes(peak.capacityBytes)}`;
    const highest = peaks.reduce((left, right) => (right.usedBytes >= left.usedBytes ? right : left));
    const bars = new Map(peaks.map((peak) => [peak.intervalIndex, { value: peak.usedBytes, label: formatPeak(peak) }]));
    return createBarChart(`Spool of ${clusterId}: peak ${formatPeak(highest)}`, report, bars);
  });
  const waitChart = createBarChart(`Longest wait: ${formatDuration(report.totals.maxQueuedMillis)}`, report, waits);
  getElement("charts").replaceChildren(waitChart, ...spoolCharts);
}

/** @param {UsageReport} report */
function renderNodes({ workers, unhealthyNodes }) {
  /** @param {number} maxRowCount */
  const showWorkers = (maxRowCount) => {
    showTable("workers", createWorkerTable(workers, maxRowCount));
    getElement("all-workers").hidden = workers.length <= maxRowCount;
  };
  showWorkers(MAX_ROW_COUNT);
  getElement("all-workers").onclick = () => showWorkers(Infinity);
  showTable(
    "nodes",
    createTable(unhealthyNodes, {
      Node: (node) => node.nodeId,
      State: (node) => createBadge(node.state),
      Cluster: (node) => node.clusterId,
      Role: (node) => node.role,
      Rack: (node) => node.rack,
      Minutes: (node) => formatCount(node.minuteCount),
      First: (node) => formatTime(node.firstEpochMillis),
      Last: (node) => formatTime(node.lastEpochMillis),
    }),
  );
}

/** @param {UsageReport} report */
function renderReport(report) {
  const facts = Object.entries(TOTALS_COLUMNS).map(([label, formatValue]) => [label, formatValue(report.totals)]);
  getElement("facts").replaceChildren(createFacts(Object.fromEntries(facts)));
  renderCharts(report);
  renderRankings(report);
  renderNodes(report);
  orderInput.onchange = () => renderRankings(report);
}

const parameters = new URLSearchParams(location.search);
const periods = listPeriods();
const period = periods.find(({ name }) => name === (parameters.get("period") ?? "day")) ?? periods[0];
/** @param {number} epochMillis */
const formatInputValue = (epochMillis) => formatTime(epochMillis).slice(0, -":00".length);
fromInput.value = parameters.get("from") || formatInputValue(period.from);
toInput.value = parameters.get("to") || formatInputValue(period.to);
orderInput.value = parameters.get("order") ?? "cpuMillis";
setPageTitle(`${parameters.get("from") ? `From ${fromInput.value.replace("T", " ")}` : period.label} · Usage`);
getElement("periods").append(
  ...periods.map(({ name, label }) => createElement("a", { href: `?period=${name}` }, label)),
);
// A local time is ambiguous when daylight saving time ends, so a named period does not pass through the inputs.
const fromMillis = parameters.get("from") ? Date.parse(fromInput.value) : period.from;
const toMillis = parameters.get("to") ? Date.parse(toInput.value) : period.to;
fetchJson(`/usage?from=${fromMillis}&to=${toMillis}`).then((report) => {
  setText("problem", undefined);
  renderReport(report);
}, showProblem);
